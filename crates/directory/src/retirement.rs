//! Keeps the old code from creating objects that the code of a deploy cannot read. A class here is one generation of a
//! class, named by its column in the `ClassCount` row. The messages that the new code cannot handle are retired in the
//! same way, as a class with the name that [`format_message_name`] gives.
//!
//! A search for such objects is out of date as soon as it ends. So the deploy repeats it while every leader refuses to
//! create them. A leader answers for a timeline only when the attempts that it had prepared before are decided, and the
//! retirement is committed as a row of that timeline. Every later leader reads the row, also after a restart.
//!
//! The source generations of a backfill are retired as soon as a node's map has them, and the same search shows its end.
//!
//! # Invariants
//! - A retirement ends only if no deploy that relies on it can be stored: each requester has failed, or the directory
//!   has executed [`Command::AdvanceSearchEpoch`].
//! - A row can outlast its retirement in an idle vat. It has ended if the directory has reached its end epoch without
//!   storing a later deploy.
//! - Once a later deploy is stored, a class stays retired until a deploy has it again. Any node may still run old code.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroU32,
    time::Duration,
};

use vatline_bundle::{MessageFilter, list_current_count_columns};
use vatline_model::{
    ClassId, DeployNumber, Key, KeyRange, KeySpace, LogEntryNumber, Message, ReadTicket, Row, Scan, TimelineId,
    TimelineSet, Timelines, Timestamp, Urgency, decode_counter, encode_counter,
};

use crate::{
    context::Context,
    exchanges::{CALL_TIMEOUT, Exchanges},
    message::{Command, ExchangeId, Reply},
};

/// After this time without a deploy, the deploying node counts as failed.
const RETIREMENT_TIMEOUT: Duration = Duration::from_secs(60);
/// Bounds how long the reads of searches delay those of calls.
const MAX_LOADING_TIMELINE_COUNT: usize = 256;

/// What a timeline must finish before its class counts can be trusted.
struct Search {
    /// The entry that writes the row, until it is committed.
    pending_entry: Option<LogEntryNumber>,
    /// The prepared attempts that may precede the retirement.
    earlier_attempts: Vec<Key>,
    /// How many of the retired classes had objects when the row was last written.
    stored_class_count: usize,
}

#[derive(Clone, Copy)]
struct RetiredClass {
    /// The last deploy that has the class.
    last_deploy: DeployNumber,
    /// The first search epoch in which no deploy that relies on the retirement can be stored. It is `None` for the sources
    /// of a backfill, and in the rows of releases up to 0.3.0.
    end_epoch: Option<NonZeroU32>,
}

impl RetiredClass {
    fn decode(cell: &[u8]) -> Self {
        let bits = decode_counter(Some(cell));
        Self { last_deploy: DeployNumber(bits as u32), end_epoch: NonZeroU32::new((bits >> 32) as u32) }
    }

    fn to_counter(self) -> i64 {
        i64::from(self.end_epoch.map_or(0, NonZeroU32::get)) << 32 | i64::from(self.last_deploy.0)
    }

    /// Returns true until the map has a deploy after `last_deploy`.
    fn is_provisional(self, context: &Context) -> bool {
        self.last_deploy >= context.map.deploy_number()
    }

    /// The map must have every deploy that was stored before `search_epoch`.
    fn has_ended(self, context: &Context, search_epoch: i64) -> bool {
        self.is_provisional(context) && self.end_epoch.is_some_and(|epoch| i64::from(epoch.get()) <= search_epoch)
    }
}

#[derive(Default)]
pub struct Retirement {
    classes: BTreeMap<Vec<u8>, RetiredClass>,
    /// The directory's search epoch is at least this.
    known_epoch: i64,
    /// The call of [`Command::GetSearchEpoch`].
    epoch_query: Option<ExchangeId>,
    /// Whether a provisional retirement has been read from a row since the start of that call.
    has_unverified_row: bool,
    /// The highest deploy that `classes` has had.
    max_deploy: DeployNumber,
    /// Each class name, with the operations that have asked this node to retire it. `None` stands for those that asked
    /// an earlier leader.
    requesters: BTreeMap<Vec<u8>, BTreeSet<Option<ExchangeId>>>,
    /// When to end the retirements that no deploy has followed.
    expiry_time: Duration,
    /// The call of [`Command::AdvanceSearchEpoch`].
    epoch_call: Option<ExchangeId>,
    /// Whether a retirement has been requested since the start of that call.
    is_call_outdated: bool,
    /// The deploy whose classes have been removed from the retirements of earlier ones.
    compared_deploy: DeployNumber,
    /// The led timelines that have the row.
    timelines: BTreeMap<TimelineId, Option<Search>>,
    /// The timelines for whose search other threads load rows.
    loading_timelines: TimelineSet,
}

impl Retirement {
    pub fn retire_classes(&mut self, context: &Context, requester: ExchangeId, search_epoch: i64, classes: &[String]) {
        // An accepted rollback of the directory can lower the epoch.
        self.known_epoch = self.known_epoch.min(search_epoch);
        let end_epoch = u32::try_from(search_epoch + 1).ok().and_then(NonZeroU32::new);
        let retired = RetiredClass { last_deploy: context.map.deploy_number(), end_epoch };
        for class in classes {
            self.add_class(context, class.as_bytes(), retired, Some(requester));
        }
    }

    /// Reinstates those of `classes` that the current deploy has, unless another operation retires them too.
    pub fn reinstate_classes(
        &mut self,
        context: &mut Context,
        timelines: &mut impl Timelines,
        requester: ExchangeId,
        classes: &[String],
    ) {
        for class in classes.iter().map(String::as_bytes) {
            let Some(requesters) = self.requesters.get_mut(class) else { continue };
            requesters.remove(&Some(requester));
            if requesters.is_empty() && self.classes.get(class).is_some_and(|retired| retired.is_provisional(context)) {
                self.classes.remove(class);
            }
        }
        if self.requesters.values().flatten().all(Option::is_none) {
            self.expiry_time = context.now;
            context.wake_now();
        }
        self.retire_sources(context);
        self.rewrite_rows(timelines);
    }

    pub fn contains(&self, class_name: &[u8]) -> bool {
        self.classes.contains_key(class_name)
    }

    pub fn contains_message(&self, Message { target, method, deploy, .. }: &Message) -> bool {
        if *deploy > self.max_deploy {
            return false;
        }
        let prefix = format_method_prefix(target.class, method);
        let parse_deploys = |name: &Vec<u8>| {
            let (first, last) = str::from_utf8(name).ok()?.strip_prefix(&prefix)?.split_once('-')?;
            Some(first.parse::<u32>().ok()?..=last.parse().ok()?)
        };
        self.classes.keys().filter_map(parse_deploys).any(|deploys| deploys.contains(&deploy.0))
    }

    /// Starts the search of the led `timeline`. Returns true once it can create no further object of a retired class,
    /// and the decisions and deletions that led there are committed.
    pub fn poll_search(&mut self, timelines: &mut impl Timelines, timeline: TimelineId) -> bool {
        if !self.poll_search_rows(timelines, timeline) {
            return false;
        }
        let row = self.encode_row();
        let is_stored = timelines.read_row(timeline, &get_key()) == row;
        let counts = timelines.read_row(timeline, &Key::new(KeySpace::ClassCount));
        let stored_class_count =
            self.classes.keys().filter(|class| decode_counter(counts.get_column(class)) > 0).count();
        let entry = self.timelines.entry(timeline).or_default();
        let Some(search) = entry.as_mut().filter(|_| is_stored) else {
            let earlier_attempts =
                timelines.scan_rows(timeline, &get_prepared_scan()).into_iter().map(|(key, _)| key).collect();
            let pending_entry = Some(write_row(timelines, timeline, row));
            *entry = Some(Search { pending_entry, earlier_attempts, stored_class_count });
            return false;
        };
        let had_attempts = !search.earlier_attempts.is_empty();
        search.earlier_attempts.retain(|key| !timelines.read_row(timeline, key).is_empty());
        if !search.earlier_attempts.is_empty() {
            return false;
        }
        // The rows include uncommitted writes, which a later leader can lack.
        if had_attempts || stored_class_count != search.stored_class_count {
            search.stored_class_count = stored_class_count;
            search.pending_entry = Some(write_row(timelines, timeline, row));
        }
        search.pending_entry.is_none()
    }

    /// Returns false if the search would wait for the disk. Its rows are loaded once, so that it ends even if no cache keeps them.
    fn poll_search_rows(&mut self, timelines: &mut impl Timelines, timeline: TimelineId) -> bool {
        if self.loading_timelines.remove(timeline) || !timelines.is_store_cold() {
            return true;
        }
        let mut misses = Vec::from_iter(timelines.try_read_row(timeline, &get_key()).err());
        if self.timelines.get(&timeline).is_none_or(Option::is_none) {
            misses.extend(timelines.try_scan_page(timeline, &get_prepared_scan(), usize::MAX).err());
        }
        let is_cached = misses.is_empty();
        if !is_cached && self.loading_timelines.len() < MAX_LOADING_TIMELINE_COUNT {
            self.loading_timelines.insert(timeline);
            let reads = misses.into_iter().map(|read| *read).collect();
            timelines.start_store_read(timeline, reads, usize::MAX, ReadTicket::default());
        }
        is_cached
    }

    #[inline]
    pub fn handle_commit(&mut self, timeline: TimelineId, entry: LogEntryNumber) {
        if let Some(Some(search)) = self.timelines.get_mut(&timeline) {
            search.pending_entry.take_if(|pending| *pending <= entry);
        }
    }

    /// Takes over the retirement that `timeline` stores, for a whole [`RETIREMENT_TIMEOUT`] or until it is known to have ended.
    pub fn handle_leadership_gain(
        &mut self,
        context: &mut Context,
        timelines: &mut impl Timelines,
        timeline: TimelineId,
    ) {
        for (class, cell) in timelines.read_row(timeline, &get_key()).columns() {
            let retired = RetiredClass::decode(cell);
            if !retired.has_ended(context, self.known_epoch) {
                if !self.contains(class) {
                    self.has_unverified_row |= retired.is_provisional(context);
                    context.wake_now();
                }
                self.add_class(context, class, retired, None);
            }
            self.timelines.insert(timeline, None);
        }
    }

    pub fn handle_leadership_loss(&mut self, timeline: TimelineId) {
        self.timelines.remove(&timeline);
        self.loading_timelines.remove(timeline);
    }

    /// Ends the retirements of classes that a deploy has again, and those that no deploy has followed in time.
    pub fn tick(&mut self, context: &Context, exchanges: &mut Exchanges, timelines: &mut impl Timelines) {
        let (deploy_number, class_count) = (context.map.deploy_number(), self.classes.len());
        let is_expired =
            context.now >= self.expiry_time && self.classes.values().any(|retired| retired.is_provisional(context));
        self.verify_rows(context, exchanges);
        let has_advanced = exchanges.poll_call(context, &mut self.epoch_call).is_some_and(|reply| reply.is_ok());
        if has_advanced && !self.is_call_outdated {
            self.classes.retain(|_, retired| !retired.is_provisional(context));
            self.requesters.clear();
        } else if is_expired && self.epoch_call.is_none() {
            self.is_call_outdated = false;
            self.epoch_call = Some(exchanges.start_call(context, Command::AdvanceSearchEpoch, CALL_TIMEOUT));
        }
        let is_uncompared = std::mem::replace(&mut self.compared_deploy, deploy_number) != deploy_number;
        if let Some(deploy) = context.map.deploy()
            && is_uncompared
            && self.classes.values().any(|retired| !retired.is_provisional(context))
        {
            let columns = match context.map.migration() {
                Some(migration) => migration.target_columns.values().cloned().collect(),
                None => list_current_count_columns(&deploy.application),
            };
            self.classes.retain(|class, retired| {
                retired.is_provisional(context) || columns.iter().all(|column| column.as_bytes() != class)
            });
            self.requesters
                .retain(|class, _| self.classes.get(class).is_some_and(|retired| retired.is_provisional(context)));
        }
        let has_ended_retirement = self.classes.len() < class_count;
        if is_uncompared || has_ended_retirement {
            self.retire_sources(context);
        }
        if has_ended_retirement {
            self.rewrite_rows(timelines);
        }
    }

    /// Ends the retirements that only rows have requested, and whose end epoch the directory has reached.
    fn verify_rows(&mut self, context: &Context, exchanges: &mut Exchanges) {
        if let Some(Ok(Reply::SearchEpoch(epoch))) = exchanges.poll_call(context, &mut self.epoch_query) {
            self.known_epoch = epoch;
            self.classes.retain(|class, retired| {
                !retired.has_ended(context, epoch)
                    || self.requesters.get(class).into_iter().flatten().any(Option::is_some)
            });
        }
        if self.epoch_query.is_none() && std::mem::take(&mut self.has_unverified_row) {
            let command = Command::GetSearchEpoch { nonce: None };
            self.epoch_query = Some(exchanges.start_call(context, command, CALL_TIMEOUT));
        }
    }

    fn retire_sources(&mut self, context: &Context) {
        for source in context.map.migration().iter().flat_map(|migration| &migration.sources) {
            let last_deploy = DeployNumber(context.map.deploy_number().0 - 1);
            self.add_class(
                context,
                source.count_column.as_bytes(),
                RetiredClass { last_deploy, end_epoch: None },
                None,
            );
        }
    }

    fn add_class(
        &mut self,
        context: &Context,
        class_name: &[u8],
        retired: RetiredClass,
        requester: Option<ExchangeId>,
    ) {
        if retired.is_provisional(context) {
            self.requesters.entry(class_name.to_vec()).or_default().insert(requester);
            self.expiry_time = context.now + RETIREMENT_TIMEOUT;
            self.is_call_outdated = true;
        } else if !self.contains(class_name) {
            self.compared_deploy = DeployNumber(0);
        }
        let merged = self.classes.entry(class_name.to_vec()).or_insert(retired);
        merged.last_deploy = merged.last_deploy.max(retired.last_deploy);
        merged.end_epoch = merged.end_epoch.zip(retired.end_epoch).map(|(first, second)| first.max(second));
        self.max_deploy = retired.last_deploy.max(self.max_deploy);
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
        let cells: Vec<_> =
            self.classes.iter().map(|(name, retired)| (name, encode_counter(retired.to_counter()))).collect();
        Row::default().with_changes(cells.iter().map(|(name, cell)| (&name[..], Some(&cell[..]))))
    }
}

pub fn format_message_name(MessageFilter { class, method, deploys }: &MessageFilter) -> String {
    format!("{}{}-{}", format_method_prefix(*class, method), deploys.start(), deploys.end())
}

fn format_method_prefix(class: ClassId, method: &str) -> String {
    format!("{}.{method}@", class.0)
}

fn get_prepared_scan() -> Scan {
    Scan::forward(KeyRange::from_space(KeySpace::Prepared), u32::MAX)
}

fn get_key() -> Key {
    Key::new(KeySpace::RetiredClasses)
}

fn write_row(timelines: &mut impl Timelines, timeline: TimelineId, row: Row) -> LogEntryNumber {
    timelines.write_row(timeline, get_key(), row);
    timelines.request_commit(timeline, Timestamp::default(), Urgency::Immediate)
}
