//! Saves the first execution of a call that would only discover its fetch.
//!
//! An execution on [guesses](super::guesses) is repeated if it reads a number that varies, such as the count of another object. Its
//! method then learns the fields and arguments that refer to those objects, and later calls fetch them before they execute. A plan
//! is only a prefetch, so no result depends on it.

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use vatline_model::{ClassId, DeployNumber, Invocation, Key, Row, RowAddress};

/// A larger field or argument list is not searched for references.
const MAX_SEARCHED_BYTES: usize = 1024;
/// Each needed fetch adds 1 to the score of a plan, which is followed from this score on.
const MIN_SCORE: u8 = 4;
const MAX_SCORE: u8 = 8;
/// A needless fetch costs a round trip, which is worse than a second execution.
const NEEDLESS_FETCH_PENALTY: u8 = 3;

pub(super) type Addresses = SmallVec<[RowAddress; 2]>;

/// Where a call has references.
#[derive(Debug, PartialEq, Eq)]
enum Source {
    /// All of a field of its target.
    Field(Key),
    /// The one with this index among those of its arguments.
    Argument(usize),
}

#[derive(Debug)]
pub(super) struct FetchPlan {
    method: String,
    sources: Vec<Source>,
    score: u8,
}

impl FetchPlan {
    /// `target` is the row of the invoked object.
    pub fn list_addresses(&self, invocation: &Invocation, target: &Row) -> Addresses {
        let mut addresses = Addresses::new();
        for source in &self.sources {
            match source {
                Source::Field(column) => addresses.extend(list_objects(target.get_column(column).unwrap_or_default())),
                Source::Argument(index) => {
                    addresses.extend(list_objects(&invocation.arguments).into_iter().nth(*index))
                }
            }
        }
        addresses
    }
}

/// Returns the rows of the objects to which the `encoded` value refers.
fn list_objects(encoded: &[u8]) -> Addresses {
    let mut addresses = Addresses::new();
    if encoded.len() <= MAX_SEARCHED_BYTES {
        // Headers, counters and the descriptors of collections are no values, and have no references.
        let _ = vatline_value::visit_references(vatline_value::split_annotation(encoded).1, |reference| {
            addresses.push(RowAddress { timeline: reference.timeline, key: Key::from_object(reference.object) })
        });
    }
    addresses
}

#[derive(Debug, Default)]
pub(super) struct FetchPlans {
    /// The code from which `plans` were learned.
    deploy: DeployNumber,
    plans: FxHashMap<ClassId, Vec<FetchPlan>>,
}

impl FetchPlans {
    /// Returns the plan that `invocation` should follow on the code of `deploy`.
    pub fn find_plan(&self, deploy: DeployNumber, invocation: &Invocation) -> Option<&FetchPlan> {
        let plans = self.plans.get(&invocation.target.class).filter(|_| deploy == self.deploy)?;
        plans.iter().find(|plan| plan.score >= MIN_SCORE && plan.method == invocation.method)
    }

    /// Learns from an execution on the code of `deploy` that must be repeated with the `missing` rows.
    pub fn record_missing_rows(
        &mut self,
        deploy: DeployNumber,
        invocation: &Invocation,
        target: &Row,
        missing: &[RowAddress],
    ) {
        if std::mem::replace(&mut self.deploy, deploy) != deploy {
            self.plans.clear();
        }
        let is_missing = |address: &RowAddress| missing.contains(address);
        let fields = target.columns().filter(|(_, cell)| list_objects(cell).iter().any(is_missing));
        let arguments = list_objects(&invocation.arguments).into_iter().enumerate();
        let arguments =
            arguments.filter_map(|(index, address)| is_missing(&address).then_some(Source::Argument(index)));
        let sources = fields.map(|(column, _)| Source::Field(column.into())).chain(arguments).collect();
        let mut learned = FetchPlan { method: invocation.method.clone(), sources, score: 1 };
        // A plan that lacks one of the rows would add a round and save no execution.
        let addresses = learned.list_addresses(invocation, target);
        let is_complete = missing.iter().all(|address| addresses.contains(address));
        let plans = self.plans.entry(invocation.target.class).or_default();
        if let Some(index) = plans.iter().position(|plan| plan.method == invocation.method) {
            let mut previous = plans.swap_remove(index);
            // A call misses only those of its objects that are on other nodes.
            previous.sources.retain(|source| previous.score > 0 && !learned.sources.contains(source));
            learned.sources.append(&mut previous.sources);
            learned.score = MAX_SCORE.min(previous.score + 1);
        }
        plans.extend(is_complete.then_some(learned));
    }

    /// Follows the execution of a call that has followed its plan.
    pub fn record_outcome(&mut self, invocation: &Invocation, was_needed: bool) {
        let mut plans = self.plans.get_mut(&invocation.target.class).into_iter().flatten();
        if let Some(plan) = plans.find(|plan| plan.method == invocation.method) {
            plan.score = match was_needed {
                true => MAX_SCORE.min(plan.score + 1),
                false => plan.score.saturating_sub(NEEDLESS_FETCH_PENALTY),
            };
        }
    }
}

#[cfg(test)]
mod tests {
    use vatline_model::{InvocationKind, ObjectId, Reference, TimelineId};
    use vatline_value::Value;

    use super::*;

    const DEPLOY: DeployNumber = DeployNumber(1);

    fn create_reference(number: u8) -> Reference {
        let timeline = TimelineId(number.into());
        Reference { timeline, object: ObjectId([number; 12]), class: ClassId(1), facet: None }
    }

    fn get_address(number: u8) -> RowAddress {
        RowAddress { timeline: TimelineId(number.into()), key: Key::from_object(ObjectId([number; 12])) }
    }

    /// Returns a call whose fields refer to the objects `first` and `first + 1`, and whose arguments refer to the next two.
    fn create_call(first: u8) -> (Invocation, Row) {
        let [catalog, payee, buyer, seller] =
            [0, 1, 2, 3].map(|index| Value::Reference(create_reference(first + index)));
        let [catalog, payee] = [catalog, payee].map(|value| value.encode().unwrap());
        let row = Row::default().with_changes([(&b"catalog"[..], Some(&catalog[..])), (b"payee", Some(&payee[..]))]);
        let (kind, arguments) = (InvocationKind::Call, Value::encode_array(&[buyer, seller]).unwrap());
        let target = create_reference(0);
        (Invocation { kind, target, method: "sell".into(), arguments, wall_time_ms: 0, seed: [0; 16] }, row)
    }

    fn learn_plan(missing: &[u8]) -> FetchPlans {
        let (mut plans, (invocation, row)) = (FetchPlans::default(), create_call(10));
        for _ in 0..MIN_SCORE {
            assert!(plans.find_plan(DEPLOY, &invocation).is_none());
            plans.record_missing_rows(
                DEPLOY,
                &invocation,
                &row,
                &Vec::from_iter(missing.iter().copied().map(get_address)),
            );
        }
        plans
    }

    #[test]
    fn plan_names_the_same_fields_and_arguments_of_another_call_until_the_next_deploy() {
        let (plans, (invocation, row)) = (learn_plan(&[10, 13]), create_call(20));
        let addresses = plans.find_plan(DEPLOY, &invocation).unwrap().list_addresses(&invocation, &row);
        assert_eq!(addresses[..], [20, 23].map(get_address));
        assert!(plans.find_plan(DeployNumber(2), &invocation).is_none());
    }

    #[test]
    fn plan_ends_with_a_needless_fetch_or_a_row_that_it_cannot_name() {
        let (mut plans, (invocation, _)) = (learn_plan(&[10]), create_call(20));
        plans.record_outcome(&invocation, false);
        assert!(plans.find_plan(DEPLOY, &invocation).is_none());
        assert!(learn_plan(&[10, 99]).find_plan(DEPLOY, &invocation).is_none());
    }
}
