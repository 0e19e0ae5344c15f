//! Random edits of one class's initializers and steps, and rollbacks of them. As in `deploy_histories`, a deploy can be
//! refused, but after an accepted one each object has the values that it would have if it had been called at once.

use std::collections::BTreeMap;

use proptest::{
    collection::vec,
    prelude::*,
    sample::select,
    test_runner::{Config, RngSeed, TestRunner},
};
use vatline_model::Reference;

use crate::cluster::Cluster;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Action {
    CreateObject,
    Pay,
    AddField,
    AddDerivedField,
    ChangeInitializer,
    ConvertField,
    RenameField,
    /// Copies it to a nested property with the same name, and does not delete it.
    NestField,
    RedeclareField,
    DropSteps,
    /// Removes or restores `credit`, with a higher version.
    ToggleCredit,
    RollBack,
}

type Values = BTreeMap<String, i64>;

#[derive(Clone, Default)]
struct Program {
    version: u32,
    /// Those of the fields that only steps change.
    initial_values: Values,
    /// `pay` keeps each at ten times `cents`.
    derived_fields: Vec<String>,
    nested_fields: Vec<String>,
    has_credit: bool,
    steps: String,
}

impl Program {
    /// `choice` selects the form of the condition. One excludes the objects that skip a version.
    fn add_step(&mut self, choice: usize, statements: &str) {
        let from = self.version;
        self.version += 1;
        self.steps += &match choice % 4 {
            0 => format!("switch (from) {{ case {from}: {statements} }}"),
            1 => format!("const step{from} = () => {{ {statements} }}; if (from <= {from}) step{from}();"),
            _ => format!("if (from <= {from}) {{ {statements} }}"),
        };
    }

    fn format_source(&self) -> String {
        let Self { version, steps, .. } = self;
        let fields = self.initial_values.iter().chain(self.derived_fields.iter().map(|name| (name, &10)));
        let declarations = String::from_iter(fields.clone().map(|(name, value)| format!("{name} = {value}; ")));
        let values = String::from_iter(fields.map(|(name, _)| format!("{name}: this.{name}, ")));
        let updates = String::from_iter(self.derived_fields.iter().map(|name| format!("this.{name} += 10; ")));
        let [credit, redemption, credit_value] = match self.has_credit {
            true => ["credit?: number = 1;", "delete this.credit;", "credit: this.credit ?? 0"],
            false => [""; 3],
        };
        let migrate = if steps.is_empty() { String::new() } else { format!("migrate(from: number) {{ {steps} }}") };
        format!(
            "class Item extends Persistent {{
               static version = {version}; cents = 1; summary: Record<string, number> = {{}}; {credit} {declarations}
               {migrate}
               pay() {{ this.cents++; {updates} {redemption} }} read() {{ return {{ {values} {credit_value} }}; }}
             }}"
        )
    }
}

struct Object {
    reference: Reference,
    cents: i64,
    is_redeemed: bool,
    values: Values,
}

struct History {
    cluster: Cluster,
    program: Program,
    objects: Vec<Object>,
    sources: Vec<String>,
    /// The program that has been rolled back.
    newer: Option<Program>,
    /// The number of objects that have passed its step.
    migrated_count: usize,
}

impl History {
    fn check_object(&mut self, index: usize) {
        let object = &self.objects[index];
        let mut expected = object.values.clone();
        expected.extend(self.program.derived_fields.iter().map(|name| (name.clone(), 10 * object.cents)));
        expected.extend(self.program.has_credit.then(|| ("credit".into(), i64::from(!object.is_redeemed))));
        let actual = self.cluster.harness.call_on(object.reference, "read", &[]).map(|value| value.to_json());
        assert_eq!(actual, Ok(serde_json::json!(expected)), "deploys:\n{}", self.sources.join("\n"));
    }

    /// Returns whether the action took place.
    fn apply_action(&mut self, action: Action, choice: usize) -> bool {
        match action {
            Action::CreateObject => {
                let (reference, values) = (self.cluster.create_item(), self.program.initial_values.clone());
                self.objects.push(Object { reference, cents: 1, is_redeemed: false, values });
            }
            Action::Pay => {
                let index = choice % self.objects.len();
                self.check_object(index);
                let object = &mut self.objects[index];
                self.cluster.harness.call_on(object.reference, "pay", &[]).unwrap();
                object.cents += 1;
                object.is_redeemed |= self.program.has_credit;
            }
            _ if self.newer.is_some() => {
                self.restore_newer_program(choice);
                return false;
            }
            Action::RollBack => return self.roll_back(choice),
            _ => return self.edit_program(action, choice),
        }
        true
    }

    fn edit_program(&mut self, action: Action, choice: usize) -> bool {
        let (mut program, new_name) = (self.program.clone(), format!("field{}", self.sources.len()));
        let fields = self.program.initial_values.clone();
        let (name, &value) = fields.iter().nth(choice / 4 % fields.len()).unwrap();
        match action {
            Action::AddField => drop(program.initial_values.insert(new_name.clone(), 3)),
            Action::AddDerivedField => {
                program.add_step(choice, &format!("this.{new_name} = 10 * this.cents;"));
                program.derived_fields.push(new_name.clone());
            }
            Action::ChangeInitializer => drop(program.initial_values.insert(name.clone(), value + 1)),
            Action::ConvertField => {
                program.add_step(choice, &format!("this.{name} *= 2;"));
                program.initial_values.insert(name.clone(), 2 * value);
            }
            Action::RenameField => {
                program.add_step(choice, &format!("this.{new_name} = this.{name}; delete this.{name};"));
                program.initial_values.remove(name);
                program.initial_values.insert(new_name.clone(), value);
            }
            Action::NestField if fields.len() > 1 => {
                program.add_step(choice, &format!("this.summary.{name} = this.{name};"));
                program.initial_values.remove(name);
                program.nested_fields.push(name.clone());
            }
            Action::RedeclareField if let Some(name) = program.nested_fields.pop() => {
                // An object that has been idle since the removal would rightly keep its value.
                (0..self.objects.len()).for_each(|index| self.check_object(index));
                program.steps.clear();
                if choice.is_multiple_of(2) {
                    program.add_step(2, &format!("this.{name} = 7;"));
                }
                program.initial_values.insert(name, 7);
            }
            Action::DropSteps => {
                program.steps.clear();
                program.add_step(choice, "");
            }
            Action::ToggleCredit => {
                program.has_credit ^= true;
                program.add_step(choice, if program.has_credit { "this.credit = this.credit;" } else { "" });
            }
            _ => return false,
        }
        self.deploy_program(program, |values| match action {
            Action::ConvertField => *values.get_mut(name).unwrap() *= 2,
            Action::RenameField => drop(values.insert(new_name.clone(), values[name])),
            _ => {}
        })
    }

    /// Deploys a step that derives a field and increments another, and reverts it. An unrelated field may stay.
    fn roll_back(&mut self, choice: usize) -> bool {
        let (mut older, derived) = (self.program.clone(), format!("field{}", self.sources.len()));
        older.initial_values.extend(choice.is_multiple_of(2).then(|| (format!("unrelated{}", self.sources.len()), 1)));
        let (mut newer, name) = (older.clone(), older.initial_values.keys().next().unwrap());
        newer.add_step(1 + choice / 2 % 2, &format!("this.{derived} = 10 * this.cents; this.{name}++;"));
        newer.derived_fields.push(derived);
        if !self.deploy_program(newer.clone(), increment_first_value) {
            return false;
        }
        (0..self.objects.len()).for_each(|index| self.check_object(index));
        assert!(self.deploy_program(Program { version: newer.version, ..older }, |_| {}), "{:#?}", self.sources);
        self.newer = Some(newer);
        self.migrated_count = self.objects.len();
        true
    }

    fn restore_newer_program(&mut self, choice: usize) {
        let mut newer = self.newer.clone().unwrap();
        let derived = newer.derived_fields.last().unwrap();
        let statements = match choice % 3 {
            0 => format!("this.{derived} = 10 * this.cents;"),
            1 => format!("this.summary.total = this.{derived};"),
            _ => String::new(),
        };
        newer.add_step(2, &statements);
        let is_accepted = self.deploy_program(newer, |_| {});
        assert!(is_accepted || !choice.is_multiple_of(3), "{:#?}", self.sources);
        if is_accepted {
            self.objects[self.migrated_count..].iter_mut().for_each(|object| increment_first_value(&mut object.values));
            self.newer = None;
        }
    }

    fn deploy_program(&mut self, program: Program, migrate_values: impl Fn(&mut Values)) -> bool {
        let source = program.format_source();
        if self.cluster.try_deploy(&source).is_err() {
            return false;
        }
        for Object { values, .. } in &mut self.objects {
            migrate_values(values);
            let fields = program.initial_values.iter();
            *values = fields.map(|(name, value)| (name.clone(), *values.get(name).unwrap_or(value))).collect();
        }
        self.program = program;
        self.sources.push(source);
        true
    }
}

fn increment_first_value(values: &mut Values) {
    *values.values_mut().next().unwrap() += 1;
}

fn check_histories(edits: &[Action]) {
    let actions = [edits, &[Action::CreateObject, Action::Pay, Action::Pay]].concat();
    let counts = std::cell::RefCell::new(BTreeMap::from_iter(actions.iter().map(|&action| (action, 0))));
    let config = Config {
        cases: 32,
        max_shrink_iters: 0,
        rng_seed: RngSeed::Fixed(1),
        failure_persistence: None,
        ..Config::default()
    };
    let result = TestRunner::new(config).run(&vec((select(actions), any::<usize>()), 8..16), |actions| {
        let initial_values = [("field0".into(), 5), ("price".into(), 2)].into();
        let program = Program { version: 1, initial_values, has_credit: true, ..Program::default() };
        let (cluster, sources) = (Cluster::new(&program.format_source()), vec![program.format_source()]);
        let mut history = History { cluster, program, objects: Vec::new(), sources, newer: None, migrated_count: 0 };
        history.apply_action(Action::CreateObject, 0);
        for (action, choice) in actions {
            *counts.borrow_mut().get_mut(&action).unwrap() += usize::from(history.apply_action(action, choice));
        }
        (0..history.objects.len()).for_each(|index| history.check_object(index));
        Ok(())
    });
    result.unwrap();
    assert!(counts.borrow().values().all(|&count| count > 0), "counts={counts:?}");
}

#[test]
fn changed_initializers_give_the_values_of_the_model() {
    check_histories(&[Action::AddField, Action::ChangeInitializer, Action::ConvertField, Action::RenameField]);
}

#[test]
fn skipped_steps_give_the_values_of_the_model() {
    check_histories(&[Action::AddDerivedField, Action::ConvertField, Action::DropSteps]);
}

#[test]
fn redeclared_fields_give_the_values_of_the_model() {
    check_histories(&[Action::NestField, Action::RedeclareField, Action::DropSteps]);
}

#[test]
fn deleted_fields_give_the_values_of_the_model() {
    check_histories(&[Action::ToggleCredit, Action::AddField]);
}

#[test]
fn rollbacks_give_the_values_of_the_model() {
    check_histories(&[Action::RollBack, Action::ConvertField]);
}

#[test]
fn all_edits_give_the_values_of_the_model() {
    use Action::*;
    check_histories(&[
        AddField,
        AddDerivedField,
        ChangeInitializer,
        ConvertField,
        RenameField,
        NestField,
        RedeclareField,
        DropSteps,
        ToggleCredit,
        RollBack,
    ]);
}
