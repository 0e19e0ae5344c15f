//! Random edits of a class hierarchy, some of them wrong, with objects that are idle during them. A deploy can be
//! refused, but after an accepted one each object has the values that it would have if it had migrated at once, and
//! each timer has the effect that it would have had when it was set.

use std::collections::BTreeMap;

use proptest::{
    collection::vec,
    prelude::*,
    sample::select,
    test_runner::{Config, RngSeed, TestRunner},
};
use vatline_model::Reference;

use crate::{
    cluster::Cluster,
    stored_types::complete_types::{DERIVATION_CLASSES, DERIVED_TYPES},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Action {
    CreateObject,
    ReadObject,
    DeleteCredit,
    AddField,
    AddMigratedField,
    ConvertPrice,
    RenameWithStep,
    RenameWithoutStep,
    RaiseVersion,
    DropSteps,
    MoveSteps,
    MergeClasses,
    RemoveField,
    SetTimer,
    FireTimers,
    ExchangeParameters,
    RenameHandler,
    RenumberEnum,
    RenameEntryWithStep,
    RenameEntryWithoutStep,
    AddLateStep,
}

#[derive(Clone, Default)]
struct Class {
    /// `None` if it declares none.
    version: Option<u32>,
    /// The statements of each version.
    steps: BTreeMap<u32, String>,
}

#[derive(Clone, Default)]
struct Program {
    /// `Base` and `Item`.
    classes: [Class; 2],
    is_merged: bool,
    /// Each starts at 0.
    fields: Vec<String>,
    /// The current name of a field that keeps its value.
    serial_name: String,
    /// The suffix of a property whose type only an argument of the base class shows, or a nested cast.
    entry_suffix: usize,
    handler_suffix: usize,
    are_parameters_exchanged: bool,
    first_enum_value: usize,
    /// If present, the type of that property's object is this one of [`DERIVED_TYPES`].
    derivation_index: Option<usize>,
}

type Values = BTreeMap<String, i64>;

impl Class {
    fn add_step(&mut self, version: u32, statements: &str) {
        self.version = Some(version);
        self.steps.insert(version, statements.into());
    }

    fn has_statement(&self, text: &str) -> bool {
        self.steps.values().any(|statements| statements.contains(text))
    }

    fn format_members(&self) -> String {
        let Some(version) = self.version else { return String::new() };
        if self.steps.is_empty() {
            return format!("static version = {version};");
        }
        let functions = self.steps.iter().map(|(version, statements)| format!("{version}() {{ {statements} }},"));
        format!("static migrations = {{ {} }};", String::from_iter(functions))
    }
}

impl Program {
    fn format_source(&self) -> String {
        let Self { serial_name, fields, entry_suffix, handler_suffix, first_enum_value, .. } = self;
        let (parameters, arguments) = match self.are_parameters_exchanged {
            false => ("price: number, fee: number", "7, 2"),
            true => ("fee: number, price: number", "2, 7"),
        };
        let declarations = String::from_iter(fields.iter().map(|name| format!("{name} = 0; ")));
        let values = String::from_iter(fields.iter().map(|name| format!("{name}: this.{name}, ")));
        let common = format!(
            "price = 1; credit?: number = 1; {serial_name} = 0; {declarations}
             paid = 0; log = {{ entries: [] as Entry[] }};
             setSerial(serial: number) {{ this.{serial_name} = serial; this.log.entries.push({{ copy{entry_suffix}: serial }}); }}
             deleteCredit() {{ delete this.credit; }}
             setTimer() {{ send(getRef(this), {{ delayMs: 1 }}).pay{handler_suffix}({arguments}, Kind.Sale); }}
             pay{handler_suffix}({parameters}, kind: Kind) {{ if (kind === Kind.Sale) this.paid += price - fee; }}
             read() {{
               const copy = this.log.entries[0].copy{entry_suffix};
               return {{ {values} price: this.price, credit: this.credit ?? 0, serial: this.{serial_name}, copy, paid: this.paid }};
             }}"
        );
        let [base, item] = self.classes.each_ref().map(Class::format_members);
        let members = String::from_iter((0..*first_enum_value).map(|index| format!("Other{index}, ")));
        let (derivation, entry) = match self.derivation_index.map(|index| DERIVED_TYPES[index]) {
            Some((declarations, entry)) => (format!("{DERIVATION_CLASSES} {declarations}"), entry.into()),
            None => (String::new(), format!("{{ copy{entry_suffix}?: number }}")),
        };
        let derivation = derivation.replace("cents", &format!("copy{entry_suffix}"));
        let classes = match self.is_merged {
            true => format!("type Entry = {entry}; class Item extends Persistent {{ {common} {item} }}"),
            false => format!(
                "class Base<Entry> extends Persistent {{ {common} {base} }}\nclass Item extends Base<{entry}> {{ {item} }}"
            ),
        };
        format!("enum Kind {{ {members} Sale }} {derivation} {classes}")
    }
}

struct History {
    cluster: Cluster,
    program: Program,
    objects: Vec<(Reference, Values)>,
    sources: Vec<String>,
}

impl History {
    fn check_object(&mut self, index: usize) {
        let (object, mut expected) = self.objects[index].clone();
        expected.retain(|name, _| !name.starts_with("field") || self.program.fields.contains(name));
        let actual = self.cluster.harness.call_on(object, "read", &[]).map(|value| value.to_json());
        assert_eq!(actual, Ok(serde_json::json!(expected)), "deploys:\n{}", self.sources.join("\n\n"));
    }

    /// Returns whether the action took place.
    fn apply_action(&mut self, action: Action, choice: usize) -> bool {
        match (action, choice.checked_rem(self.objects.len())) {
            (Action::CreateObject, _) | (_, None) => {
                let (object, serial) = (self.cluster.create_item(), self.objects.len() as i64 + 1);
                self.cluster
                    .harness
                    .call_on(object, "setSerial", &[vatline_value::Value::Number(serial as f64)])
                    .unwrap();
                let fields = self.program.fields.iter().map(|name| (name.as_str(), 0));
                let values =
                    fields.chain([("price", 1), ("credit", 1), ("serial", serial), ("copy", serial), ("paid", 0)]);
                self.objects.push((object, values.map(|(name, value)| (name.into(), value)).collect()));
            }
            (Action::ReadObject, Some(index)) => self.check_object(index),
            (Action::DeleteCredit, Some(index)) => {
                self.cluster.harness.call_on(self.objects[index].0, "deleteCredit", &[]).unwrap();
                self.objects[index].1.insert("credit".into(), 0);
            }
            (Action::SetTimer, Some(index)) => {
                self.cluster.harness.call_on(self.objects[index].0, "setTimer", &[]).unwrap();
            }
            (Action::FireTimers, _) => {
                for (message, _) in std::mem::take(&mut self.cluster.harness.store.messages) {
                    let target = self.objects.iter_mut().find(|(object, _)| object.object == message.target.object);
                    *target.unwrap().1.get_mut("paid").unwrap() += 5;
                    self.cluster.deliver_message(message).unwrap();
                }
            }
            _ => return self.edit_program(action, if self.program.is_merged { 1 } else { choice % 2 }),
        }
        true
    }

    fn edit_program(&mut self, action: Action, class_index: usize) -> bool {
        let mut program = self.program.clone();
        let get_next_version = |program: &Program, index: usize| program.classes[index].version.unwrap_or(1) + 1;
        let (version, field) = (get_next_version(&program, class_index), format!("field{}", self.sources.len()));
        let (previous, mut new_field, mut factor) = (program.clone(), None, 1);
        match action {
            Action::AddField => new_field = Some((field, 0)),
            Action::AddMigratedField => {
                program.classes[class_index].add_step(version, &format!("this.{field} += 1;"));
                new_field = Some((field, 1));
            }
            Action::ConvertPrice => {
                factor = 2 + class_index as i64;
                program.classes[class_index].add_step(version, &format!("this.price *= {factor};"));
            }
            Action::RenameWithStep | Action::RenameWithoutStep => {
                let (old, new) = (&previous.serial_name, format!("serial{}", self.sources.len()));
                if action == Action::RenameWithStep {
                    // Renames depend on each other, so they stay in one class.
                    let index = usize::from(!program.classes[0].has_statement("serial"));
                    let statements = format!("this.{new} = this.{old}; delete this.{old};");
                    program.classes[index].add_step(get_next_version(&previous, index), &statements);
                }
                program.serial_name = new;
            }
            Action::RenameEntryWithStep | Action::RenameEntryWithoutStep => {
                let (old, new) = (previous.entry_suffix, self.sources.len());
                if action == Action::RenameEntryWithStep {
                    let index = usize::from(!program.classes[0].has_statement("copy"));
                    let statements =
                        format!("this.log = {{ entries: [{{ copy{new}: this.log.entries[0].copy{old} }}] }};");
                    program.classes[index].add_step(get_next_version(&previous, index), &statements);
                }
                program.entry_suffix = new;
            }
            Action::AddLateStep if version > 2 && program.classes[class_index].steps.is_empty() => {
                program.classes[class_index].add_step(version - 1, "this.price *= 5;");
                factor = 5;
            }
            Action::ExchangeParameters => program.are_parameters_exchanged ^= true,
            Action::RenameHandler => program.handler_suffix += 1,
            Action::RenumberEnum => program.first_enum_value += 1,
            Action::RaiseVersion if !program.classes[class_index].steps.is_empty() => {
                program.classes[class_index].add_step(version, "")
            }
            Action::RaiseVersion => program.classes[class_index].version = Some(version),
            Action::DropSteps if !program.classes[class_index].steps.is_empty() => {
                program.classes[class_index].steps.clear()
            }
            Action::MoveSteps | Action::MergeClasses if !program.is_merged && program.classes[1].version.is_none() => {
                program.classes[1] = program.classes[0].clone();
                program.classes[0].steps.clear();
                program.is_merged = action == Action::MergeClasses;
            }
            Action::MoveSteps if !program.is_merged && program.classes[0].version.is_none() => {
                program.classes.swap(0, 1)
            }
            Action::RemoveField if !program.fields.is_empty() => {
                let statement = format!("delete this.{};", program.fields.remove(0));
                program.classes[class_index].add_step(version, &statement);
            }
            _ => return false,
        }
        program.fields.extend(new_field.iter().map(|(name, _)| name.clone()));
        self.deploy_program(program, new_field, factor)
    }

    fn deploy_program(&mut self, program: Program, new_field: Option<(String, i64)>, price_factor: i64) -> bool {
        let source = program.format_source();
        if self.cluster.try_deploy(&source).is_err() {
            return false;
        }
        for (_, values) in &mut self.objects {
            *values.get_mut("price").unwrap() *= price_factor;
            if let Some((name, value)) = &new_field {
                values.entry(name.clone()).or_insert(*value);
            }
        }
        self.program = program;
        self.sources.push(source);
        true
    }
}

#[test]
fn accepted_deploys_give_the_values_of_the_model() {
    check_histories(&[], 256, None);
}

#[test]
fn accepted_deploys_keep_the_meaning_of_timers_and_of_inferred_types() {
    use Action::*;
    let timer_actions = [SetTimer, FireTimers, ExchangeParameters, RenameHandler, RenumberEnum];
    check_histories(&[&timer_actions[..], &[RenameEntryWithStep, RenameEntryWithoutStep]].concat().repeat(2), 96, None);
}

#[test]
fn accepted_deploys_omit_no_step_for_a_stored_version() {
    check_histories(&[Action::AddLateStep].repeat(3), 96, None);
}

#[test]
fn accepted_deploys_keep_the_meaning_of_derived_types() {
    let actions = [Action::RenameEntryWithStep, Action::RenameEntryWithoutStep].repeat(3);
    check_histories(&actions, 96, Some(DERIVED_TYPES.len()));
}

/// With a `derivation_count`, each history uses one of that many [`DERIVED_TYPES`].
fn check_histories(further_actions: &[Action], case_count: u32, derivation_count: Option<usize>) {
    use Action::*;
    let edits = [AddField, AddMigratedField, ConvertPrice, RenameWithStep, RenameWithoutStep, RaiseVersion];
    let others = [DropSteps, MoveSteps, MergeClasses, RemoveField, CreateObject, ReadObject, ReadObject, DeleteCredit];
    let actions = [&edits[..], &others, further_actions].concat();
    let counts = std::cell::RefCell::new(BTreeMap::from_iter(actions.iter().map(|&action| (action, 0))));
    let config =
        Config { cases: case_count, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() };
    let result = TestRunner::new(config).run(&vec((select(actions), any::<usize>()), 1..20), |actions| {
        let derivation_index = derivation_count.map(|count| actions[0].1 % count);
        let program = Program { serial_name: "serial".into(), derivation_index, ..Program::default() };
        let (cluster, sources) = (Cluster::new(&program.format_source()), vec![program.format_source()]);
        let mut history = History { cluster, program, objects: Vec::new(), sources };
        // No field stores this enum, and the confirmation must not cover the timers that do.
        history.cluster.accepted_changes = vec!["Kind".into()];
        history.apply_action(CreateObject, 0);
        for (action, choice) in actions {
            *counts.borrow_mut().get_mut(&action).unwrap() += usize::from(history.apply_action(action, choice));
        }
        history.apply_action(FireTimers, 0);
        (0..history.objects.len()).for_each(|index| history.check_object(index));
        Ok(())
    });
    result.unwrap();
    let counts = counts.into_inner();
    assert!(
        counts.iter().all(|(&action, &count)| (count == 0)
            == matches!(action, RenameWithoutStep | RenameEntryWithoutStep | AddLateStep)),
        "counts={counts:?}"
    );
}
