//! The earlier parameters of each method, and whether other code can handle the messages that were sent with them.
//!
//! A message stores the deploy of its sender. A deploy is refused while a message is pending that it cannot handle. One
//! that escapes that search, such as a retried dead letter, fails on delivery instead of being misread.

use std::{collections::BTreeMap, ops::RangeInclusive};

use serde::{Deserialize, Serialize};
use vatline_model::{ClassId, DeployNumber, Message};

use super::{
    Content, ValueType,
    assignability::{Unchecked, find_changed_enum_member, is_assignable},
    paths::list_extra_properties,
    refinement::find_deployed_enum_members,
};
use crate::{Bundle, Class, Guard, GuardId, Method};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MessageHistory {
    /// Whether the code of an earlier deploy may have called `send`.
    pub has_senders: bool,
    /// In ascending order of deploys. A message of a deploy that none covers has the deployed signature.
    pub signatures: Vec<EarlierSignature>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EarlierSignature {
    pub messages: MessageFilter,
    pub signature: Signature,
    /// A deploy has found that none of its messages is pending.
    pub is_drained: bool,
    /// How the deployed method would misread its arguments, although they may pass the guards.
    pub misreading: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Signature {
    pub parameter_names: Vec<String>,
    /// A tuple.
    pub arguments: ValueType,
}

/// The messages and timers that some deploys have sent to one method.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MessageFilter {
    pub class: ClassId,
    pub method: String,
    pub deploys: RangeInclusive<DeployNumber>,
}

pub struct UnreadableMessages {
    pub filter: MessageFilter,
    /// The reason, with its remedy.
    pub conflict: String,
}

impl MessageFilter {
    pub fn matches(&self, message: &Message) -> bool {
        self.includes(message.target.class, &message.method, message.deploy)
    }

    fn includes(&self, class: ClassId, method: &str, deploy: DeployNumber) -> bool {
        self.deploys.contains(&deploy) && self.class == class && self.method == method
    }
}

impl MessageHistory {
    /// Returns why the deployed code must not handle a message that the code of `deploy` has sent.
    pub fn find_misreading(&self, class: ClassId, method: &str, deploy: DeployNumber) -> Option<&str> {
        let later_signatures = self.signatures.iter().rev();
        let mut later_signatures = later_signatures.take_while(|earlier| *earlier.messages.deploys.end() >= deploy);
        later_signatures.find(|earlier| earlier.messages.includes(class, method, deploy))?.misreading.as_deref()
    }

    /// Returns the history of `bundle`, which replaces `deployed`, the bundle of the deploy `previous`.
    pub(super) fn extend(deployed: &Bundle, previous: DeployNumber, bundle: &Bundle) -> Self {
        let mut history = deployed.schema.messages.clone();
        // An earlier format does not show what its predecessors did.
        history.has_senders |= (deployed.schema.has_earlier_format && previous > DeployNumber(1))
            || deployed.modules.iter().any(|module| module.code.contains("send"));
        for class in deployed.classes.iter().filter(|_| history.has_senders) {
            for method in &class.methods {
                let mut signature = Signature::new(deployed, class, method);
                let next = find_signature(bundle, class.id, &method.name);
                if let Some(next) = next.as_ref().filter(|_| deployed.schema.has_earlier_format) {
                    let is_refined =
                        bundle.schema.get_member(&class.name, &method.name).is_some_and(|member| member.is_refined);
                    signature.refine(deployed, next, is_refined);
                }
                if next.as_ref() != Some(&signature) {
                    let mut filters = history.signatures.iter().map(|earlier| &earlier.messages);
                    let last = filters.rfind(|filter| filter.class == class.id && filter.method == method.name);
                    let deploys = DeployNumber(last.map_or(0, |last| last.deploys.end().0) + 1)..=previous;
                    let messages = MessageFilter { class: class.id, method: method.name.clone(), deploys };
                    history.signatures.push(EarlierSignature {
                        messages,
                        signature,
                        is_drained: false,
                        misreading: None,
                    });
                }
            }
        }
        history
    }

    /// Marks each signature that `bundle` cannot handle as drained. Returns those for which the deploy must verify that.
    pub(super) fn close_signatures(&mut self, bundle: &Bundle) -> Vec<UnreadableMessages> {
        let classes: Vec<_> = bundle.classes.iter().map(|class| class.id).collect();
        let close_signature = |earlier: &mut EarlierSignature| {
            // A removed class has no objects, so its messages could not be delivered in any case.
            let class = bundle.get_class(earlier.messages.class)?;
            let name = format!("{}.{}", class.name, earlier.messages.method);
            let current = find_signature(bundle, class.id, &earlier.messages.method);
            earlier.misreading = current.as_ref().and_then(|current| earlier.signature.find_misreading(current, &name));
            let [stored, expected] = [Some(&earlier.signature), current.as_ref()]
                .map(|signature| signature.map(|signature| &signature.arguments));
            let problem = match stored.zip(expected) {
                None => format!("removes {name}"),
                Some(_) if earlier.misreading.is_some() => earlier.misreading.clone()?,
                Some((stored, expected))
                    if is_assignable(
                        (stored, ValueType::ROOT),
                        (expected, ValueType::ROOT),
                        &classes,
                        Unchecked::Conflicts,
                    ) =>
                {
                    return None;
                }
                Some((stored, expected)) => format!("changes the parameters of {name} from {stored} to {expected}"),
            };
            let conflict = format!(
                "the deploy {problem}, but messages or timers to it are pending; keep the method and its types as they are \
                 until those have arrived, and give the changed one another name"
            );
            let was_drained = std::mem::replace(&mut earlier.is_drained, true);
            (!was_drained).then(|| UnreadableMessages { filter: earlier.messages.clone(), conflict })
        };
        self.signatures.iter_mut().filter_map(close_signature).collect()
    }
}

fn find_signature(bundle: &Bundle, class: ClassId, method: &str) -> Option<Signature> {
    let class = bundle.get_class(class)?;
    Some(Signature::new(bundle, class, class.get_method(method)?))
}

impl Signature {
    pub(super) fn new(bundle: &Bundle, class: &Class, method: &Method) -> Self {
        let mut elements: Vec<_> = method.parameters.iter().map(|parameter| parameter.guard).collect();
        let (mut rest, mut unlisted_rest) = (None, None);
        match method.rest.as_ref().map(|rest| (rest.guard, bundle.get_guard(rest.guard))) {
            Some((_, Guard::Array(element))) => rest = Some(*element),
            Some((_, Guard::Tuple { elements: others, rest: other_rest })) => {
                elements.extend(others);
                rest = *other_rest;
            }
            Some((id, Guard::Any)) => rest = Some(id),
            // A union of arrays is compared as one further argument.
            other => unlisted_rest = other.map(|(id, _)| id),
        }
        elements.extend(unlisted_rest);
        let (mut guards, mut copied_ids, mut index) = (vec![Guard::Tuple { elements, rest }], BTreeMap::new(), 0);
        while let Some(mut guard) = guards.get(index).cloned() {
            for child in guard.list_children_mut() {
                *child = *copied_ids.entry(*child).or_insert_with(|| {
                    guards.push(bundle.get_guard(*child).clone());
                    GuardId(guards.len() as u32 - 1)
                });
            }
            guards[index] = guard;
            index += 1;
        }
        let member = bundle.schema.get_member(&class.name, &method.name);
        Self {
            parameter_names: method
                .parameters
                .iter()
                .chain(&method.rest)
                .map(|parameter| parameter.name.trim_start_matches('_').into())
                .collect(),
            arguments: ValueType {
                guards,
                enum_members: member.map(|member| member.enum_members.clone()).unwrap_or_default(),
                enum_names: (copied_ids.iter())
                    .filter_map(|(id, copy)| Some((*copy, bundle.schema.parameter_enum_names.get(id)?.clone())))
                    .collect(),
            },
        }
    }

    /// Adds what the compiler of `deployed`, which has an earlier format, did not record, and `next` shows.
    fn refine(&mut self, deployed: &Bundle, next: &Self, is_refined: bool) {
        let classes: Vec<_> = deployed.classes.iter().map(|class| class.id).collect();
        let [stored, expected] = [&*self, next].map(|signature| (&signature.arguments, ValueType::ROOT));
        if self.parameter_names == next.parameter_names
            && (is_refined
                || (is_assignable(stored, expected, &classes, Unchecked::Matches)
                    && !is_assignable(stored, expected, &classes, Unchecked::Conflicts)))
        {
            self.arguments.guards.clone_from(&next.arguments.guards);
        }
        if self.arguments.guards == next.arguments.guards {
            self.arguments.enum_names.clone_from(&next.arguments.enum_names);
        }
        self.arguments.enum_members.clone_from(&next.arguments.enum_members);
        self.arguments.enum_members.extend(find_deployed_enum_members(deployed, &next.arguments));
    }

    /// Describes a change of meaning in the method `name`, which now has the signature `current`.
    fn find_misreading(&self, current: &Self, name: &str) -> Option<String> {
        let names = self.parameter_names.iter().zip(&current.parameter_names).enumerate();
        let renamed: Vec<_> = names.filter(|(_, (old, new))| old != new).collect();
        for (_, (old, new)) in &renamed {
            let moved = current.parameter_names.contains(old).then_some(old);
            if let Some(moved) = moved.or(self.parameter_names.contains(new).then_some(new)) {
                return Some(format!("moves the parameter {moved} of {name}"));
            }
        }
        let [stored, expected] = [self, current].map(|signature| Content::Value(signature.arguments.clone()));
        if let Some(member) = find_changed_enum_member(&stored, &expected) {
            return Some(format!("changes the value of {member} in the parameters of {name}"));
        }
        let (removed, added) = (list_extra_properties(&stored, &expected), list_extra_properties(&expected, &stored));
        if let Some((removed, added)) = removed.first().zip(added.first()) {
            return Some(format!("removes the property {removed} and adds {added} in the parameters of {name}"));
        }
        let get_type =
            |signature: &Self, index: usize| signature.arguments.guards[0].list_children().get(index).copied();
        let fits = |old_index, new_index| {
            get_type(self, old_index).zip(get_type(current, new_index)).is_some_and(|(old, new)| {
                is_assignable((&self.arguments, old), (&current.arguments, new), &[], Unchecked::Matches)
            })
        };
        // A name that only one side has may denote any parameter that only the other side has.
        let [removed, added] = [(self, current), (current, self)].map(|(signature, other)| {
            let names = signature.parameter_names.iter().enumerate();
            Vec::from_iter(names.filter(|(index, name)| other.parameter_names.get(*index) != Some(name)))
        });
        let mut pairs = removed.iter().flat_map(|old| added.iter().map(move |new| (old, new)));
        let ((_, old), (_, new)) = pairs.find(|(old, new)| old.0 != new.0 && fits(old.0, new.0))?;
        Some(format!("renames, and may exchange, parameters of {name}, since {old} may have become {new}"))
    }
}
