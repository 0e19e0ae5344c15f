//! Keeps the old code from creating objects that the code of a deploy cannot read. A class here is one generation of a
//! class, named by its column in the `ClassCount` row. The messages that the new code cannot handle are retired in the
//! same way, as a class with the name that [`format_message_name`] gives.
//!
//! A search for such objects is out of date as soon as it ends. So the deploy repeats it while every leader refuses to
//! create them. A leader answers for a timeline only when the attempts that it had prepared before are decided, and the
//! retirement is committed as a row of that timeline. Every later leader reads the row, also after a restart.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use vatline_bundle::{MessageFilter, list_current_count_columns};
use vatline_model::{
    ClassId, DeployNumber, Key, KeyRange, KeySpace, LogEntryNumber, Message, Row, Scan, TimelineId, Timelines,
    Timestamp, Urgency, decode_counter, encode_counter,
};

use crate::context::Context;

/// Outlasts the deploy and every execution of the old code. It also ends the retirement if the deploying node fails.
const RETIREMENT_TIMEOUT: Duration = Duration::from_secs(60);

/// What a timeline must finish before its class counts can be trusted.
struct Search {
    /// The entry that writes the row, until it is committed.
    pending_entry: Option<LogEntryNumber>,
    /// The prepared attempts that may precede the retirement.
    earlier_attempts: Vec<Key>,
}

#[derive(Default)]
pub struct Retirement {
    /// Each class name, with the last deploy that has the class.
    classes: BTreeMap<Vec<u8>, DeployNumber>,
    /// Each class name, with the nonces of the deploys that have asked this node to retire it.
    requesters: BTreeMap<String, BTreeSet<u64>>,
    expiry_time: Duration,
    /// The led timelines that have the row.
    timelines: BTreeMap<TimelineId, Option<Search>>,
}

impl Retirement {
    pub fn retire_classes(&mut self, context: &Context, nonce: u64, classes: &[String]) {
        for class in classes {
            self.add_class(context, class.as_bytes(), context.map.deploy_number());
            self.requesters.entry(class.clone()).or_default().insert(nonce);
        }
    }

    /// Reinstates those of `classes` that the current deploy has, unless a deploy other than `nonce` retires them too.
    pub fn reinstate_classes(
        &mut self,
        context: &Context,
        timelines: &mut impl Timelines,
        nonce: u64,
        classes: &[String],
    ) {
        for class in classes {
            let requesters = self.requesters.entry(class.clone()).or_default();
            requesters.remove(&nonce);
            if requesters.is_empty() && self.classes.get(class.as_bytes()) >= Some(&context.map.deploy_number()) {
                self.classes.remove(class.as_bytes());
            }
        }
        self.rewrite_rows(timelines);
    }

    pub fn contains(&self, context: &Context, class_name: &[u8]) -> bool {
        self.classes.get(class_name).is_some_and(|&last_deploy| {
            let later_deploy = context.map.deploy().filter(|deploy| deploy.number > last_deploy);
            let mut later_classes =
                later_deploy.into_iter().flat_map(|deploy| list_current_count_columns(&deploy.application));
            !later_classes.any(|class| class.as_bytes() == class_name)
        })
    }

    pub fn contains_message(&self, Message { target, method, deploy, .. }: &Message) -> bool {
        if self.classes.is_empty() {
            return false;
        }
        let prefix = format_method_prefix(target.class, method);
        let parse_deploys = |name: &Vec<u8>| {
            let (first, last) = str::from_utf8(name).ok()?.strip_prefix(&prefix)?.split_once('-')?;
            Some(first.parse::<u32>().ok()?..=last.parse().ok()?)
        };
        self.classes.keys().filter_map(parse_deploys).any(|deploys| deploys.contains(&deploy.0))
    }

    /// Starts the search of the led `timeline`. Returns true once it can create no further object of a retired class.
    pub fn poll_search(&mut self, timelines: &mut impl Timelines, timeline: TimelineId) -> bool {
        let row = self.encode_row();
        let is_stored = timelines.read_row(timeline, &get_key()) == row;
        let entry = self.timelines.entry(timeline).or_default();
        let Some(Search { pending_entry, earlier_attempts }) = entry.as_mut().filter(|_| is_stored) else {
            let scan = Scan::forward(KeyRange::from_space(KeySpace::Prepared), u32::MAX);
            let earlier_attempts = timelines.scan_rows(timeline, &scan).into_iter().map(|(key, _)| key).collect();
            *entry = Some(Search { pending_entry: Some(write_row(timelines, timeline, row)), earlier_attempts });
            return false;
        };
        earlier_attempts.retain(|key| !timelines.read_row(timeline, key).is_empty());
        pending_entry.is_none() && earlier_attempts.is_empty()
    }

    #[inline]
    pub fn handle_commit(&mut self, timeline: TimelineId, entry: LogEntryNumber) {
        if let Some(Some(search)) = self.timelines.get_mut(&timeline) {
            search.pending_entry.take_if(|pending| *pending <= entry);
        }
    }

    /// Takes over the retirement that `timeline` stores, for a whole [`RETIREMENT_TIMEOUT`].
    pub fn handle_leadership_gain(&mut self, context: &Context, timelines: &mut impl Timelines, timeline: TimelineId) {
        for (class, last_deploy) in timelines.read_row(timeline, &get_key()).columns() {
            self.add_class(context, class, DeployNumber(decode_counter(Some(last_deploy)) as u32));
            self.timelines.insert(timeline, None);
        }
    }

    pub fn handle_leadership_loss(&mut self, timeline: TimelineId) {
        self.timelines.remove(&timeline);
    }

    pub fn remove_expired_classes(&mut self, context: &Context, timelines: &mut impl Timelines) {
        if !self.classes.is_empty() && context.now >= self.expiry_time {
            self.classes.clear();
            self.requesters.clear();
            self.rewrite_rows(timelines);
        }
    }

    fn add_class(&mut self, context: &Context, class_name: &[u8], deploy: DeployNumber) {
        let last_deploy = self.classes.entry(class_name.to_vec()).or_default();
        *last_deploy = deploy.max(*last_deploy);
        self.expiry_time = context.now + RETIREMENT_TIMEOUT;
    }

    /// Follows the removal of classes, which also invalidates every search.
    fn rewrite_rows(&mut self, timelines: &mut impl Timelines) {
        let row = self.encode_row();
        self.timelines.retain(|&timeline, search| {
            *search = None;
            write_row(timelines, timeline, row.clone());
            !row.is_empty()
        });
    }

    fn encode_row(&self) -> Row {
        let cells: Vec<_> = self.classes.iter().map(|(name, deploy)| (name, encode_counter(deploy.0.into()))).collect();
        Row::default().with_changes(cells.iter().map(|(name, cell)| (&name[..], Some(&cell[..]))))
    }
}

pub fn format_message_name(MessageFilter { class, method, deploys }: &MessageFilter) -> String {
    format!("{}{}-{}", format_method_prefix(*class, method), deploys.start(), deploys.end())
}

fn format_method_prefix(class: ClassId, method: &str) -> String {
    format!("{}.{method}@", class.0)
}

fn get_key() -> Key {
    Key::new(KeySpace::RetiredClasses)
}

fn write_row(timelines: &mut impl Timelines, timeline: TimelineId, row: Row) -> LogEntryNumber {
    timelines.write_row(timeline, get_key(), row);
    timelines.request_commit(timeline, Timestamp::default(), Urgency::Immediate)
}
