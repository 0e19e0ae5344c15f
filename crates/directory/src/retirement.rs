//! Keeps the old code from creating objects of the classes that a deploy drops.
//!
//! A search for such objects is out of date as soon as it ends. So the deploy repeats it while every leader refuses to
//! create them, and a leader answers for a timeline only when the attempts that it had prepared before are decided.

use std::{collections::BTreeMap, time::Duration};

use vatline_model::{DeployNumber, Key, KeyRange, KeySpace, Scan, TimelineId, Timelines};

use crate::context::Context;

/// Outlasts the deploy and every execution of the old code. It also ends the retirement if the deploying node fails.
const RETIREMENT_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Retirement {
    classes: Vec<String>,
    /// The deploy that still has the classes.
    deploy: DeployNumber,
    expiry_time: Duration,
    /// For each searched timeline, the prepared attempts that may precede the retirement.
    earlier_attempts: BTreeMap<TimelineId, Vec<Key>>,
}

impl Retirement {
    /// Replaces the retired classes. An empty list ends the retirement.
    pub fn set_classes(&mut self, context: &Context, classes: &[String]) {
        let deploy = context.map.deploy_number();
        if self.classes != classes || self.deploy != deploy || context.now >= self.expiry_time {
            *self = Self { classes: classes.to_vec(), deploy, ..Self::default() };
        }
        self.expiry_time = context.now + RETIREMENT_TIMEOUT;
    }

    pub fn contains(&self, context: &Context, class_name: &[u8]) -> bool {
        let is_deployed_again = || {
            let later_deploy = context.map.deploy().filter(|deploy| deploy.number > self.deploy);
            later_deploy.is_some_and(|deploy| {
                deploy.application.classes.iter().any(|class| class.name.as_bytes() == class_name)
            })
        };
        context.now < self.expiry_time
            && self.classes.iter().any(|class| class.as_bytes() == class_name)
            && !is_deployed_again()
    }

    /// Returns true if the led `timeline` has no undecided attempt that could create an object of a retired class.
    pub fn is_timeline_settled(&mut self, timelines: &mut impl Timelines, timeline: TimelineId) -> bool {
        let attempts = self.earlier_attempts.entry(timeline).or_insert_with(|| {
            let scan = Scan::forward(KeyRange::from_space(KeySpace::Prepared), u32::MAX);
            timelines.scan_rows(timeline, &scan).into_iter().map(|(key, _)| key).collect()
        });
        attempts.retain(|key| !timelines.read_row(timeline, key).is_empty());
        attempts.is_empty()
    }
}
