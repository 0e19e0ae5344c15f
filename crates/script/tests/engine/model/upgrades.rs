//! The order of migrations that call each other.

use std::collections::BTreeMap;

use vatline_model::ErrorCode;

use super::{interpreter::Model, program::*};

/// A migration in progress.
#[derive(Clone)]
pub struct Upgrade {
    object: usize,
    /// By field: the object whose migration has used it, and its value when that migration ended.
    observations: BTreeMap<&'static str, (usize, Option<Vec<i64>>)>,
}

impl Model<'_> {
    pub fn upgrade_object(&mut self, object: usize) -> Result<(), ErrorCode> {
        if !self.upgrades.is_empty() {
            return self.run_upgrade(object);
        }
        let mut waiting_objects = vec![object];
        while let Some(&next) = waiting_objects.last() {
            let earlier = self.clone();
            let Err(code) = self.run_upgrade(next) else {
                waiting_objects.pop();
                continue;
            };
            let observer = self.early_observer.filter(|observer| !waiting_objects.contains(observer)).ok_or(code)?;
            waiting_objects.push(observer);
            *self = earlier;
        }
        Ok(())
    }

    fn run_upgrade(&mut self, object: usize) -> Result<(), ErrorCode> {
        let Some(stored_version) = self.start_upgrade(object) else { return Ok(()) };
        self.upgrades.push(Upgrade { object, observations: BTreeMap::new() });
        let result = self.run_body(object, 0, &self.program.migration, stored_version);
        let observations = self.upgrades.pop().unwrap().observations;
        result?;
        observations.into_iter().try_for_each(|(field, observation)| self.verify_field(object, field, observation))?;
        let mut upgrades = std::mem::take(&mut self.upgrades);
        for Upgrade { object, observations } in &mut upgrades {
            for (field, (_, value)) in observations {
                value.get_or_insert_with(|| self.get_field(*object, field));
            }
        }
        self.upgrades = upgrades;
        Ok(())
    }

    fn verify_field(
        &mut self,
        object: usize,
        field: &str,
        observation: (usize, Option<Vec<i64>>),
    ) -> Result<(), ErrorCode> {
        let (observer, value) = observation;
        if value.is_none_or(|value| value == self.get_field(object, field)) { Ok(()) } else { self.fail_for(observer) }
    }

    fn fail_for(&mut self, observer: usize) -> Result<(), ErrorCode> {
        self.early_observer = Some(observer);
        Err(ErrorCode::InvalidValue)
    }

    pub fn use_field(&mut self, object: usize, field: &'static str) -> Result<(), ErrorCode> {
        let Some((inner, outer)) = self.upgrades.split_last_mut() else { return Ok(()) };
        let upgrade = outer.iter_mut().find(|upgrade| upgrade.object == object);
        let previous = upgrade.and_then(|upgrade| upgrade.observations.insert(field, (inner.object, None)));
        previous.map_or(Ok(()), |previous| self.verify_field(object, field, previous))
    }

    fn change_attachment(&mut self, object: usize, field: &'static str) -> Result<(), ErrorCode> {
        self.use_field(object, field)?;
        let upgrade = self.upgrades.last().filter(|upgrade| upgrade.object == object);
        let observer = upgrade.and_then(|upgrade| Some(upgrade.observations.get(field)?.0));
        observer.map_or(Ok(()), |observer| self.fail_for(observer))
    }

    /// Uses the fields that `statement` uses before its first call.
    pub fn use_initial_fields(&mut self, object: usize, statement: &Statement, is_rare: bool) -> Result<(), ErrorCode> {
        use Statement::*;
        let fields: &[&str] = match statement {
            AddToCounter | SetCounter => return self.change_attachment(object, "counter"),
            UpdateEntry | SwapEntry | DeleteEntry | ReplaceMap => return self.change_attachment(object, "entries"),
            Append => return self.change_attachment(object, "log"),
            LoseWrite if is_rare => return self.change_attachment(object, "lost"),
            Calls(CallStyle::InSequence, _) | UpdateField => &["total"],
            Calls(..) => &["grant", "total"],
            TryCalls(_) | Revoke | GetStatus(Target::Grant) | Grant(Target::Grant, _) => &["grant"],
            Send(Call { target: Target::Grant, .. }) => &["grant"],
            GetCounter => &["counter"],
            Scan { .. } | GetSize => &["entries"],
            Slice => &["log"],
            PushItem => &["items", "latest"],
            ShiftItem | SumItems => &["items"],
            ChangeLatestItem => &["latest"],
            GetStatus(_) | Grant(..) | Send(_) | LoseWrite | Throw | Destroy => &[],
        };
        fields.iter().try_for_each(|field| self.use_field(object, field))
    }
}
