//! What a program means: plain data, synchronous calls, and a copy of everything to undo a failure.

use std::collections::{BTreeMap, VecDeque};

use vatline_model::ErrorCode;

use super::{program::*, upgrades::Upgrade};

#[derive(Clone, Default)]
struct Object {
    version: usize,
    is_destroyed: bool,
    has_lost_write: bool,
    /// An index into [`Model::facets`].
    grant: Option<usize>,
    total: i64,
    counter: i64,
    entries: BTreeMap<i64, i64>,
    /// How often `entries` has been replaced.
    map_count: i64,
    log: Vec<i64>,
    /// The count of every item that was ever created. The last is `latest`.
    item_counts: Vec<i64>,
    /// Indexes into `item_counts`.
    items: VecDeque<usize>,
    added_fields: Vec<i64>,
}

impl Object {
    fn push_item(&mut self, count: i64) {
        self.items.push_back(self.item_counts.len());
        self.item_counts.push(count);
    }
}

#[derive(Clone, Copy, Debug)]
pub struct ModelReference {
    pub object: usize,
    pub facet: Option<usize>,
}

#[derive(Clone)]
struct Facet {
    parent: ModelReference,
    method_count: usize,
    is_revoked: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct ModelCall {
    pub target: ModelReference,
    pub level: usize,
    pub method_index: usize,
    pub state: i64,
}

#[derive(Clone)]
pub struct Model<'a> {
    pub program: &'a Program,
    pub version: usize,
    objects: Vec<Object>,
    facets: Vec<Facet>,
    pub messages: VecDeque<ModelCall>,
    pub upgrades: Vec<Upgrade>,
    pub early_observer: Option<usize>,
    /// `None` in the transaction of an upgrade. Otherwise the outdated objects that the execution has met.
    pub required_upgrades: Option<Vec<usize>>,
    pub failed_upgrades: BTreeMap<usize, ErrorCode>,
}

fn mix(state: i64, values: impl IntoIterator<Item = i64>) -> i64 {
    values.into_iter().fold(state, |state, value| (state * 31 + value + 1) % MODULUS)
}

impl<'a> Model<'a> {
    pub fn new(program: &'a Program) -> Self {
        let object = Object { version: 1, counter: MAX_COUNT / 2, item_counts: vec![0], ..Object::default() };
        let objects = vec![object; OBJECT_COUNT];
        Self {
            program,
            version: 1,
            objects,
            facets: Vec::new(),
            messages: VecDeque::new(),
            upgrades: Vec::new(),
            early_observer: None,
            required_upgrades: None,
            failed_upgrades: BTreeMap::new(),
        }
    }

    /// Runs `action`, after the upgrades of the outdated objects that it meets.
    pub fn run_transaction<T>(&mut self, action: impl Fn(&mut Self) -> Result<T, ErrorCode>) -> Result<T, ErrorCode> {
        let mut failed_upgrades = BTreeMap::new();
        loop {
            let mut changed = Self { required_upgrades: Some(Vec::new()), failed_upgrades, ..self.clone() };
            let result = action(&mut changed);
            let required_upgrades = changed.required_upgrades.take().unwrap();
            failed_upgrades = std::mem::take(&mut changed.failed_upgrades);
            if required_upgrades.is_empty() {
                return result.and_then(|result| self.commit_changes(changed).map(|()| result));
            }
            for object in required_upgrades {
                failed_upgrades.extend(self.commit_upgrade(object).err().map(|code| (object, code)));
            }
        }
    }

    pub fn commit_upgrade(&mut self, object: usize) -> Result<(), ErrorCode> {
        let mut changed = self.clone();
        changed.upgrade_object(object)?;
        self.commit_changes(changed)
    }

    fn commit_changes(&mut self, changed: Self) -> Result<(), ErrorCode> {
        (0..OBJECT_COUNT).try_for_each(|index| changed.check_lost_write(index))?;
        *self = changed;
        Ok(())
    }

    pub fn run_call(&mut self, call: ModelCall) -> Result<i64, ErrorCode> {
        self.prepare_object(call.target, call.method_index + 1)?;
        self.run_body(call.target.object, call.level, &self.program.methods[call.level][call.method_index], call.state)
    }

    pub fn dump_object(&mut self, index: usize) -> Result<[Vec<i64>; 5], ErrorCode> {
        self.prepare_object(ModelReference { object: index, facet: None }, 0)?;
        let Object { total, counter, entries, log, item_counts, items, added_fields, .. } = self.objects[index].clone();
        Ok([
            vec![total, counter, entries.len() as i64, *item_counts.last().unwrap()],
            entries.into_iter().flat_map(<[i64; 2]>::from).collect(),
            log,
            items.into_iter().map(|item| item_counts[item]).collect(),
            added_fields,
        ])
    }

    /// Fails unless `target` is usable and allows the first `method_count` methods of each level.
    fn check_reference(&self, target: ModelReference, method_count: usize) -> Result<(), ErrorCode> {
        let get_facet = |reference: ModelReference| reference.facet.map(|index| &self.facets[index]);
        let iter_facets = || std::iter::successors(get_facet(target), |facet| get_facet(facet.parent));
        if self.objects[target.object].is_destroyed {
            Err(ErrorCode::ObjectDestroyed)
        } else if iter_facets().any(|facet| facet.is_revoked) {
            Err(ErrorCode::ReferenceRevoked)
        } else if iter_facets().any(|facet| facet.method_count < method_count) {
            Err(ErrorCode::MethodNotAllowed)
        } else {
            Ok(())
        }
    }

    fn prepare_object(&mut self, target: ModelReference, method_count: usize) -> Result<(), ErrorCode> {
        self.access_object(target.object)?;
        self.check_reference(target, method_count)?;
        if self.objects[target.object].version < self.version {
            self.failed_upgrades.get(&target.object).map_or(Ok(()), |&code| Err(code))?;
            self.upgrade_object(target.object)?;
        }
        self.check_reference(target, method_count)
    }

    fn access_object(&mut self, index: usize) -> Result<(), ErrorCode> {
        if self.objects[index].version == self.version || self.objects[index].is_destroyed {
            return Ok(());
        }
        match self.required_upgrades.as_mut().filter(|_| self.upgrades.is_empty()) {
            Some(objects) if objects.contains(&index) || self.failed_upgrades.contains_key(&index) => {}
            Some(objects) => objects.push(index),
            None => self.upgrade_object(index)?,
        }
        Ok(())
    }

    /// An upgrade checks the copies of its object's entries when it ends.
    pub fn check_lost_write(&self, index: usize) -> Result<(), ErrorCode> {
        let Object { has_lost_write, is_destroyed, .. } = self.objects[index];
        if has_lost_write && !is_destroyed { Err(ErrorCode::InvalidValue) } else { Ok(()) }
    }

    /// Returns the stored version, if the object is outdated.
    pub fn start_upgrade(&mut self, index: usize) -> Option<i64> {
        let object = &mut self.objects[index];
        let stored_version = std::mem::replace(&mut object.version, self.version);
        object.added_fields.resize(self.version - 1, self.version as i64);
        (stored_version < self.version).then_some(stored_version as i64)
    }

    /// The value of a counter or a collection does not show its contents.
    pub fn get_field(&self, index: usize, field: &str) -> Vec<i64> {
        let object = &self.objects[index];
        match field {
            "total" => vec![object.total],
            "entries" => vec![object.map_count],
            "grant" => Vec::from_iter(object.grant.map(|facet| facet as i64)),
            "items" => object.items.iter().map(|&item| object.item_counts[item]).collect(),
            "latest" => Vec::from_iter(object.item_counts.last().copied()),
            _ => Vec::new(),
        }
    }

    fn resolve_target(&self, holder: usize, target: Target) -> ModelReference {
        match (target, self.objects[holder].grant) {
            (Target::Object(object), _) => ModelReference { object, facet: None },
            (Target::Grant, facet) => {
                ModelReference { object: facet.map_or(holder, |index| self.facets[index].parent.object), facet }
            }
        }
    }

    pub fn run_body(&mut self, index: usize, level: usize, body: &[Statement], state: i64) -> Result<i64, ErrorCode> {
        body.iter().try_fold(state, |state, statement| self.run_statement(index, level, statement, state))
    }

    /// Runs `statement` on the object at `index`, and returns the next state.
    fn run_statement(
        &mut self,
        index: usize,
        level: usize,
        statement: &Statement,
        mut state: i64,
    ) -> Result<i64, ErrorCode> {
        let resolve_call = move |model: &Self, &Call { target, method_index }: &Call| ModelCall {
            target: model.resolve_target(index, target),
            level: level + 1,
            method_index,
            state,
        };
        self.use_initial_fields(index, statement, state % RARITY == 0)?;
        let (object, key, is_rare) = (&mut self.objects[index], state % KEY_COUNT, state % RARITY == 0);
        match statement {
            Statement::Calls(style, calls) => {
                state = object.total;
                let initial_calls = Vec::from_iter(calls.iter().map(|call| resolve_call(self, call)));
                for (call, initial_call) in calls.iter().zip(initial_calls) {
                    // Only in a sequence is a target evaluated after the preceding call.
                    if *style == CallStyle::InSequence && matches!(call.target, Target::Grant) {
                        self.use_field(index, "grant")?;
                    }
                    let call = if *style == CallStyle::InSequence { resolve_call(self, call) } else { initial_call };
                    let mut result = self.run_call(call)?;
                    if *style == CallStyle::Callbacks {
                        self.use_field(index, "total")?;
                        result = mix(result, [self.objects[index].total]);
                        self.objects[index].total = result;
                    }
                    state = mix(state, [result]);
                }
                self.use_field(index, "total")?;
                self.objects[index].total = state;
            }
            Statement::TryCalls(calls) => {
                self.use_alias(index, "items")?;
                for call in Vec::from_iter(calls.iter().map(|call| resolve_call(self, call))) {
                    let earlier = self.clone();
                    let result = self.run_call(call);
                    match result {
                        Err(ErrorCode::InvalidValue) => return result,
                        Err(_) => {
                            let (upgrades, required_upgrades) =
                                (std::mem::take(&mut self.upgrades), self.required_upgrades.take());
                            *self = Self { upgrades, required_upgrades, ..earlier };
                        }
                        Ok(_) => {}
                    }
                    state = mix(state, [result.unwrap_or_else(|code| code.to_string().as_bytes()[0].into())]);
                }
                self.use_field(index, "latest")?;
                self.objects[index].push_item(state);
            }
            &Statement::GetStatus(target) => {
                let target = self.resolve_target(index, target);
                self.access_object(target.object)?;
                let status = match self.check_reference(target, 0) {
                    Ok(()) => "active",
                    Err(ErrorCode::ObjectDestroyed) => "destroyed",
                    Err(_) => "revoked",
                };
                state = mix(state, [status.len() as i64]);
            }
            Statement::Send(call) => self.messages.push_back(resolve_call(self, call)),
            &Statement::Grant(target, method_count) => {
                let parent = self.resolve_target(index, target);
                self.access_object(parent.object)?;
                self.check_reference(parent, method_count)?;
                self.use_field(index, "grant")?;
                self.objects[index].grant = Some(self.facets.len());
                self.facets.push(Facet { parent, method_count, is_revoked: false });
            }
            Statement::Revoke => object.grant.iter().for_each(|&facet| self.facets[facet].is_revoked = true),
            Statement::UpdateField => {
                state = mix(object.total, [state]);
                object.total = state;
            }
            Statement::AddToCounter => {
                object.counter += state % 21 - 10;
                if !(0..=MAX_COUNT).contains(&object.counter) {
                    self.record_use((index, "counter"), super::upgrades::Use::CountRead)?;
                    return Err(ErrorCode::CounterOutOfBounds);
                }
            }
            Statement::GetCounter => state = mix(state, [object.counter]),
            Statement::SetCounter => object.counter = state % MAX_COUNT,
            Statement::UpdateEntry => {
                state = mix(state, [object.entries.get(&key).copied().unwrap_or(0)]);
                object.entries.insert(key, state);
            }
            Statement::SwapEntry => state = mix(state, [object.entries.insert(key, state).unwrap_or(0)]),
            Statement::DeleteEntry => drop(object.entries.remove(&key)),
            Statement::Scan { is_reverse } => {
                let mut entries = Vec::from_iter(object.entries.range(key..));
                if *is_reverse {
                    entries.reverse();
                }
                state = mix(state, entries.into_iter().take(2).flat_map(|(&key, &count)| [key, count]));
            }
            Statement::GetSize => state = mix(state, [object.entries.len() as i64]),
            Statement::ReplaceMap => (object.entries, object.map_count) = (BTreeMap::new(), object.map_count + 1),
            Statement::Append => object.log.push(state),
            Statement::Slice => state = mix(state, object.log[object.log.len().saturating_sub(2)..].to_vec()),
            Statement::PushItem => object.push_item(state),
            Statement::ShiftItem => drop(object.items.pop_front()),
            Statement::ChangeLatestItem => {
                state = mix(state, object.item_counts.pop());
                object.item_counts.push(state);
            }
            Statement::SumItems => state = mix(state, object.items.iter().map(|&item| object.item_counts[item])),
            Statement::LoseWrite => object.has_lost_write |= is_rare,
            Statement::Throw if is_rare => return Err(ErrorCode::ApplicationError),
            Statement::Throw => {}
            Statement::Destroy => object.is_destroyed |= is_rare,
        }
        Ok(state)
    }
}
