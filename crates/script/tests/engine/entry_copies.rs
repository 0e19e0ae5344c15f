//! A changed copy of an entry is stored, or the call aborts.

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
           countElements(list) {{ return list.length; }}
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

#[test]
fn the_last_copy_can_change_before_and_after_its_entry_is_replaced() {
    for body in [
        "map.set(1, []); copy.tags.push(2, 1); return copy.tags.sort();",
        "map.set(1, { count: 0 }); delete copy.sale; map.set(1, { count: 1 }); return copy;",
        "map.set(1, { ...copy }); return ++copy.count;",
        "map.set(1, [1, 2, 3]); await map.get(1); const list = await map.get(1); list.push(4); map.set(1, list.slice(-3));",
        "const last = await map.get(1); last.count += 5; map.set(1, { ...last, count: Math.min(last.count, 0) });",
        "const last = await map.get(1); last.scratch = 1; map.set(1, { count: last.count });",
    ] {
        run_body(body).unwrap();
    }
}

#[test]
fn a_change_that_a_later_value_derives_from_commits() {
    for body in [
        "copy.count += 3; map.set(1, { ...copy, rank: (await map.scan()).length });",
        "copy.sale.isPaid = true; await map.get(1); map.set(1, { ...copy, sale: { ...copy.sale, rank: 1 } });",
        "for (let index = 0; index < 3; index++) { copy.count++; map.set(1, { total: 2 * copy.count }); }",
        "await this.increment(); for (let index = 0; index < 3; index++) { const entry = await map.get(1); entry.count++; map.set(1, { ...entry, count: 0 }); }",
        "for (let index = 0; index < 300; index++) { copy.tags.push(index); map.set(1, { ...copy }); } map.set(1, 0);",
        "await this.increment(); await this.increment(); copy.sale.isPaid = true; map.set(1, { ...copy }); map.set(1, 0);",
        "await map.get(1); map.set(1, { ...copy }); copy.count++; map.set(1, { total: 2 * copy.count });",
        "await this.increment(); copy.sale.isPaid = true; await map.scan(); map.set(1, { ...copy });",
        "await map.scan(); for (let index = 0; index < 3; index++) { copy.count++; map.set(1, { ...copy }); }",
        "for (let index = 0; index < 3; index++) { copy.count++; await map.scan(); map.set(1, { ...copy }); }",
        "copy.count++; await map.scan(); const { ratio, ...rest } = copy; map.set(1, Object.assign({ rank: 1 }, rest));",
        "copy.count++; map.set(1, { ...await map.get(1), ...copy });",
        "const last = await map.get(1); last.count++; map.set(1, { ...copy, count: last.count });",
        "const last = await map.get(1); last.count++; map.set(2, { count: 0 }); map.set(1, { ...await map.get(2) });",
        "const stored = { ...copy }; map.set(1, stored); stored.tags.push(1); map.set(1, stored);",
        "const old = map.get(1); map.delete(1); (await old).count++;",
        "const old = map.scan(); map.set(1, 0); (await old)[0][1].count++;",
        "await this.increment(); map.delete(1); copy.count++;",
        "for (let index = 0; index < 20_000; index++) await this.increment();",
    ] {
        run_body(body).unwrap();
    }
}

#[test]
fn a_spread_of_a_template_is_no_spread_of_an_earlier_copy() {
    for first_write in ["", "map.set(1, template);", "map.set(1, { ...template });"] {
        for spreads in ["...template", "...last, ...template", "...template, ...last"] {
            run_body(&format!(
                "map.set(2, {{ tags: [] }}); const template = await map.get(2); {first_write}
                 for (const tag of [1, 2, 3]) {{
                   const last = await map.get(1); last.tags.push(tag);
                   map.set(1, {{ {spreads}, tags: last.tags.toReversed().slice(0, 1) }});
                 }}"
            ))
            .unwrap();
        }
    }
}

#[test]
fn a_changed_earlier_copy_is_the_source_of_each_kind_of_spread() {
    for (initial, change, value) in [
        ("[1]", "first.push(2)", "[...first, 3]"),
        ("[1]", "first.push(2)", "[...[...first], ...[3]]"),
        ("[1]", "first.push(2)", "[...first, ...await map.get(3)]"),
        ("{ count: 0 }", "first.count++", "{ ...first, ...copy.sale, ...await map.get(3) }"),
        ("{ count: 0 }", "first.count++", "{ ...Object.freeze(first) }"),
        ("{ count: 0 }", "first.count++", "Object.assign({}, ...await readCopies(), first, ...await readCopies())"),
    ] {
        run_body(&format!(
            "const readCopies = () => Promise.all(Array.from({{ length: 9 }}, () => map.get(3)));
             map.set(2, {initial}); map.set(3, Array.isArray({initial}) ? [4] : {{ rank: 1 }});
             const first = await map.get(2); {change}; await map.get(2); map.set(2, {value});"
        ))
        .unwrap();
    }
}

/// Runs `body`, in which `first` and `last` are two copies of the entry 2, which is `[1, 2]`.
fn run_with_array_copies(body: &str) -> Result<vatline_value::Value, vatline_model::Failure> {
    run_body(&format!("map.set(2, [1, 2]); const first = await map.get(2), last = await map.get(2); {body}"))
}

#[test]
fn an_unread_insertion_into_the_last_copy_is_lost_to_an_array_from_an_earlier_one() {
    for insertion in [
        "last.push(3);",
        "last.unshift(3);",
        "last.push(...[3, 4]);",
        "if (!last.includes(3)) last.push(3);",
        "for (const element of [3, 4]) { last.push(element); last.unshift(element); }",
        "((list) => { list.push({ rank: 1 }); })(last);",
        "await (async () => { await null; last.push(1); })();",
    ] {
        for writes in [
            "map.set(2, [...first, 9]);",
            "map.set(2, [9, ...first]); return last;",
            "map.set(2, [...first]); map.set(2, [...await map.get(2), 9]);",
        ] {
            let result = run_with_array_copies(&format!("{insertion} {writes}"));
            expect_failure(result, ErrorCode::InvalidValue, "Root.map[2]: a copy of this entry was changed");
        }
    }
}

#[test]
fn an_array_can_derive_from_an_insertion_into_the_last_copy() {
    for read in [
        "last.length",
        "last[2] * 2",
        "last['2'] * 2",
        "last.at(-1) * 2",
        "last.pop() * 2",
        "last.shift()",
        "last.reverse()[0] * 2",
        "last.splice(2).join()",
        "last.reduce((sum, element) => sum + element)",
        "last.includes(3)",
        "last.push(4)",
        "last.unshift(4)",
        "2 in last",
        "`${last}`",
        "JSON.stringify(last)",
        "structuredClone(last)",
        "last",
        "[...last]",
        "{ ...last }",
        "[].concat(last)",
        "[last].flat()",
        "Array.from(last)",
        "new Set(last).size",
        "new Uint8Array(last)",
        "Math.max(...last) * 2",
        "Math.max.apply(null, last) * 2",
        "Object.values(last)",
        "Object.keys(last)",
        "Object.create(last).length",
        "Object.getOwnPropertyDescriptor(last, 2).value * 2",
        "(([, , element]) => element * 2)(last)",
        "(() => { let sum = 0; for (const element of last) sum += element; return sum; })()",
        "(() => { let keys = ''; for (const key in last) keys += key; return keys; })()",
        "await getRef(this).countElements(last)",
    ] {
        for suffix in ["", "last.push(5);"] {
            let body = format!("last.push(3); const value = {read}; {suffix} map.set(2, [...first, value]);");
            run_with_array_copies(&body).unwrap();
        }
    }
    for body in [
        "map.set(2, [...first, last.push(9)]);",
        "map.set(2, [...first, last.pop()]);",
        "last.push(3); map.set(2, [...first, 3, 4]);",
        "last.push(3); map.set(2, [...first, ...last]);",
        "last.push(3); map.set(2, []);",
        "last.push(); map.set(2, [...first, 9]);",
        "last.push(3); map.set(2, [...first]); map.set(2, last);",
        "last.push(3); map.set(2, [...first]); map.set(3, last);",
        "last.push(3); map.set(2, [...first]); map.set(2, last.toReversed());",
        "last.push(3); map.set(2, [...first]); map.delete(2);",
    ] {
        run_with_array_copies(body).unwrap();
    }
}

/// Each pair has a forgotten `set`, and a correct program with the same stored values and the same changes of copies.
#[test]
fn known_issue_a_change_that_its_value_does_not_reveal_commits() {
    for (wrong_body, correct_body) in [
        ("map.set(1, { ...copy }); copy.count++;", "map.set(1, { ...copy }); return ++copy.count;"),
        (
            "await this.increment(); copy.count += 2; await this.increment();",
            "await this.increment(); copy.count += 2; map.set(1, { ...await map.get(1), count: copy.count });",
        ),
        (
            "map.set(2, [1, 2]); const first = await map.get(2); (await map.get(2)).pop(); map.set(2, [...first, 2]);",
            "map.set(2, [1, 2]); const first = await map.get(2); map.set(2, [...first, (await map.get(2)).pop()]);",
        ),
        (
            "map.set(2, [1]); const first = await map.get(2), last = await map.get(2); last.push(5);
             if (last.length > 9) throw new Error(); map.set(2, [...first, 2]);",
            "map.set(2, [1]); const first = await map.get(2), last = await map.get(2); last.push(5);
             map.set(2, [...first, last.length]);",
        ),
    ] {
        run_body(correct_body).unwrap();
        assert!(run_body(wrong_body).is_ok(), "the lost change is now detected, so this is no known issue");
    }
}

/// The read is still queued at the write, and its copy is not tracked. Release 0.4.0 aborts these calls.
#[test]
fn known_issue_a_change_of_a_copy_whose_read_was_pending_at_a_write_commits() {
    for body in [
        "const old = map.get(1); map.set(1, { count: 5 }); (await old).count++;",
        "const old = map.scan(); map.set(1, { count: 5 }); (await old)[0][1].count++;",
    ] {
        assert!(run_body(body).is_ok(), "the lost change is now detected, so this is no known issue");
    }
}
