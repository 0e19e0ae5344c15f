//! The earlier parameters of each method, and whether other code can handle the messages that were sent with them.
//!
//! A message stores the deploy of its sender. A deploy is refused while a message is pending that it cannot handle. One
//! that escapes that search, such as a retried dead letter, fails on delivery instead of being misread.

use std::{collections::BTreeMap, ops::RangeInclusive};

use serde::{Deserialize, Serialize};
use vatline_model::{ClassId, DeployNumber, Message, admin::directory::MAX_BUNDLE_BYTES};

use super::{
    Content, Precision, ValueType,
    assignability::{Strictness, is_assignable},
    compaction::{FORGOTTEN_MISREADING, MAX_HISTORY_BYTES},
    field_enums::list_changed_enum_members,
    pattern_labels::DerivedLabels,
    reservations::{IncompatibleChange, find_last_unreserved_task_deploy, list_reservations},
};
use crate::{Bundle, Class, DeployRequest, Guard, GuardId, Method, plan::format_acceptance};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MessageHistory {
    /// Whether the code of an earlier deploy may have called `send`.
    pub has_senders: bool,
    /// In ascending order of deploys. A message of a deploy that none covers has the deployed signature.
    pub signatures: Vec<EarlierSignature>,
    /// The last earlier deploy with the `TaskQueue` of release 0.4.0, whose tasks hold no reservations.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_unreserved_task_deploy: Option<DeployNumber>,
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

    /// Returns the history of `candidate`, which replaces `active`, and the messages that must not be pending.
    pub(crate) fn extend(
        active: &Bundle,
        candidate: &Bundle,
        request: &DeployRequest,
    ) -> (Self, Vec<UnreadableMessages>) {
        let (mut history, previous) = (active.schema.messages.clone(), request.get_active_number());
        history.last_unreserved_task_deploy = find_last_unreserved_task_deploy(active, previous);
        let is_approximate = active.schema.precision == Precision::Approximate;
        let classes: Vec<_> = candidate.classes.iter().map(|class| class.id).collect();
        // Formats 1 and 2 do not show what their predecessors did.
        history.has_senders |= (is_approximate && previous > DeployNumber(1))
            || active.modules.iter().any(|module| module.code.contains("send"));
        let [active_labels, candidate_labels] = [active, candidate]
            .map(|bundle| if is_approximate { DerivedLabels::parse_bundle(bundle) } else { DerivedLabels::default() });
        for class in active.classes.iter().filter(|_| history.has_senders) {
            for method in &class.methods {
                let mut signature = Signature::new(active, class, method);
                let next = find_signature(candidate, class.id, &method.name);
                if let Some(next) =
                    next.as_ref().filter(|next| is_approximate && signature.may_have_same_types(next, &classes))
                {
                    signature.arguments.clone_from(&next.arguments);
                    let labels = candidate
                        .get_class(class.id)
                        .map(|next_class| candidate_labels.find_labels(candidate, next_class, &method.name));
                    let members = &mut signature.arguments.enum_members;
                    members.retain(|name, _| labels.as_ref().is_none_or(|labels| !labels.contains_key(name)));
                    members.extend(active_labels.find_labels(active, class, &method.name));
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
        let changes = history.close_signatures(candidate, &classes, request);
        let mut unreadable_messages = Vec::new();
        for IncompatibleChange { messages, problem, alternative } in &changes {
            let conflict = format!(
                "the deploy {problem}, but messages or timers to it are pending; keep the method and its types as they are \
                 until those have arrived, and give the changed one another name{alternative}"
            );
            unreadable_messages.push(UnreadableMessages { filter: messages.clone(), conflict });
        }
        unreadable_messages.extend(list_reservations(active, candidate, request, &changes));
        let free_bytes = MAX_BUNDLE_BYTES.saturating_sub(request.candidate.bundle.len());
        history.compact_signatures(candidate, MAX_HISTORY_BYTES.min(free_bytes / 2));
        (history, unreadable_messages)
    }

    /// Marks each signature that `bundle` cannot handle as drained. Returns those for which the deploy must verify that.
    fn close_signatures(
        &mut self,
        bundle: &Bundle,
        classes: &[ClassId],
        request: &DeployRequest,
    ) -> Vec<IncompatibleChange> {
        let close_signature = |earlier: &mut EarlierSignature| {
            if earlier.is_forgotten() {
                earlier.misreading = Some(FORGOTTEN_MISREADING.into());
                return None;
            }
            // A removed class has no objects, so its messages could not be delivered in any case.
            let class = bundle.get_class(earlier.messages.class)?;
            let name = format!("{}.{}", class.name, earlier.messages.method);
            let current = find_signature(bundle, class.id, &earlier.messages.method);
            if let Some(current) = current.as_ref().filter(|_| !earlier.is_drained && request.accepts_change(&name)) {
                earlier.signature.accept_names(current);
            }
            let stored = &earlier.signature;
            let changed_value = current.as_ref().and_then(|current| stored.find_changed_value(current, &name));
            let renaming = current.as_ref().and_then(|current| stored.find_renaming(current, &name));
            earlier.misreading = changed_value.or(renaming);
            let (problem, alternative) = stored.find_incompatibility(current.as_ref(), &name, classes)?;
            let was_drained = std::mem::replace(&mut earlier.is_drained, true);
            (!was_drained).then(|| IncompatibleChange { messages: earlier.messages.clone(), problem, alternative })
        };
        self.signatures.iter_mut().filter_map(close_signature).collect()
    }
}

pub(super) fn find_signature(bundle: &Bundle, class: ClassId, method: &str) -> Option<Signature> {
    let class = bundle.get_class(class)?;
    Some(Signature::new(bundle, class, class.get_method(method)?))
}

impl Signature {
    fn new(bundle: &Bundle, class: &Class, method: &Method) -> Self {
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
        let declaration =
            bundle.classes.iter().zip(&bundle.schema.declarations).find(|(other, _)| other.id == class.id);
        let enum_members =
            declaration.and_then(|(_, declaration)| declaration.parameter_enum_members.get(&method.name));
        Self {
            parameter_names: method
                .parameters
                .iter()
                .chain(&method.rest)
                .map(|parameter| parameter.name.trim_start_matches('_').into())
                .collect(),
            arguments: ValueType {
                guards,
                enum_members: enum_members.cloned().unwrap_or_default(),
                enum_names: (copied_ids.iter())
                    .filter_map(|(id, copy)| Some((*copy, bundle.schema.parameter_enum_names.get(id)?.clone())))
                    .collect(),
            },
        }
    }

    /// Returns [`IncompatibleChange::problem`] and its alternative, unless `current` reads all arguments of this signature.
    pub(super) fn find_incompatibility(
        &self,
        current: Option<&Self>,
        name: &str,
        classes: &[ClassId],
    ) -> Option<(String, String)> {
        let Some(current) = current else { return Some((format!("removes {name}"), String::new())) };
        if let Some(changed_value) = self.find_changed_value(current, name) {
            return Some((changed_value, String::new()));
        }
        if !self.is_assignable(current, classes, Strictness::Lossless) {
            let problem = format!("changes the parameters of {name} from {} to {}", self.arguments, current.arguments);
            return Some((problem, String::new()));
        }
        let alternative =
            format!("; if each argument keeps its meaning, confirm that with `{}`", format_acceptance(name));
        Some((self.find_renaming(current, name)?, alternative))
    }

    /// Applies `--accept-change` to the method that now has the signature `current`.
    pub(super) fn accept_names(&mut self, current: &Self) {
        let names = self.parameter_names.iter_mut().zip(&current.parameter_names);
        names.for_each(|(name, accepted_name)| name.clone_from(accepted_name));
    }

    fn is_assignable(&self, expected: &Self, classes: &[ClassId], strictness: Strictness) -> bool {
        is_assignable(&self.arguments, &expected.arguments, classes, strictness)
    }

    /// Returns whether this signature, which has [`Precision::Approximate`], can describe the same source as `exact`.
    fn may_have_same_types(&self, exact: &Self, classes: &[ClassId]) -> bool {
        let [approximate_type, exact_type] = [self, exact].map(|signature| Content::Value(signature.arguments.clone()));
        self.parameter_names.len() == exact.parameter_names.len()
            && approximate_type.list_property_names().is_subset(&exact_type.list_property_names())
            && (self.is_assignable(exact, classes, Strictness::UncheckedMatches)
                || exact.is_assignable(self, classes, Strictness::UncheckedMatches))
    }

    /// Describes a changed name among the parameters of the method `name`, which now has the signature `current`.
    fn find_renaming(&self, current: &Self, name: &str) -> Option<String> {
        let (old, new) = self.parameter_names.iter().zip(&current.parameter_names).find(|(old, new)| old != new)?;
        Some(format!("renames the parameter {old} of {name} to {new}"))
    }

    /// Describes a part of the arguments that `current` would misread or ignore, although it may pass the guards.
    fn find_changed_value(&self, current: &Self, name: &str) -> Option<String> {
        let [stored, expected] = [self, current].map(|signature| Content::Value(signature.arguments.clone()));
        if let Some(member) = list_changed_enum_members(&stored, &expected).first() {
            return Some(format!("changes the value of {member} in the parameters of {name}"));
        }
        let removed = (&stored.list_property_names() - &expected.list_property_names()).pop_first()?;
        (!self.is_assignable(current, &[], Strictness::Lossless))
            .then(|| format!("removes the property {removed} from the parameters of {name}"))
    }
}
