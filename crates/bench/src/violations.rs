//! The findings of verification.

use std::{collections::BTreeMap, fmt::Debug};

use serde::{Deserialize, Serialize};

const MAX_EXAMPLE_COUNT: usize = 5;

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
