//! A changed copy of an entry is itself stored, or the call aborts.

use rand::{Rng, SeedableRng, rngs::SmallRng};
use vatline_model::ErrorCode;

use crate::harness::*;

/// Runs `body`, in which `copy` is a copy of the entry 1.
fn run_body(body: &str) -> Result<vatline_value::Value, vatline_model::Failure> {
    let mut harness = Harness::new(&format!(
        "export default class Root extends Persistent {{
           map = new PersistentMap<number, any>();
           constructor() {{ super(); this.map.set(1, {{ count: 0, ratio: NaN, tags: [], sale: {{ isPaid: false }} }}); }}
           async increment() {{ const entry = await this.map.get(1); this.map.set(1, {{ ...entry, count: entry.count + 1 }}); }}
           async incrementAndFail() {{ await this.increment(); this.map.delete(1); throw new Error(); }}
           async run() {{ const {{ map }} = this, copy = await map.get(1); {body} }}
         }}"
    ));
    println!("body={body}");
    harness.call("run", &[])
}

#[test]
fn a_change_that_no_stored_value_has_aborts() {
    for body in [
        "await this.increment(); await this.increment(); copy.sale.isPaid = true;",
        "await this.increment(); await this.increment(); copy.count += 5;",
        "await this.increment(); copy.count++;",
        "await this.increment(); copy.sale.isPaid = true; await this.increment(); await this.increment();",
        "map.set(1, { ...copy, rank: 1 }); copy.tags.push(1);",
        "const stored = { ...copy }; map.set(1, stored); await this.increment(); await this.increment(); stored.count--;",
        "const other = await map.get(1); other.count += 2; copy.count++; map.set(1, { ...copy });",
        "const other = await map.get(1); other.count += 2; copy.count++; map.set(1, { ...other });",
        "await tryCall(getRef(this)).incrementAndFail(); copy.count++;",
    ] {
        expect_failure(run_body(body), ErrorCode::InvalidValue, "Root.map[1]: a copy of this entry was changed");
    }
}

#[test]
fn a_value_that_lacks_one_change_of_another_copy_aborts() {
    for body in [
        "copy.count -= 3; other.count += 3; copy.ratio = other.ratio = 1; map.set(1, { ...copy }); map.set(1, { ...other });",
        "copy.tags.push(1); copy.count++; other.tags.push(2); other.count++; map.set(1, { ...other });",
        "copy.count++; other.count++; map.set(1, { ...other });",
        "copy.count -= 3; copy.ratio = 1; map.set(1, { ...other, count: other.count + 3, ratio: 1 });",
        "copy.count -= 3; map.set(1, { ...copy }); other.count += 3; map.set(1, { ...other });",
        "copy.count -= 3; map.set(1, { ...copy }); other.count += 3; map.set(1, other);",
        "copy.count -= 3; map.set(1, { ...copy }); map.set(1, { ...other, count: other.count + 3 });",
    ] {
        let result = run_body(&format!("const other = await map.get(1); {body}"));
        expect_failure(result, ErrorCode::InvalidValue, "Root.map[1]: a copy of this entry was changed");
    }
}

#[test]
fn a_change_is_lost_although_a_value_from_another_copy_equals_it() {
    for body in [
        "copy.count++; await this.increment();",
        "copy.count++; if (copy.count > 9) throw new Error(JSON.stringify({ ...copy })); await this.increment();",
        "copy.count++; map.set(1, { count: (await map.get(1)).count + 1, ratio: NaN });",
        "const last = await map.get(1); copy.count++; map.set(1, { ...last, count: last.count + 1 });",
        "map.set(2, [1]); (await map.get(2)).push(2); map.set(2, [...await map.get(2), 2]);",
    ] {
        expect_failure(run_body(body), ErrorCode::InvalidValue, "a copy of this entry was changed");
    }
}

#[test]
fn a_change_of_the_last_copy_is_lost_to_a_value_from_an_earlier_one() {
    for body in [
        "last.count++; map.set(1, { ...copy });",
        "last.count += 3; map.set(1, { ...copy, count: copy.count - 3 }); map.set(1, last);",
        "last.tags.push(1); map.set(1, Object.assign({}, { ...copy }, { rank: 1 }));",
        "map.set(2, { rank: 1 }); last.count++; map.set(1, { ...copy, ...await map.get(2) });",
        "last.count++; map.set(1, { ...Object.freeze(copy) });",
    ] {
        let result = run_body(&format!("const last = await map.get(1); {body}"));
        expect_failure(result, ErrorCode::InvalidValue, "Root.map[1]: a copy of this entry was changed");
    }
}

/// Each pair has a program that aborts, and its form with a remedy that the error names.
#[test]
fn another_value_does_not_store_a_change_and_each_remedy_commits() {
    for (aborting_body, corrected_body) in [
        ("copy.count++; map.set(1, { ...copy });", "copy.count++; map.set(1, copy);"),
        ("map.set(1, { ...copy }); copy.count++;", "map.set(1, { ...copy }); copy.count++; map.set(1, copy);"),
        ("map.set(1, 0); copy.tags.push(1);", "map.set(1, 0); structuredClone(copy).tags.push(1);"),
        (
            "await this.increment(); copy.count += 2; await this.increment();",
            "await this.increment(); const last = await map.get(1); last.count += 2; map.set(1, last); await this.increment();",
        ),
        (
            "map.set(2, [1, 2]); const list = await map.get(2); list.push(3); map.set(2, list.slice(-2));",
            "map.set(2, [1, 2]); const list = structuredClone(await map.get(2)); list.push(3); map.set(2, list.slice(-2));",
        ),
        (
            "map.set(2, [1, 2]); const first = await map.get(2); (await map.get(2)).pop(); map.set(2, [...first, 2]);",
            "map.set(2, [1, 2]); const first = await map.get(2); first.pop(); first.push(2); map.set(2, first);",
        ),
        (
            "const old = map.get(1); map.set(1, { count: 5 }); (await old).count++;",
            "const old = map.get(1); map.set(1, { count: 5 }); structuredClone(await old).count++;",
        ),
        (
            "const old = map.scan(); map.set(1, { count: 5 }); (await old)[0][1].count++;",
            "const old = map.scan(); map.set(1, { count: 5 }); const [[, entry]] = await old; entry.count++; map.set(1, entry);",
        ),
    ] {
        let remedies = "pass the changed object itself to set after its last change, or change a structuredClone of it";
        expect_failure(run_body(aborting_body), ErrorCode::InvalidValue, remedies);
        run_body(corrected_body).unwrap();
    }
}

#[test]
fn a_call_that_loses_no_change_commits() {
    for body in [
        "map.set(1, { ...copy, count: copy.count + 1, tags: [...copy.tags, 1] });",
        "for (let index = 0; index < 3; index++) { copy.count++; await map.scan(); map.set(1, copy); }",
        "const tags = []; for (let index = 0; index < 300; index++) { tags.push(index); map.set(1, { tags }); }",
        "const stored = { count: 0 }; for (const key of [2, 3, 4]) { stored.count++; map.set(key, stored); }",
        "copy.count++; copy.count--;",
        "const old = map.get(1); map.delete(1); (await old).count++;",
        "const old = map.scan(); map.delete(1); (await old)[0][1].count++;",
        "await this.increment(); map.delete(1); copy.count++;",
        "for (let index = 0; index < 20_000; index++) await this.increment();",
    ] {
        run_body(body).unwrap();
    }
}

const KEY_COUNT: usize = 2;

/// The rule of `docs/api.md`, for objects with one number.
#[derive(Clone, Default)]
struct Oracle {
    entries: [Option<u32>; KEY_COUNT],
    objects: Vec<ModelObject>,
    /// For each entry, the indexes of the objects that are its copies.
    copies: [Vec<usize>; KEY_COUNT],
    /// For each entry, the value of the last `set` and the copies that were read since.
    recent_copies: [Vec<usize>; KEY_COUNT],
    has_aborted: bool,
}

#[derive(Clone, Copy)]
struct ModelObject {
    count: u32,
    is_read: bool,
    is_changed: bool,
}

impl Oracle {
    fn create_object(&mut self, count: u32, is_read: bool) -> usize {
        self.objects.push(ModelObject { count, is_read, is_changed: false });
        self.objects.len() - 1
    }

    fn add_copy(&mut self, key: usize, index: usize) {
        self.copies[key].push(index);
        self.recent_copies[key].push(index);
    }

    fn set_entry(&mut self, key: usize, index: usize) {
        let recent = std::mem::take(&mut self.recent_copies[key]);
        if recent.len() == 1 && !self.objects[recent[0]].is_read && !self.objects[index].is_read {
            self.copies[key].pop();
        } else {
            self.has_aborted |= recent.iter().any(|&other| other != index && self.objects[other].is_changed);
        }
        self.objects[index].is_changed = false;
        self.entries[key] = Some(self.objects[index].count);
        self.add_copy(key, index);
    }

    /// Applies a random write of the entry `key`, and returns its code.
    fn generate_write(&mut self, rng: &mut SmallRng, key: usize) -> String {
        let index = rng.random_range(0..self.objects.len());
        match rng.random_range(0..8) {
            0 => {
                self.entries[key] = None;
                self.copies[key].clear();
                self.recent_copies[key].clear();
                format!("map.delete({key});")
            }
            1..4 => {
                let spread = self.create_object(self.objects[index].count, false);
                self.set_entry(key, spread);
                format!("map.set({key}, objects[{spread}] = {{ ...objects[{index}] }});")
            }
            _ => {
                self.set_entry(key, index);
                format!("map.set({key}, objects[{index}]);")
            }
        }
    }

    /// Applies a random statement, and returns its code.
    fn generate_statement(&mut self, rng: &mut SmallRng) -> String {
        let key = rng.random_range(0..KEY_COUNT);
        match (rng.random_range(0..10), self.entries[key]) {
            (0..3, Some(count)) => {
                let read = match rng.random() {
                    true => format!("map.get({key})"),
                    false => format!("map.scan({{ start: {key}, limit: 1 }})"),
                };
                let write = if rng.random_ratio(1, 3) { self.generate_write(rng, key) } else { String::new() };
                let index = self.create_object(count, true);
                if self.entries[key].is_some() {
                    self.add_copy(key, index);
                }
                format!("read = {read}; {write} read = await read; objects[{index}] = read[0]?.[1] ?? read;")
            }
            (3..6, _) => {
                let index = rng.random_range(0..self.objects.len());
                self.objects[index].count += 1;
                self.objects[index].is_changed = true;
                format!("objects[{index}].count++;")
            }
            (6, _) => {
                let is_deleted = rng.random::<bool>();
                if !is_deleted {
                    // The `set` is undone, but `tryCall` does not catch its abort.
                    let mut tried = self.clone();
                    let index = tried.create_object(7, false);
                    tried.set_entry(key, index);
                    self.has_aborted = tried.has_aborted;
                }
                format!("await tryCall(getRef(this)).writeAndFail({key}, {is_deleted});")
            }
            _ => self.generate_write(rng, key),
        }
    }

    fn is_aborted(&self) -> bool {
        self.has_aborted || self.copies.iter().flatten().any(|&index| self.objects[index].is_changed)
    }
}

#[test]
fn random_programs_abort_exactly_if_the_oracle_does() {
    let mut abort_count = 0;
    for seed in 0..20 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let programs = Vec::from_iter((0..100).map(|_| {
            let mut oracle = Oracle { entries: [Some(0); KEY_COUNT], ..Oracle::default() };
            oracle.create_object(100, false);
            let statements = (0..rng.random_range(2..12)).map(|_| oracle.generate_statement(&mut rng));
            (String::from_iter(statements), oracle)
        }));
        let methods = String::from_iter(programs.iter().enumerate().map(|(index, (body, _))| {
            format!("async run{index}() {{ const {{ map }} = this, objects = [{{ count: 100 }}]; let read; {body} }}\n")
        }));
        let mut harness = Harness::new(&format!(
            "export default class Root extends Persistent {{
               map = new PersistentMap<number, any>();
               reset() {{ for (let key = 0; key < {KEY_COUNT}; key++) this.map.set(key, {{ count: 0 }}); }}
               async list() {{ return (await this.map.scan()).map(([key, {{ count }}]) => `${{key}}=${{count}};`).join(''); }}
               writeAndFail(key, isDeleted) {{
                 if (isDeleted) this.map.delete(key); else this.map.set(key, {{ count: 7 }});
                 throw new Error();
               }}
               {methods}
             }}"
        ));
        for (index, (body, oracle)) in programs.iter().enumerate() {
            harness.expect_success("reset");
            let result = harness.call(&format!("run{index}"), &[]);
            assert_eq!(result.is_err(), oracle.is_aborted(), "seed={seed} body={body} result={result:?}");
            if result.is_err() {
                abort_count += 1;
                expect_failure(result, ErrorCode::InvalidValue, "a copy of this entry was changed");
            } else {
                let entries = oracle.entries.iter().enumerate();
                let entries = entries.filter_map(|(key, count)| Some(format!("{key}={};", (*count)?)));
                harness.expect_result("list", &format!("\"{}\"", String::from_iter(entries)));
            }
        }
    }
    assert!((400..1600).contains(&abort_count), "abort_count={abort_count}");
}
