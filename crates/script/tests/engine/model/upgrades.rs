//! The order of migrations that call each other.

use std::collections::{BTreeMap, BTreeSet};

use vatline_model::ErrorCode;

use super::{interpreter::Model, program::*};

/// A migration in progress.
#[derive(Clone, Default)]
pub struct Upgrade {
    object: usize,
    /// By field: the object whose migration has used it, and its value when that migration ended.
    observations: BTreeMap<&'static str, (usize, Option<Vec<i64>>)>,
    /// The fields of any object that it has used itself, each with its first value.
    uses: BTreeMap<FieldId, FieldUse>,
    /// The fields that the migrations which follow it have used, each with its last value and the index of its user.
    final_fields: BTreeMap<FieldId, (FieldUse, usize)>,
    followers: Vec<usize>,
}

type FieldId = (usize, &'static str);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Use {
    Access,
    Alias,
    Change,
    Addition,
    CountRead,
}

#[derive(Clone)]
struct FieldUse {
    value: Vec<i64>,
    kinds: BTreeSet<Use>,
}

impl FieldUse {
    fn conflicts_with(&self, other: &Self) -> bool {
        [(self, other), (other, self)].iter().any(|(first, second)| {
            first.kinds.contains(&Use::Change)
                || (first.kinds.contains(&Use::Addition) && second.kinds.contains(&Use::CountRead))
        })
    }
}

impl Model<'_> {
    pub fn upgrade_object(&mut self, object: usize) -> Result<(), ErrorCode> {
        if !self.upgrades.is_empty() {
            return self.run_upgrade(object);
        }
        let mut waiting_objects = vec![object];
        while let Some(&next) = waiting_objects.last() {
            let earlier = self.clone();
            let Err(code) = self.run_upgrade(next) else {
                waiting_objects.pop();
                continue;
            };
            let observer = self.early_observer.filter(|observer| !waiting_objects.contains(observer)).ok_or(code)?;
            waiting_objects.push(observer);
            *self = earlier;
        }
        Ok(())
    }

    fn run_upgrade(&mut self, object: usize) -> Result<(), ErrorCode> {
        let Some(stored_version) = self.start_upgrade(object) else { return Ok(()) };
        self.upgrades.push(Upgrade { object, ..Upgrade::default() });
        let result = self.run_body(object, 0, &self.program.migration, stored_version);
        let Upgrade { observations, uses, final_fields, followers, .. } = self.upgrades.pop().unwrap();
        result?;
        observations.into_iter().try_for_each(|(field, observation)| self.verify_field(object, field, observation))?;
        let changed =
            final_fields.iter().filter(|((owner, field), (last, _))| self.get_field(*owner, field) != last.value);
        changed.map(|(_, &(_, index))| index).min().map_or(Ok(()), |index| self.fail_for(followers[index]))?;
        let mut upgrades = std::mem::take(&mut self.upgrades);
        let result = upgrades.iter_mut().rev().try_for_each(|outer| {
            for (field, (_, value)) in &mut outer.observations {
                value.get_or_insert_with(|| self.get_field(outer.object, field));
            }
            self.compare_upgrades(object, &uses, outer)
        });
        self.upgrades = upgrades;
        result.and_then(|()| self.check_lost_write(object))
    }

    fn compare_upgrades(
        &mut self,
        inner: usize,
        uses: &BTreeMap<FieldId, FieldUse>,
        outer: &mut Upgrade,
    ) -> Result<(), ErrorCode> {
        let (mut is_follower, mut has_stale_read, mut fields) = (false, false, Vec::new());
        for (id @ &(owner, field), first) in uses {
            let (value, earlier, last) = (self.get_field(owner, field), outer.uses.get(id), outer.final_fields.get(id));
            let mut field = FieldUse { value, kinds: first.kinds.clone() };
            field.kinds.extend((field.value != first.value).then_some(Use::Change));
            if earlier.is_some_and(|earlier| earlier.kinds.contains(&Use::Alias) && field.kinds.contains(&Use::Change))
                || last.is_some_and(|(last, _)| last.value != first.value)
            {
                return self.fail_for(inner);
            }
            is_follower |=
                earlier.is_some_and(|earlier| earlier.conflicts_with(&field) || earlier.value != first.value);
            has_stale_read |= earlier.is_some_and(|earlier| {
                field.kinds.contains(&Use::Change)
                    || (field.kinds.contains(&Use::Addition) && earlier.kinds.contains(&Use::CountRead))
            });
            has_stale_read |= last.is_some_and(|(last, _)| last.conflicts_with(&field));
            field.kinds.extend(last.iter().flat_map(|(last, _)| &last.kinds));
            fields.extend((owner != outer.object).then_some((*id, (field, outer.followers.len()))));
        }
        if is_follower || has_stale_read {
            fields.retain(|((owner, _), _)| has_stale_read || *owner != inner);
            outer.followers.push(inner);
            outer.final_fields.extend(fields);
        }
        Ok(())
    }

    pub fn record_use(&mut self, id: FieldId, kind: Use) -> Result<(), ErrorCode> {
        let field = FieldUse { value: self.get_field(id.0, id.1), kinds: [kind].into() };
        let Some(upgrade) = self.upgrades.last_mut() else { return Ok(()) };
        if let Some(&(_, index)) = upgrade.final_fields.get(&id).filter(|(last, _)| last.conflicts_with(&field)) {
            let follower = upgrade.followers[index];
            return self.fail_for(follower);
        }
        upgrade.uses.entry(id).or_insert(field).kinds.insert(kind);
        Ok(())
    }

    /// Reads a field whose value is mutable.
    pub fn use_alias(&mut self, object: usize, field: &'static str) -> Result<(), ErrorCode> {
        self.use_field(object, field)?;
        self.record_use((object, field), Use::Alias)
    }

    fn verify_field(
        &mut self,
        object: usize,
        field: &str,
        observation: (usize, Option<Vec<i64>>),
    ) -> Result<(), ErrorCode> {
        let (observer, value) = observation;
        if value.is_none_or(|value| value == self.get_field(object, field)) { Ok(()) } else { self.fail_for(observer) }
    }

    fn fail_for(&mut self, observer: usize) -> Result<(), ErrorCode> {
        self.early_observer = Some(observer);
        Err(ErrorCode::InvalidValue)
    }

    pub fn use_field(&mut self, object: usize, field: &'static str) -> Result<(), ErrorCode> {
        self.record_use((object, field), Use::Access)?;
        let Some((inner, outer)) = self.upgrades.split_last_mut() else { return Ok(()) };
        let upgrade = outer.iter_mut().find(|upgrade| upgrade.object == object);
        let previous = upgrade.and_then(|upgrade| upgrade.observations.insert(field, (inner.object, None)));
        previous.map_or(Ok(()), |previous| self.verify_field(object, field, previous))
    }

    fn change_attachment(&mut self, object: usize, field: &'static str, kind: Use) -> Result<(), ErrorCode> {
        self.use_field(object, field)?;
        self.record_use((object, field), kind)?;
        let upgrade = self.upgrades.last().filter(|upgrade| upgrade.object == object);
        let observer = upgrade.and_then(|upgrade| Some(upgrade.observations.get(field)?.0));
        observer.map_or(Ok(()), |observer| self.fail_for(observer))
    }

    /// Uses the fields that `statement` uses before its first call.
    pub fn use_initial_fields(&mut self, object: usize, statement: &Statement, is_rare: bool) -> Result<(), ErrorCode> {
        use Statement::*;
        let fields: &[&str] = match statement {
            AddToCounter => return self.change_attachment(object, "counter", Use::Addition),
            SetCounter => return self.change_attachment(object, "counter", Use::Change),
            UpdateEntry | SwapEntry | DeleteEntry | ReplaceMap => {
                return self.change_attachment(object, "entries", Use::Change);
            }
            Append => return self.change_attachment(object, "log", Use::Change),
            LoseWrite if is_rare => return self.change_attachment(object, "lost", Use::Change),
            Calls(CallStyle::InSequence, _) | UpdateField => &["total"],
            Calls(..) => &["grant", "total"],
            TryCalls(_) | Revoke | GetStatus(Target::Grant) | Grant(Target::Grant, _) => &["grant"],
            Send(Call { target: Target::Grant, .. }) => &["grant"],
            GetCounter => {
                self.use_field(object, "counter")?;
                return self.record_use((object, "counter"), Use::CountRead);
            }
            Scan { .. } | GetSize => &["entries"],
            Slice => &["log"],
            PushItem => return self.use_alias(object, "items").and_then(|()| self.use_field(object, "latest")),
            ShiftItem | SumItems => return self.use_alias(object, "items"),
            ChangeLatestItem => return self.use_alias(object, "latest"),
            GetStatus(_) | Grant(..) | Send(_) | LoseWrite | Throw | Destroy => &[],
        };
        fields.iter().try_for_each(|field| self.use_field(object, field))
    }
}
