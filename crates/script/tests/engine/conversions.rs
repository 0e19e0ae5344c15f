//! A deploy that relies on a migration is refused, or its objects abort, unless the migration does that work.

use vatline_model::{ErrorCode, Failure, Reference};
use vatline_value::Value;

use crate::{cluster::*, harness::*};

#[test]
fn a_step_whose_condition_excludes_the_object_fails_until_it_is_corrected() {
    let step = "{ this.isSold = this.sold; delete this.sold; }";
    let format_source = |body: &str| {
        let members = format!("static version = 3; isSold = false; migrate(from: number) {{ {body} }}");
        format!("const SECOND = 2; {}", format_item(&members.replace('$', step)))
    };
    for (stored_version, is_refused, body) in [
        (1, true, "if (from === 2) $"),
        (1, true, "switch (from) { case 1: break; case 2: $ }"),
        (1, true, "if (from < 2) return; $"),
        (1, true, "if (from < 2) {} else $"),
        (2, true, "if (from >= 2) return; $"),
        (2, true, "if (from < 2 && 'sold' in this) $"),
        (2, false, "if (from < SECOND) $"),
        (2, false, "((version) => { if (version < 2) $ })(from);"),
        (2, false, "for (const _ of [0]) { if (from >= 2) continue; $ }"),
    ] {
        let (mut cluster, item) = store_item(&format!("static version = {stored_version}; sold = true;"));
        if is_refused {
            cluster.expect_refusal(&format_source(body), "removes Item.sold and adds Item.isSold");
        } else {
            cluster.deploy(&format_source(body));
            expect_failure(
                cluster.harness.call_on(item, "read", &[]),
                ErrorCode::InvalidValue,
                "has not used Item.sold",
            );
        }
        cluster.deploy(&format_source("if (from !== 3) $"));
        cluster.expect_fields(item, r#"{"isSold": true}"#);
    }
}

#[test]
fn a_step_can_depend_on_the_stored_values() {
    for body in [
        "if (from < 2) { if (this.price > 9) $ }",
        "if (from < 2 && this.price > 9) $",
        "if (2 <= from || this.price <= 9) return; $",
        "if (!(from === 1)) {} else if (this.price > 9) $",
        "switch (from) { case 1: case 2: if (this.price > 9) $ break; default: return; }",
    ] {
        let (mut cluster, item) = store_item("price = 5; note = '';");
        let body = body.replace('$', "this.fee = 1;");
        cluster.deploy(&format_item(&format!(
            "static version = 2; price = 5; fee = 0; migrate(from: number) {{ {body} }}"
        )));
        cluster.expect_fields(item, r#"{"price": 5, "fee": 0, "note": ""}"#);
    }
}

/// Returns an object that has migrated to `newer`, and whose `pay` of the rolled-back members `older` has then run.
fn roll_back_item(older: &str, newer: &str) -> (Cluster, Reference) {
    let (mut cluster, item) = store_item(older);
    cluster.deploy(newer);
    cluster.harness.call_on(item, "read", &[]).unwrap();
    cluster.deploy(&format_item(&format!("static version = 2; {older}")));
    cluster.harness.call_on(item, "pay", &[]).unwrap();
    (cluster, item)
}

#[test]
fn a_field_is_stale_after_a_rollback_until_its_step_has_run() {
    let format_source = |version, condition, members| {
        format_item(&format!(
            "static version = {version}; cents = 5; mills = 50; {members}
             migrate(from: number) {{ {condition} this.mills = 10 * this.cents; }}"
        ))
    };
    let (mut cluster, item) =
        roll_back_item("cents = 5; pay() { this.cents++; }", &format_source(2, "if (from < 2)", ""));
    cluster.expect_refusal(&format_source(3, "if (from >= 2) return;", ""), "Item.mills may be stale");
    cluster.deploy(&format_source(3, "if (Number(from) < 2)", "fee = 0;"));
    expect_failure(cluster.harness.call_on(item, "read", &[]), ErrorCode::InvalidValue, "has not used Item.mills");
    cluster.deploy(&format_source(3, "if (from < 3)", "fee = 0;"));
    cluster.expect_refusal(&format_source(3, "if (from < 2)", ""), "Item.mills may be stale");
    cluster.expect_fields(item, r#"{"cents": 6, "mills": 60, "fee": 0}"#);
    cluster.deploy(&format_source(3, "if (from < 2)", ""));
}

#[test]
fn a_nested_property_that_a_migration_derived_is_stale_after_a_rollback() {
    let format_source = |version, limit| {
        format_item(&format!(
            "static version = {version}; price: {{ cents: number; mills?: number }} = {{ cents: 5 }}; fee = 0;
             migrate(from: number) {{ this.fee = 1; if (from < {limit}) this.price.mills = 10 * this.price.cents; }}"
        ))
    };
    let older = "price: { cents: number } = { cents: 5 }; pay() { this.price.cents++; }";
    let (mut cluster, item) = roll_back_item(older, &format_source(2, 2));
    cluster.expect_refusal(&format_source(3, 2), "Item.price.mills may be stale");
    cluster.deploy(&format_source(3, 3));
    cluster.expect_fields(item, r#"{"price": {"cents": 6, "mills": 60}, "fee": 1}"#);
}

#[test]
fn a_rename_is_recognized_across_versions() {
    let (mut cluster, item) = store_item("sold = true;");
    cluster.deploy(&format_item("static version = 2; migrate() {}"));
    cluster.expect_fields(item, r#"{"sold": true}"#);
    let renamed = format_item("static version = 2; isSold = false; migrate() {}");
    cluster.expect_refusal(&renamed, "removes Item.sold and adds Item.isSold");
    let converted = "static version = 3; isSold = false; migrate() { this.isSold = this.sold; }";
    cluster.deploy(&format_item(converted));
    cluster.expect_fields(item, r#"{"isSold": true, "sold": true}"#);
    cluster.deploy(&format_item(&format!("{converted} fee = 0;")));
}

#[test]
fn a_property_that_moves_to_another_path_needs_a_migration() {
    let layouts = [
        "a: { title?: string; sold?: true; b: {} } = { b: {} }; c: { title?: string } = {};",
        "a: { title?: string; b: {} } = { b: {} }; c: { title?: string } = {}; sold = false;",
        "a: { title?: string; b: {} } = { b: {} }; c: { title?: string; sold?: true } = {};",
        "a: { title?: string; b: { n?: 1; sold?: true } } = { b: {} }; c: { title?: string } = {};",
    ]
    .map(|layout| layout.replacen("b: {} } =", "b: { n?: 1 } } =", 1));
    for old_members in &layouts {
        for new_members in layouts.iter().filter(|other| *other != old_members) {
            let mut cluster = store_item(old_members).0;
            cluster.expect_refusal(&format_item(new_members), "sold, which loses a renamed value");
            cluster.deploy(&format_item(&format!(
                "static version = 2; {new_members} migrate() {{ this.c.sold = this.a.sold; }}"
            )));
        }
    }
}

#[test]
fn an_entry_that_no_migration_has_converted_is_not_read() {
    for (old_field, write, new_field, union_field, read) in [
        ("Map<string, string>", "set('a', '1')", "Map<string, number>", "Map<string, string | number>", "get('a')"),
        ("Map<string, 1>", "set('1', 1)", "Map<number, 1>", "Map<string | number, 1>", "has(1)"),
        ("List<string>", "append('1')", "List<number>", "List<string | number>", "slice()"),
    ] {
        let (mut cluster, item) = store_item(&format!(
            "entries = new Persistent{old_field}(); async fill() {{ await this.entries.{write}; }}"
        ));
        cluster.harness.call_on(item, "fill", &[]).unwrap();
        let format_source = |field| {
            format_item(&format!(
                "static version = 2; entries = new Persistent{field}(); migrate() {{ this.entries; }}
                 get() {{ return this.entries.{read}; }}"
            ))
        };
        cluster.deploy(&format_source(new_field));
        expect_failure(cluster.harness.call_on(item, "get", &[]), ErrorCode::InvalidValue, "declare a union");
        cluster.deploy(&format_source(union_field));
        cluster.harness.call_on(item, "get", &[]).unwrap();
    }
}

#[test]
fn converted_entries_are_read() {
    let (mut cluster, item) = store_item("m = new PersistentMap<string, string>(); fill() { this.m.set('1', '5'); }");
    cluster.harness.call_on(item, "fill", &[]).unwrap();
    cluster.deploy(&format_item(
        "static version = 2; m = new PersistentMap<number, number>(); get() { return this.m.scan(); }
         async migrate() { for (const [key, value] of await this.m.scan()) { this.m.delete(key); this.m.set(+key, +value); } }",
    ));
    expect_json(cluster.harness.call_on(item, "get", &[]), "[[1, 5]]");
}

#[test]
fn entries_are_checked_only_if_a_removed_collection_may_have_moved() {
    let format_source = |members: &str| {
        let item = format_item(&format!(
            "grants = new PersistentMap<number, Access>(); get() {{ return this.grants.get(1); }} {members}"
        ));
        format!("enum Access {{ Read = 1, Write = 2 }} {item}")
    };
    let mut cluster = Cluster::new(&format_source(
        "notes = new PersistentMap<number, string>();
         fill() { this.notes.set(1, ''); this.grants.set(1, Access.Read | Access.Write); }",
    ));
    let item = cluster.create_item();
    cluster.harness.call_on(item, "fill", &[]).unwrap();
    cluster.deploy(&format_source(""));
    expect_json(cluster.harness.call_on(item, "get", &[]), "3");
    cluster.deploy(&format_source(
        "static version = 2; migrate() { const { notes } = this; delete this.notes; this.grants = notes; }",
    ));
    expect_failure(cluster.harness.call_on(item, "get", &[]), ErrorCode::InvalidValue, "declare a union");
}

#[test]
fn a_step_that_only_uses_a_stale_object_does_not_recompute_it() {
    for (initializer, read, write) in [
        ("{ sum: 0 }", "this.mills.sum", "this.mills.sum = 10 * this.cents;"),
        ("new Counter(0)", "this.mills.get()", "this.mills.add(10 * this.cents - await this.mills.get());"),
        ("new PersistentMap<number, number>()", "this.mills.get(1)", "this.mills.set(1, 10 * this.cents);"),
    ] {
        let format_source = |version, step: &str| {
            format_item(&format!(
                "static version = {version}; cents = 5; mills = {initializer}; getMills() {{ return {read}; }}
                 async migrate(from: number) {{ if (from < 2) {write} {step} }}"
            ))
            .replace("{ ...this }", "this.cents")
        };
        let (mut cluster, item) = roll_back_item("cents = 5; pay() { this.cents++; }", &format_source(2, ""));
        for step in ["Boolean(this.mills);", &format!("if (Number(from) < 2) {write} Boolean(this.mills);")] {
            cluster.expect_refusal(&format_source(3, step), "Item.mills may be stale");
        }
        cluster.deploy(&format_source(3, &format!("if (!this.mills) this.mills = {initializer};")));
        expect_failure(
            cluster.harness.call_on(item, "getMills", &[]),
            ErrorCode::InvalidValue,
            "`this.mills = this.mills`",
        );
        cluster.deploy(&format_source(3, write));
        expect_json(cluster.harness.call_on(item, "getMills", &[]), "60");

        let (mut cluster, item) = roll_back_item("cents = 5; pay() { this.cents++; }", &format_source(2, ""));
        let aliased_write = write.replace("this.mills", "alias");
        cluster
            .deploy(&format_source(3, &format!("const alias = this.mills; {aliased_write} this.mills = this.mills;")));
        expect_json(cluster.harness.call_on(item, "getMills", &[]), "60");
    }
}

#[test]
fn a_renumbered_enum_member_that_the_migration_has_left_is_not_read() {
    for (declaration, fill, read, partial_step, step) in [
        (
            "= new PersistentMap<number, State>()",
            "for (let key = 0; key < 1500; key++) $.set(key, key === 1400 ? State.Sold : State.Free);",
            "await $.get(1400)",
            "$.set(-1, State.Reserved);",
            "$.set(1400, State.Sold);",
        ),
        (
            "= new PersistentMap<State, number>()",
            "$.set(State.Sold, 1); $.set(State.Free, 1);",
            "(await $.scan())[1][0]",
            "$.set(State.Free, 1);",
            "$.delete(1); $.set(State.Sold, 1);",
        ),
        (
            "= new PersistentMap<number, { state: State; kind: Kind; count: number }>()",
            "for (const state of [State.Free, State.Sold]) $.set(state, { state, kind: Kind.Album, count: 1 });",
            "(await $.get(1)).state",
            "$.delete(2);",
            "$.set(1, { ...await $.get(1), state: State.Sold });",
        ),
        (
            "= new PersistentList<State>()",
            "await $.append(State.Sold);",
            "(await $.slice())[0]",
            "await $.append(State.Free);",
            "$ = new PersistentList(); await $.append(State.Sold);",
        ),
        (": State[] = []", "$.push(State.Free, State.Sold);", "$[1]", "$.push(State.Reserved);", "$[1] = State.Sold;"),
        (": State = State.Free", "$ = State.Sold;", "$", "if ($ > 5) $ = State.Free;", "$ = State.Sold;"),
    ] {
        let format_source = |members, version, step: &str| {
            let item = format_item(&format!(
                "static version = {version}; states {declaration}; async fill() {{ {fill} }}
                 async getState() {{ return {read}; }} async migrate() {{ {step} }}"
            ));
            format!("enum State {{ {members} }} enum Kind {{ Song, Album }} {}", item.replace('$', "this.states"))
        };
        let mut cluster = Cluster::new(&format_source("Free, Sold", 1, ""));
        let items = [(); 2].map(|()| cluster.create_item());
        items.iter().for_each(|&item| drop(cluster.harness.call_on(item, "fill", &[]).unwrap()));
        cluster.deploy(&format_source("Free, Reserved, Sold", 2, partial_step));
        let result = cluster.harness.call_on(items[0], "getState", &[]);
        expect_failure(result, ErrorCode::InvalidValue, "still has the old value of State.Sold");
        for (item, step, expected) in [(items[0], step, "2"), (items[1], "$ = $;", "1")] {
            cluster.deploy(&format_source("Free, Reserved, Sold", 2, &format!("{partial_step} {step}")));
            expect_json(cluster.harness.call_on(item, "getState", &[]), expected);
        }
    }
}

#[test]
fn a_renumbered_enum_member_is_found_after_a_move_or_an_undone_write() {
    let tried_step = "await tryCall(getRef(this)).convertAndFail();";
    for (declaration, fill, read, partial_step, step) in [
        (": State[] = [State.Free, State.Sold]", "", "$[0]", "$.shift();", "$[0] = State.Sold;"),
        (": State[] = [State.Free, State.Sold]", "", "$[2]", "$.unshift(State.Reserved);", "$[2] = State.Sold;"),
        (": { state: State }[] = [{ state: 0 }, { state: 1 }]", "", "$[0].state", "$.reverse();", "$[0].state++;"),
        ("= new Set<State>([0, 1])", "", "[...$][0]", "$.delete(0);", "$.delete(1); $.add(State.Sold);"),
        ("= new Map<number, State>([[7, 0], [8, 1]])", "", "$.get(8)", "$.delete(7);", "$.set(8, State.Sold);"),
        (
            "= new Map<State, number>([[0, 0], [1, 2]])",
            "",
            "$.get(State.Sold)",
            "$.delete(0);",
            "$.set(State.Sold, $.get(1)); $.set(State.Reserved, 0);",
        ),
        (
            ": Partial<Record<State, number>> = { 1: 2 }",
            "",
            "$[State.Sold]",
            "$[State.Free] = 0;",
            "$[State.Sold] = $[1]; $[State.Reserved] = 2;",
        ),
        (": State = State.Sold", "", "$", tried_step, "$ = State.Sold;"),
        ("= new PersistentMap<number, State>()", "$.set(7, 1);", "await $.get(7)", tried_step, "$.set(7, State.Sold);"),
    ] {
        let format_source = |members, version, migration: &str| {
            let item = format_item(&format!(
                "static version = {version}; states {declaration}; fill() {{ {fill} }}
                 convertAndFail() {{ {step} throw new Error(); }}
                 async getState() {{ return {read}; }} async migrate() {{ {migration} }}"
            ));
            format!("enum State {{ {members} }} {}", item.replace('$', "this.states"))
        };
        let mut cluster = Cluster::new(&format_source("Free, Sold", 1, ""));
        let item = cluster.create_item();
        cluster.harness.call_on(item, "fill", &[]).unwrap();
        cluster.deploy(&format_source("Free, Reserved, Sold", 2, partial_step));
        let result = cluster.harness.call_on(item, "getState", &[]);
        expect_failure(result, ErrorCode::InvalidValue, "still has the old value of State.Sold");
        cluster.deploy(&format_source("Free, Reserved, Sold", 2, &format!("{partial_step} {step}")));
        expect_json(cluster.harness.call_on(item, "getState", &[]), "2");
    }
}

#[test]
fn a_step_must_write_each_part_of_a_stale_field() {
    for (initializer, read, partial_write, write) in [
        ("{ sum: 0 }", "$.sum", "if ($.sum === 0) $.sum = @;", "$.sum = @;"),
        ("{ sum: 0 }", "$.sum", "$.sum = $.sum || @;", "$.sum = @;"),
        ("{ sum: 0, note: '' }", "$.sum", "$.note = 'new';", "$.sum = @; $.note = 'new';"),
        ("{ sum: 0, mean: 0 }", "$.sum", "$.sum = @;", "$.sum = @; $.mean = NaN;"),
        ("{ sum: 0, date: new Date(0) }", "$.sum", "$.sum = @;", "$.sum = @; $.date = new Date(@);"),
        ("[0]", "$[0]", "$.push(@);", "$.length = 0; $.push(@);"),
        ("new Map<number, number>()", "$.get(1)", "$.set(2, @);", "$.set(1, @);"),
        ("new Set<number>()", "[...$][0]", "$.add(@);", "$.clear(); $.add(@);"),
        ("new Date(0)", "+$", "if (+$ === 0) $.setTime(@);", "$ = new Date(@);"),
        ("new Counter(0)", "$.get()", "if (await $.get() === 0) $.add(@);", "await $.set(@);"),
        ("new PersistentMap<number, number>()", "$.get(1)", "if (!await $.has(1)) $.set(1, @);", "$.set(1, @);"),
        (
            "new PersistentList<number>()",
            "(await $.slice())[0]",
            "await $.append(@);",
            "$ = new PersistentList(); await $.append(@);",
        ),
    ] {
        let format_source = |version, step: &str| {
            let members = format!(
                "static version = {version}; cents = 5; mills = {initializer}; async getMills() {{ return {read}; }}
                 async writeAndFail() {{ {write} throw new Error(); }}
                 async migrate(from: number) {{ if (from < 2) {{ {write} }} {step} }}"
            );
            format_item(&members.replace('$', "this.mills").replace('@', "10 * this.cents"))
                .replace("{ ...this }", "this.cents")
        };
        // Without a payment, the step writes the value that is stored.
        for (payment, step, expected) in [(1, write, "60"), (0, write, "50"), (1, "$ = $;", "50")] {
            let older = format!("cents = 5; pay() {{ this.cents += {payment}; }}");
            let (mut cluster, item) = roll_back_item(&older, &format_source(2, ""));
            for partial_step in [partial_write, "await tryCall(getRef(this)).writeAndFail();"] {
                cluster.deploy(&format_source(3, partial_step));
                let result = cluster.harness.call_on(item, "getMills", &[]);
                expect_failure(result, ErrorCode::InvalidValue, "`this.mills = this.mills`");
            }
            cluster.deploy(&format_source(3, step));
            expect_json(cluster.harness.call_on(item, "getMills", &[]), expected);
        }
    }
}

#[test]
fn a_step_must_write_a_stale_property_in_each_element_and_no_other_property() {
    for (declaration, fill, entries, store) in [
        (": Price[] = []", "$.push({ cents });", "[...$.entries()]", "$[key] = price;"),
        ("= new PersistentMap<number, Price>()", "$.set(cents, { cents });", "await $.scan()", "$.set(key, price);"),
    ] {
        let format_loop = |condition: &str, step: &str| {
            format!("for (const [key, price] of {entries}) if ({condition}) {{ {step} {store} }}")
        };
        let older = format!(
            "prices {declaration}; constructor() {{ super(); for (const cents of [1, 5]) {fill} }} async pay() {{ {} }}",
            format_loop("true", "price.cents++;")
        );
        let format_source = |version, condition| {
            let members = format!(
                "static version = {version}; fee = 0; {older}
                 async getMills() {{ return ({entries}).map(([, price]) => price.mills); }}
                 async migrate() {{ this.fee = {version}; {} }}",
                format_loop(condition, "price.mills = 10 * price.cents;")
            );
            format_item(&members.replace('$', "this.prices").replace("Price", "{ cents: number; mills?: number }"))
                .replace("{ ...this }", "this.fee")
        };
        let older = older.replace('$', "this.prices").replace("Price", "{ cents: number }");
        let (mut cluster, item) = roll_back_item(&older, &format_source(2, "true"));
        cluster.deploy(&format_source(3, "price.cents < 5"));
        expect_failure(cluster.harness.call_on(item, "getMills", &[]), ErrorCode::InvalidValue, "mills may be stale");
        cluster.deploy(&format_source(3, "true"));
        expect_json(cluster.harness.call_on(item, "getMills", &[]), "[20, 60]");
    }
}

#[test]
fn a_step_can_recompute_a_stale_property_from_any_other_property() {
    for (annotation, initializer, source, target) in [
        ("{ cents: number; @ }", "{ cents: 5 }", "$.cents", "$.net"),
        ("{ net: number; tax: { rate?: number; @ } }", "{ net: 5, tax: {} }", "$.net", "$.tax.net"),
        ("Record<string, { cents: number; @ }>", "{ net: { cents: 5 } }", "$.net.cents", "$.net.net"),
        ("{ cents: number; notes: any; @ }", "{ cents: 5, notes: { net: 1 } }", "$.cents", "$.net"),
    ] {
        let format_source = |version, property, members: &str| {
            let declaration = format!("invoice: {} = {initializer};", annotation.replace('@', property));
            format_item(&format!("static version = {version}; {declaration} {members}")).replace('$', "this.invoice")
        };
        let write = format!("{target} = {source};");
        let mut cluster = Cluster::new(&format_source(1, "net?: number", &format!("computeNet() {{ {write} }}")));
        let item = cluster.create_item();
        cluster.harness.call_on(item, "computeNet", &[]).unwrap();
        cluster.deploy(&format_source(1, "", &format!("pay() {{ {source}++; }}")));
        cluster.harness.call_on(item, "pay", &[]).unwrap();
        let mut run_step = |step: &str| {
            let members = format!("getNet() {{ return {target}; }} migrate() {{ {step} }}");
            cluster.deploy(&format_source(2, "net?: number", &members));
            cluster.harness.call_on(item, "getNet", &[])
        };
        expect_failure(run_step(&format!("{target} ??= {source};")), ErrorCode::InvalidValue, "net may be stale");
        expect_json(run_step(&write), "6");
    }
}

#[test]
fn a_converted_enum_member_can_move_to_another_part_of_its_field() {
    for (declaration, step, list) in [
        (
            "({ kind: 'a'; state: State } | { kind: 'b'; state: State })[] = [{ kind: 'a', state: 1 }, { kind: 'a', state: 2 }]",
            "for (const element of $) element.state++; $[1].kind = 'b';",
            "$.map(({ state }) => state)",
        ),
        (
            "{ open: State[]; closed: State[] } = { open: [1, 2], closed: [] }",
            "$.open[0]++; $.closed.push($.open.pop()! + 1);",
            "[...$.open, ...$.closed]",
        ),
    ] {
        let format_source = |members, migration: &str| {
            let item = format_item(&format!("states: {declaration}; list() {{ return {list}; }} {migration}"));
            format!("enum State {{ {members} }} {}", item.replace('$', "this.states"))
        };
        let mut cluster = Cluster::new(&format_source("Free, Sold, Void", ""));
        let item = cluster.create_item();
        let migration = format!("static version = 2; migrate() {{ {step} }}");
        cluster.deploy(&format_source("Free, Reserved, Sold, Void", &migration));
        expect_json(cluster.harness.call_on(item, "list", &[]), "[2, 3]");
    }
}

#[test]
fn a_moved_enum_member_does_not_pass_for_a_converted_one() {
    for (declaration, list, moving_step, conversions) in [
        (
            ": State[] = [1, 2]",
            "$",
            "$.shift(); $.push(State.Void);",
            &["$[0]++; $[1]++;", "$.splice(0, 2, ...$.map((state) => state + 1));", "$.pop(); $[0] = 3; $.unshift(2);"]
                [..],
        ),
        (": State[] = [1, 2]", "$", "$[0] = $[1]; $[1] = State.Void;", &["$[0] = $[1]; $[1] = State.Void; $ = $;"]),
        (": State[] = [1, 2]", "$", "$[0] = State.Void; $.sort();", &["$[0] = 3; $[1] = 2; $.sort();"]),
        (
            ": { state: State }[] = [{ state: 1 }, { state: 2 }]",
            "$.map(({ state }) => state)",
            "$.shift(); $.push({ state: State.Void });",
            &["for (const element of $) element.state++;"],
        ),
        (
            ": ({ kind: 'a'; value: State } | { kind: 'b'; value: number })[] = [{ kind: 'a', value: 1 }, { kind: 'a', value: 2 }]",
            "$.map(({ value }) => value)",
            "$.shift(); $.push({ kind: 'a', value: State.Void });",
            &["for (const element of $) element.value++;"],
        ),
        ("= new Set<State>([1, 2])", "[...$]", "$.delete(1); $.add(State.Void);", &["$.clear(); $.add(2).add(3);"]),
        (
            "= new Map<number, State>([[7, 1], [8, 2]])",
            "[...$.values()]",
            "$.set(7, $.get(8)); $.set(8, State.Void);",
            &["for (const [key, state] of $) $.set(key, state + 1);"],
        ),
        (
            ": Partial<Record<State, number>>[] = [{ 1: 5 }, { 2: 5 }]",
            "$.flatMap(Object.keys).map(Number)",
            "$.shift(); $.push({ 3: 5 });",
            &["$.forEach((row, index) => { row[index + 2] = row[index + 1]; delete row[index + 1]; });"],
        ),
    ] {
        let format_source = |members, version, step: &str| {
            let item = format_item(&format!(
                "static version = {version}; states {declaration}; list() {{ return {list}; }} migrate() {{ {step} }}"
            ));
            format!("enum State {{ {members} }} {}", item.replace('$', "this.states"))
        };
        for conversion in conversions {
            let mut cluster = Cluster::new(&format_source("Free, Sold, Void", 1, ""));
            let item = cluster.create_item();
            cluster.deploy(&format_source("Free, Reserved, Sold, Void", 2, moving_step));
            let result = cluster.harness.call_on(item, "list", &[]);
            expect_failure(result, ErrorCode::InvalidValue, "still has the old value of State.Void");
            cluster.deploy(&format_source("Free, Reserved, Sold, Void", 2, conversion));
            expect_json(cluster.harness.call_on(item, "list", &[]), "[2, 3]");
        }
    }
}

#[test]
fn another_type_with_the_numbers_of_a_renumbered_enum_needs_no_conversion() {
    for (annotation, value) in [
        ("Use", "1"),
        ("Use | null", "1"),
        ("Use[]", "[1]"),
        ("({ kind: 'use'; value: Use } | { kind: 'state'; value: State })[]", "[{ kind: 'use', value: 1 }]"),
        ("{ value: Use } & { value: number }", "{ value: 1 }"),
        ("Use & { brand?: 'use' }", "1"),
        ("{ value: Use } | { state: State }", "{ value: 1 }"),
        ("{ value: Use; user: string } | { value: State; owner: string }", "{ value: 1, user: '' }"),
        ("{ value: Use; isUse: true } | { value: State; isUse: false }", "{ value: 1, isUse: true }"),
        ("{ value: Use; kind: 7 } | { value: State; kind: 8 }", "{ value: 1, kind: 7 }"),
        ("Map<Use, number>", "new Map([[1, 5]])"),
        ("Partial<Record<Use, number>>", "{ 1: 5 }"),
    ] {
        for (stored_use, deployed_use) in [
            ("enum Use { Radio, Film }", "enum Use { Radio, Film, Game }"),
            ("type Use = 0 | 1;", "type Use = 0 | 1 | 2;"),
            (
                "const Uses = { Radio: 0, Film: 1 } as const; type Use = (typeof Uses)[keyof typeof Uses];",
                "const Uses = { Radio: 0, Film: 1, Game: 2 } as const; type Use = (typeof Uses)[keyof typeof Uses];",
            ),
        ] {
            let format_source = |members, declaration, version, step| {
                let item = format_item(&format!(
                    "static version = {version}; terms: {{ state: Use | State; use: {annotation} }} = {{ state: 1, use: {value} }};
                     getState() {{ return this.terms.state; }} migrate() {{ {step} }}"
                ));
                format!("enum State {{ {members} }} {declaration} {item}")
            };
            let mut cluster = Cluster::new(&format_source("Free, Sold", stored_use, 1, ""));
            let item = cluster.create_item();
            cluster.deploy(&format_source("Free, Reserved, Sold", deployed_use, 2, "this.terms.state ??= 0;"));
            let result = cluster.harness.call_on(item, "getState", &[]);
            expect_failure(result, ErrorCode::InvalidValue, "still has the old value of State.Sold");
            cluster.deploy(&format_source("Free, Reserved, Sold", deployed_use, 2, "this.terms.state = State.Sold;"));
            expect_json(cluster.harness.call_on(item, "getState", &[]), "2");
        }
    }
}

/// Makes the field `mills` of an object stale. The result runs a step on that object, and evaluates `read`.
fn prepare_stale_field(
    initializer: &str,
    first_step: &str,
    read: &str,
) -> impl FnMut(&str) -> Result<Value, Failure> + use<> {
    let members = format!(
        "cents = 5; mills = {initializer}; async getMills() {{ return {read}; }}
         async rewriteAndFail() {{ {first_step} throw new Error(); }}
         async migrate(from: number) {{ if (from < 2) {{ {first_step} }} STEP }}"
    );
    let format_source = move |version, step: &str| {
        let members = members.replace("STEP", step).replace('$', "this.mills").replace('@', "10 * this.cents");
        format_item(&format!("static version = {version}; {members}")).replace("{ ...this }", "this.cents")
    };
    let (mut cluster, item) = roll_back_item("cents = 5; pay() { this.cents++; }", &format_source(2, ""));
    move |step| {
        cluster.deploy(&format_source(3, step));
        cluster.harness.call_on(item, "getMills", &[])
    }
}

#[test]
fn a_copy_of_a_stale_element_does_not_replace_it() {
    for class in ["Map", "PersistentMap"] {
        for copy in ["~", "({ ...~ })", "structuredClone(~)", "JSON.parse(JSON.stringify([~], null, 2))[0]"] {
            let format_step = |write: &str| {
                format!("{{ const copy = {}; {write} $.set(0, copy); }}", copy.replace('~', "(await $.get(0))"))
            };
            // The unit gets the value that is stored.
            let [unit_step, sum_step] = ["copy.unit = 1;", "copy.sum = @;"].map(format_step);
            for (step, expected) in [
                (format!("{unit_step} {sum_step}"), "60"),
                (format!("{unit_step} $.set(0, {});", copy.replace('~', "{ sum: @, unit: 1 }")), "60"),
                (format!("{unit_step} $ = $;"), "50"),
            ] {
                let mut run_step = prepare_stale_field(
                    &format!("new {class}<number, {{ sum: number; unit: number }}>()"),
                    "$.set(0, { sum: @, unit: 1 });",
                    "(await $.get(0)).sum",
                );
                for suffix in ["", "await tryCall(getRef(this)).rewriteAndFail();"] {
                    let result = run_step(&format!("{unit_step} {suffix}"));
                    expect_failure(result, ErrorCode::InvalidValue, ".sum may be stale");
                }
                expect_json(run_step(&step), expected);
            }
        }
    }
}

#[test]
fn a_stale_key_does_not_remain_with_an_emptied_value() {
    for (initializer, fill, lists, empty, clear) in [
        ("new Map<number, number[]>()", "$.set(@, [1]);", "[...$.values()]", "list.length = 0;", "$.clear();"),
        (
            "{} as Record<number, Set<number>>",
            "$[@] = new Set([1]);",
            "Object.values($)",
            "list.clear();",
            "delete $[50];",
        ),
        ("[] as { sums: number[] }[]", "$.push({ sums: [@] });", "$", "list.sums.length = 0;", "$.length = 0;"),
    ] {
        let partial_step = format!("for (const list of {lists}) {empty} {fill}");
        for (step, expected) in [(format!("{clear} {fill}"), "1"), (format!("{partial_step} $ = $;"), "2")] {
            let mut run_step = prepare_stale_field(initializer, fill, &format!("{lists}.length"));
            expect_failure(run_step(&partial_step), ErrorCode::InvalidValue, "`this.mills = this.mills`");
            expect_json(run_step(&step), expected);
        }
    }
}

#[test]
fn a_step_can_empty_a_value_whose_key_is_declared_or_written() {
    for (initializer, list, step, expected) in [
        ("{ sums: [] as number[] }", "$.sums", "$.sums.length = 0;", "[]"),
        ("[[]] as [number[]]", "$[0]", "$[0].length = 0;", "[]"),
        ("[[]] as number[][]", "$[0]", "$[0].length = 0; $[0].push(@);", "[60]"),
        ("new Map<number, number[]>([[0, []]])", "$.get(0)", "$.set(0, []);", "[]"),
    ] {
        expect_json(prepare_stale_field(initializer, &format!("{list}.push(@);"), list)(step), expected);
    }
}

#[test]
fn a_property_with_the_same_name_does_not_hide_a_stale_one() {
    for (declaration, price) in [
        (
            "({ kind: 'a'; net: number } | { kind: 'b'; cents: number; @ })[] = [{ kind: 'a', net: 1 }, { kind: 'b', cents: 5 }]",
            "this.deals[1]",
        ),
        (
            "{ a: { price: { net: number } }; b: { price: { cents: number; @ } } } = { a: { price: { net: 1 } }, b: { price: { cents: 5 } } }",
            "this.deals.b.price",
        ),
        ("[{ net: number }, { cents: number; @ }] = [{ net: 1 }, { cents: 5 }]", "this.deals[1]"),
    ] {
        let format_source = |version, property, members: &str| {
            let declaration = declaration.replace('@', property);
            format_item(&format!("static version = {version}; deals: {declaration}; {members}")).replace('$', price)
        };
        let mut cluster = Cluster::new(&format_source(1, "", ""));
        let item = cluster.create_item();
        for (property, members) in [("net?: number", "pay() { $.net = $.cents; }"), ("", "pay() { $.cents++; }")] {
            cluster.deploy(&format_source(1, property, members));
            cluster.harness.call_on(item, "pay", &[]).unwrap();
        }
        cluster.expect_refusal(&format_source(1, "net?: number", ""), "Item.deals.net may be stale");
        let mut run_step = |step: &str| {
            cluster.deploy(&format_source(
                2,
                "net?: number",
                &format!("getNet() {{ return $.net; }} migrate() {{ {step} }}"),
            ));
            cluster.harness.call_on(item, "getNet", &[])
        };
        expect_failure(run_step("$.net ??= $.cents;"), ErrorCode::InvalidValue, "net may be stale");
        expect_json(run_step("$.net = $.cents;"), "6");
    }
}
