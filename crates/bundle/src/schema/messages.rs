//! Finds changes of a method that would misread the arguments of a pending message or timer.
//!
//! Arguments are checked on delivery, so most changes leave a dead letter, which can be retried. A parameter that moves
//! to the position of another with the same type would pass that check.

use super::{ValueType, assignability::is_assignable};
use crate::{Bundle, Method, PlanError};

pub(super) fn check_parameter_order(deployed: &Bundle, bundle: &Bundle) -> Result<(), PlanError> {
    let contains_code = |text: &str| deployed.modules.iter().any(|module| module.code.contains(text));
    if !contains_code("send(") {
        return Ok(());
    }
    let [old_types, new_types] = [deployed, bundle].map(|bundle| ValueType::new(bundle.guards.clone()));
    let find_moved_parameter = |old_method: &Method, new_method: &Method| {
        let moved = old_method.parameters.iter().zip(&new_method.parameters).find(|(old, new)| {
            old.name != new.name
                && new_method.parameters.iter().any(|other| other.name == old.name)
                && is_assignable((&old_types, old.guard), (&new_types, new.guard), &[])
        });
        moved.map(|(old, _)| old.name.clone())
    };
    for class in &bundle.classes {
        for old_method in deployed.get_class(class.id).into_iter().flat_map(|class| &class.methods) {
            if let Some(parameter) =
                class.get_method(&old_method.name).and_then(|new| find_moved_parameter(old_method, new))
                && contains_code(&format!(".{}(", old_method.name))
            {
                return Err(PlanError::MovedParameter {
                    method: format!("{}.{}", class.name, old_method.name),
                    parameter,
                });
            }
        }
    }
    Ok(())
}
