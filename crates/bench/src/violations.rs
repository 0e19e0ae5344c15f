//! The findings of verification.

use std::{collections::BTreeMap, fmt::Debug};

use serde::{Deserialize, Serialize};

const MAX_EXAMPLE_COUNT: usize = 5;
const OUTCOME_CHECK: &str = "outcome";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Finding {
    pub count: u64,
    pub examples: Vec<String>,
}

/// The violations of each check, by the check's name.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Violations(pub BTreeMap<String, Finding>);

impl Violations {
    pub fn record(&mut self, check: &str, description: String) {
        self.add_finding(check.to_owned(), Finding { count: 1, examples: vec![description] });
    }

    /// Records a violation unless `actual` equals `expected`. `subject` is a parameter's name and value.
    pub fn check_equal<T: PartialEq + Debug>(&mut self, check: &str, subject: (&str, usize), expected: T, actual: T) {
        if expected != actual {
            self.record(check, format!("{}={}: expected={expected:?}, actual={actual:?}", subject.0, subject.1));
        }
    }

    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(check, finding)| self.add_finding(check, finding));
    }

    /// Records a call that may have committed, and is missing from the ledger.
    pub fn record_unresolved_call(&mut self, description: &str) {
        self.record(OUTCOME_CHECK, format!("{description}; the final state was not verified"));
    }

    /// Runs `compare_state`, which compares the cluster with the ledger, unless the ledger is incomplete.
    pub fn check_ledger(&mut self, compare_state: impl FnOnce() -> anyhow::Result<Self>) -> anyhow::Result<()> {
        if !self.0.contains_key(OUTCOME_CHECK) {
            self.merge(compare_state()?);
        }
        Ok(())
    }

    pub fn count(&self) -> u64 {
        self.0.values().map(|finding| finding.count).sum()
    }

    fn add_finding(&mut self, check: String, finding: Finding) {
        let total = self.0.entry(check).or_default();
        total.count += finding.count;
        total.examples.extend(finding.examples);
        total.examples.truncate(MAX_EXAMPLE_COUNT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ledger_with_an_unresolved_call_fails_the_run_and_is_not_compared() {
        let compare_state = || Ok(Violations([("balance".into(), Finding { count: 1, examples: Vec::new() })].into()));
        for (unresolved_count, expected) in [(0, "balance"), (1, "outcome")] {
            let mut violations = Violations::default();
            (0..unresolved_count).for_each(|_| violations.record_unresolved_call("timeline=1"));
            violations.check_ledger(compare_state).unwrap();
            assert_eq!(
                (Vec::from_iter(violations.0.keys().map(String::as_str)), violations.count()),
                (vec![expected], 1)
            );
        }
    }
}
