//! Converts a stored turn to what readers get: names instead of rows and cells, and values in tagged JSON.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    ops::RangeInclusive,
    sync::OnceLock,
};

use bytes::Bytes;
use chrono::{DateTime, SecondsFormat};
use serde_json::{Value as Json, value::RawValue};
use vatline_bundle::{Bundle, compute_class_id};
use vatline_model::{
    Caller, ClassId, ENCODED_UNDEFINED, InvocationKind, ObjectId, RecordedCall, Reference, TimelineId, TurnEffect,
    admin::record::{Change, ChangeAction, JsonText, RecordedTurn, TextPosition, TurnKind, TurnPart},
    decode_counter,
};
use vatline_replication::{HistoryRun, compute_turn_digest};
use vatline_script::layout::{CollectionId, Descriptor, decode_entry_key, get_counter_field, is_tombstone_column};
use vatline_value::{Value, describe_failure, format_recorded_id, redact_tokens, split_annotation};

use crate::{
    LineCache,
    run::{IndexedTurn, TurnRun},
};

/// The JSON of a turn or of a change, without its names and values.
const FIXED_JSON_BYTES: usize = 160;

/// The names of the classes that are or were deployed. The bundle is decoded at the first use.
#[derive(Default)]
pub struct ClassNames {
    bundle: Bytes,
    names: OnceLock<HashMap<ClassId, String>>,
}

impl ClassNames {
    pub fn new(bundle: Bytes) -> Self {
        Self { bundle, names: OnceLock::new() }
    }

    /// An object that the turn has destroyed can have the class 0.
    pub(crate) fn has_all_classes(&self, turn: &IndexedTurn) -> bool {
        let is_known = |class| class == [0; 4] || self.get_name(ClassId(u32::from_le_bytes(class))).is_some();
        !turn
            .view
            .decode_details()
            .1
            .any(|effect| matches!(effect, TurnEffect::Object { class, .. } if !is_known(class)))
    }

    pub fn list_names(&self) -> Vec<&String> {
        self.get_names().values().collect()
    }

    fn get_name(&self, class: ClassId) -> Option<&String> {
        self.get_names().get(&class)
    }

    fn get_names(&self) -> &HashMap<ClassId, String> {
        let decode_names = || {
            let Ok(Bundle { classes, schema, .. }) = Bundle::decode(&self.bundle) else { return HashMap::new() };
            let names = classes.into_iter().map(|class| class.name);
            let names = names.chain(schema.removed_classes);
            names.map(|name| (compute_class_id(&name), name)).collect()
        };
        self.names.get_or_init(decode_names)
    }
}

impl FromIterator<(ClassId, String)> for ClassNames {
    fn from_iter<Names: IntoIterator<Item = (ClassId, String)>>(names: Names) -> Self {
        Self { bundle: Bytes::new(), names: HashMap::from_iter(names).into() }
    }
}

/// Describes the turns of `history` that have one of `indexes`.
pub fn describe_history(
    timeline: TimelineId,
    history: &HistoryRun,
    indexes: RangeInclusive<u64>,
    class_names: &ClassNames,
) -> impl Iterator<Item = RecordedTurn> {
    TurnRun::split_history(timeline, history).flat_map(move |run| {
        let turns = run.iter_turns().filter(|turn| indexes.contains(&turn.index));
        let described = turns.map(|turn| describe_turn(&turn, class_names).build_turn(usize::MAX));
        described.map(|turn| turn.expect("max_bytes is unbounded").0).collect::<Vec<_>>()
    })
}

/// Returns [`RecordedTurn::transaction`].
pub(crate) fn format_transaction(turn: &IndexedTurn) -> String {
    let timestamp = turn.view.timestamp.0;
    match turn.view.decode_details().0.tag {
        Some(tag) => format!("{timestamp:x}-{}", hex::encode(tag)),
        None => format!("{timestamp:x}-{}-{}", turn.timeline, turn.index),
    }
}

pub(crate) fn describe_turn<'a>(turn: &IndexedTurn<'a>, class_names: &'a ClassNames) -> TurnBuilder<'a> {
    let IndexedTurn { timeline, index, entry_digest, view, .. } = *turn;
    let time = DateTime::from_timestamp_nanos(view.get_time().0 as i64);
    let description = RecordedTurn {
        timeline,
        index,
        digest: compute_turn_digest(entry_digest, index),
        transaction: format_transaction(turn),
        clock: view.timestamp,
        timestamp: view.get_time(),
        time: time.to_rfc3339_opts(SecondsFormat::Nanos, true),
        root: view.root,
        object: view.object.to_string(),
        method: describe_name(view.method),
        error: view.get_error(),
        is_truncated: view.get_details().is_empty(),
        ..RecordedTurn::default()
    };
    let mut builder = TurnBuilder {
        turn: description,
        arguments: None,
        result: None,
        class_names,
        owner: (view.object, ClassId::default()),
        counter_uses: list_counter_uses(view.decode_details().1),
        moves: list_moves(view.decode_details().1),
        destroyed_objects: HashSet::new(),
        changes: Vec::new(),
        classes: None,
    };
    let (origin, effects) = view.decode_details();
    origin.call.into_iter().for_each(|call| builder.add_call(call));
    effects.for_each(|effect| builder.add_effect(effect));
    builder
}

/// What the other effects of a turn tell about a field's counter cell, which is absent while it is 0.
#[derive(Clone, Copy, Default)]
struct CounterUse {
    is_changed: bool,
    /// The field has become a `Counter`.
    is_new: bool,
    /// The cell is a collection's size, or has lost its `Counter`. It then changes only with an entry or the field.
    is_hidden: bool,
}

fn list_counter_uses<'a>(effects: impl Iterator<Item = TurnEffect<'a>>) -> HashMap<(ObjectId, &'a [u8]), CounterUse> {
    let (mut uses, mut owner) = (HashMap::<_, CounterUse>::new(), ObjectId([0; 12]));
    for effect in effects {
        match effect {
            TurnEffect::Object { object, .. } => owner = object,
            TurnEffect::Cell { column, .. } | TurnEffect::Addition { column, .. }
                if let Some(field) = get_counter_field(column) =>
            {
                uses.entry((owner, field)).or_default().is_changed = true;
            }
            TurnEffect::Cell { column, value, previous } if is_counter(value) => {
                uses.entry((owner, column)).or_default().is_new = !is_counter(previous);
            }
            TurnEffect::Cell { column: field, .. } | TurnEffect::Entry { field, .. } => {
                uses.entry((owner, field)).or_default().is_hidden = true;
            }
            _ => {}
        }
    }
    uses
}

/// The fields of one object that have taken the collection of another field.
#[derive(Default)]
struct Moves<'a> {
    /// Each with the field that had its collection before the turn.
    fields: Vec<(&'a [u8], &'a [u8])>,
    is_described: bool,
}

fn list_moves<'a>(effects: impl Iterator<Item = TurnEffect<'a>>) -> HashMap<ObjectId, Moves<'a>> {
    let (mut sources, mut destinations, mut owner) = (HashMap::new(), Vec::new(), ObjectId([0; 12]));
    for effect in effects {
        match effect {
            TurnEffect::Object { object, .. } => owner = object,
            TurnEffect::Cell { column, value, previous } if get_counter_field(column).is_none() => {
                sources.extend(get_collection_id(previous).map(|id| ((owner, id), column)));
                destinations.extend(get_collection_id(value).map(|id| ((owner, id), column)));
            }
            _ => {}
        }
    }
    let mut moves = HashMap::<_, Moves>::new();
    for (collection @ (owner, _), field) in destinations {
        if let Some(source) = sources.get(&collection) {
            moves.entry(owner).or_default().fields.push((field, source));
        }
    }
    moves
}

fn get_collection_id(cell: &[u8]) -> Option<CollectionId> {
    Descriptor::decode(cell)?.get_collection_id()
}

fn is_counter(cell: &[u8]) -> bool {
    matches!(Descriptor::decode(cell), Some(Descriptor::Counter { .. }))
}

fn describe_name(name: &[u8]) -> String {
    redact_tokens(&String::from_utf8_lossy(name))
}

#[derive(Clone, Copy, Default)]
enum StoredValue<'a> {
    #[default]
    Absent,
    Cell(&'a [u8]),
    EntryKey(&'a [u8]),
    Count(i64),
}

impl StoredValue<'_> {
    fn to_json(self) -> Option<JsonText> {
        match self {
            Self::Absent => None,
            Self::Cell(cell) => convert_value(cell),
            Self::EntryKey(key) => {
                convert_json(&decode_entry_key(key).unwrap_or_else(|| Value::Bytes(key.to_vec())).to_json())
            }
            Self::Count(count) => convert_json(&count),
        }
    }
}

/// A [`Change`] before its conversion to JSON, which can be many times larger.
struct StoredChange<'a> {
    owner: (ObjectId, ClassId),
    action: ChangeAction,
    /// `field` and `source_field`.
    fields: [Option<&'a [u8]>; 2],
    /// `key`, `value` and `previous`.
    values: [StoredValue<'a>; 3],
    delta: Option<i64>,
}

pub(crate) struct TurnBuilder<'a> {
    /// It has no changes, and neither `arguments` nor `result` is converted.
    turn: RecordedTurn,
    arguments: Option<&'a [u8]>,
    result: Option<&'a [u8]>,
    class_names: &'a ClassNames,
    /// The object that the next changes belong to.
    owner: (ObjectId, ClassId),
    counter_uses: HashMap<(ObjectId, &'a [u8]), CounterUse>,
    moves: HashMap<ObjectId, Moves<'a>>,
    destroyed_objects: HashSet<ObjectId>,
    changes: Vec<StoredChange<'a>>,
    /// The filter of `changes`.
    classes: Option<&'a BTreeSet<String>>,
}

impl<'a> TurnBuilder<'a> {
    pub fn retain_classes(&mut self, classes: &'a BTreeSet<String>) {
        self.classes = Some(classes);
        self.changes
            .retain(|change| self.class_names.get_name(change.owner.1).is_some_and(|name| classes.contains(name)));
    }

    /// Also returns the approximate size of the JSON. Returns `None` if that exceeds `max_bytes`.
    pub fn build_turn(&self, max_bytes: usize) -> Option<(RecordedTurn, usize)> {
        let header = self.build_header();
        let RecordedTurn { method, arguments, result, failure, .. } = &header;
        let mut byte_count = FIXED_JSON_BYTES + estimate_json_bytes([Some(method)], [arguments, result, failure]);
        let mut changes = Vec::new();
        for change in self.changes.iter().map(|change| self.describe_change(change)) {
            let Change { class, field, source_field, key, value, previous, .. } = &change;
            byte_count += estimate_json_bytes([class, field, source_field].map(Option::as_ref), [key, value, previous]);
            if byte_count > max_bytes {
                break;
            }
            changes.push(change);
        }
        (byte_count <= max_bytes).then_some((RecordedTurn { changes, ..header }, byte_count))
    }

    /// Returns at most `max_bytes` of text from `start` on. It converts no line before `start`.
    pub fn build_part(&self, start: TextPosition, max_bytes: usize, cache: &LineCache) -> TurnPart {
        let mut cached_line = cache.take_line(&self.get_line_key(start.line_index));
        let mut text = String::new();
        for line_index in start.line_index..=self.changes.len() {
            let line = cached_line.take().unwrap_or_else(|| self.build_line(line_index));
            let offset = if line_index == start.line_index { line.floor_char_boundary(start.byte_offset) } else { 0 };
            let byte_offset = line.floor_char_boundary(offset + max_bytes - text.len());
            text.push_str(&line[offset..byte_offset]);
            if byte_offset < line.len() {
                cache.store_line(self.get_line_key(line_index), line);
                return TurnPart { text, next: Some(TextPosition { line_index, byte_offset }) };
            }
        }
        TurnPart { text, next: None }
    }

    pub(crate) fn get_line_key(&self, line_index: usize) -> (String, usize) {
        (format!("{}{:?}", self.turn.digest, self.classes), line_index)
    }

    fn build_line(&self, line_index: usize) -> String {
        let line = match line_index.checked_sub(1) {
            None => serde_json::to_string(&self.build_header()),
            Some(index) => serde_json::to_string(&self.describe_change(&self.changes[index])),
        };
        line.expect("a turn is serializable") + "\n"
    }

    /// Returns the turn without its changes.
    fn build_header(&self) -> RecordedTurn {
        let (turn, arguments) = (self.turn.clone(), self.arguments.map(convert_value));
        RecordedTurn {
            is_truncated: turn.is_truncated || matches!(arguments, Some(None)),
            arguments: arguments.flatten(),
            result: self.result.map_or(turn.result, convert_value),
            ..turn
        }
    }

    fn describe_change(&self, &StoredChange { owner, action, fields, values, delta }: &StoredChange) -> Change {
        let (timeline, object) = (self.turn.timeline, owner.0.to_string());
        let class = self.class_names.get_name(owner.1).cloned();
        let [field, source_field] = fields.map(|field| field.map(describe_name));
        let [key, value, previous] = values.map(StoredValue::to_json);
        Change { timeline, object, class, action, field, source_field, key, value, previous, delta }
    }

    fn add_call(&mut self, RecordedCall { kind, caller, participants, arguments, facet, .. }: RecordedCall<'a>) {
        let target = Reference { timeline: self.turn.root, object: self.owner.0, class: self.owner.1, facet };
        self.turn.facet = target.get_facet().map(|facet| facet.number.to_string());
        self.turn.kind = Some(match (kind, caller) {
            (_, Caller::Outbox(_)) => TurnKind::Message,
            (InvocationKind::CreateRoot, _) => TurnKind::CreateRoot,
            (InvocationKind::Upgrade, _) => TurnKind::Upgrade,
            (InvocationKind::ReplaceReference { .. }, _) => TurnKind::ReplaceReference,
            _ => TurnKind::Call,
        });
        match caller {
            _ if kind == InvocationKind::Upgrade => {}
            Caller::Numbered { session, number } => self.turn.id = Some(format_recorded_id(session, number)),
            Caller::Keyed(key) => self.turn.id = Some(redact_tokens(key)),
            Caller::Outbox(source) => self.turn.source = Some(source),
        }
        self.turn.participants = participants.into_vec();
        self.arguments = Some(arguments);
        // Nobody receives the return value of a handler.
        if self.turn.error.is_none() && self.turn.source.is_none() {
            self.turn.result = convert_json(&Json::Null);
        }
    }

    fn add_effect(&mut self, effect: TurnEffect<'a>) {
        match effect {
            TurnEffect::Result(ENCODED_UNDEFINED) => {}
            TurnEffect::Result(result) => self.result = Some(result),
            TurnEffect::Failure(failure) => self.turn.failure = convert_json(&describe_failure(&failure)),
            TurnEffect::Object { object, class } => {
                self.owner = (object, ClassId(u32::from_le_bytes(class)));
                self.add_moves();
            }
            // These rows are written and left to the purge. No committed state has them.
            TurnEffect::Entry { field: [], .. } => {}
            TurnEffect::Entry { .. } | TurnEffect::FacetCreated | TurnEffect::FacetRevoked
                if self.owner.1 == ClassId(0) || self.destroyed_objects.contains(&self.owner.0) => {}
            TurnEffect::Created => self.add_change(ChangeAction::Create, None, Default::default()),
            TurnEffect::Destroyed => {
                self.destroyed_objects.insert(self.owner.0);
                self.add_change(ChangeAction::Destroy, None, Default::default());
            }
            TurnEffect::ReferenceReplaced { revokes_facets } => {
                self.add_change(ChangeAction::ReplaceReference, None, Default::default());
                if revokes_facets {
                    self.add_change(ChangeAction::RevokeAllFacets, None, Default::default());
                }
            }
            TurnEffect::FacetCreated => self.add_change(ChangeAction::CreateFacet, None, Default::default()),
            TurnEffect::FacetRevoked => self.add_change(ChangeAction::RevokeFacet, None, Default::default()),
            TurnEffect::NextEntry { .. } => unreachable!("decode_details yields it as an Entry"),
            TurnEffect::Truncated => self.turn.is_truncated = true,
            TurnEffect::Addition { column, previous, delta } => {
                self.add_count(column, previous.wrapping_add(delta), previous, Some(delta));
            }
            TurnEffect::Cell { column, .. } if is_tombstone_column(column) => {}
            TurnEffect::Cell { column, value, previous } if get_counter_field(column).is_some() => {
                self.add_count(column, decode_counter(Some(value)), decode_counter(Some(previous)), None);
            }
            TurnEffect::Cell { column, .. } if self.is_move_destination(column) => {}
            TurnEffect::Cell { column, value, previous } => {
                let action = match Descriptor::decode(value) {
                    Some(Descriptor::Counter { .. })
                        if Descriptor::decode(previous).is_none() && !self.get_counter_use(column).is_changed =>
                    {
                        return self.add_count(column, 0, 0, None);
                    }
                    // Its value is in the counter cell.
                    Some(Descriptor::Counter { .. }) => return,
                    Some(Descriptor::Map(_)) => ChangeAction::NewMap,
                    Some(Descriptor::List(_)) => ChangeAction::NewList,
                    None => choose_write_action(value),
                };
                let values = [StoredValue::Absent, StoredValue::Cell(value), StoredValue::Cell(previous)];
                self.add_change(action, Some(column), values);
            }
            TurnEffect::Entry { field, key, value } => {
                let values = [StoredValue::EntryKey(key), StoredValue::Cell(value), StoredValue::Absent];
                self.add_change(choose_write_action(value), Some(field), values);
            }
        }
    }

    fn is_move_destination(&self, column: &[u8]) -> bool {
        self.moves.get(&self.owner.0).is_some_and(|moves| moves.fields.iter().any(|(field, _)| *field == column))
    }

    /// Precedes the other changes of the owner, which replace the sources.
    fn add_moves(&mut self) {
        let Some(moves) = self.moves.get_mut(&self.owner.0).filter(|moves| !moves.is_described) else { return };
        moves.is_described = true;
        for (field, source) in moves.fields.clone() {
            let (action, fields) = (ChangeAction::Move, [Some(field), Some(source)]);
            self.changes.push(StoredChange {
                owner: self.owner,
                action,
                fields,
                values: Default::default(),
                delta: None,
            });
        }
    }

    fn get_counter_use(&self, field: &'a [u8]) -> CounterUse {
        self.counter_uses.get(&(self.owner.0, field)).copied().unwrap_or_default()
    }

    fn add_count(&mut self, column: &'a [u8], count: i64, previous: i64, delta: Option<i64>) {
        let field = get_counter_field(column).unwrap_or(column);
        let CounterUse { is_new, is_hidden, .. } = self.get_counter_use(field);
        // Release 0.2.0 recorded the size of an empty collection when its cell went from 0 to absent.
        if !is_hidden && (is_new || count != previous) {
            let previous = if is_new { StoredValue::Absent } else { StoredValue::Count(previous) };
            let values = [StoredValue::Absent, StoredValue::Count(count), previous];
            let (action, delta) = (ChangeAction::Set, delta.filter(|_| !is_new));
            self.changes.push(StoredChange { owner: self.owner, action, fields: [Some(field), None], values, delta });
        }
    }

    fn add_change(&mut self, action: ChangeAction, field: Option<&'a [u8]>, values: [StoredValue<'a>; 3]) {
        self.changes.push(StoredChange { owner: self.owner, action, fields: [field, None], values, delta: None });
    }
}

/// Returns `None` unless `cell` is a value.
fn convert_value(cell: &[u8]) -> Option<JsonText> {
    let value = split_annotation(cell).1;
    vatline_value::validate_value(value).ok()?;
    convert_json(&vatline_value::JsonStream::new(value))
}

fn convert_json(json: &impl serde::Serialize) -> Option<JsonText> {
    RawValue::from_string(redact_tokens(&serde_json::to_string(json).ok()?)).ok()
}

fn estimate_json_bytes<const NAME_COUNT: usize>(
    names: [Option<&String>; NAME_COUNT],
    values: [&Option<JsonText>; 3],
) -> usize {
    let name_bytes = names.into_iter().flatten().flat_map(|name| name.escape_default()).count();
    FIXED_JSON_BYTES + name_bytes + values.into_iter().flatten().map(|value| value.get().len()).sum::<usize>()
}

fn choose_write_action(value: &[u8]) -> ChangeAction {
    if value.is_empty() { ChangeAction::Delete } else { ChangeAction::Set }
}
