//! Mistakes that TypeScript accepts, or that an unchecked program can make. None may commit a wrong result.

use vatline_model::ErrorCode;

use crate::harness::*;

/// Returns a harness whose method `run{index}` has the body at that index, and starts with filled collections.
fn start_with_bodies<'a>(bodies: impl Iterator<Item = &'a str>) -> Harness {
    let methods = bodies.enumerate().map(|(index, body)| {
        format!("async run{index}() {{ const {{ map, list, counter, peer }} = this as any; {body} }}\n")
    });
    Harness::new(&format!(
        "class Peer extends Persistent {{ owner = ''; isAllowed() {{ return false; }} }}
         export default class Root extends Persistent {{
           map = new PersistentMap<string, any>(); list = new PersistentList<any>(); counter = new Counter(0); peer: any;
           async reset() {{
             this.map = new PersistentMap(); this.list = new PersistentList(); this.peer = await create(Peer, []);
             this.map.set('a', {{ sold: 0, tags: [], at: new Date(0) }});
             await this.list.append({{ sold: 0 }});
           }}
           async isListed(key: string) {{ return await this.map.has(key); }}
           {}
         }}",
        String::from_iter(methods)
    ))
}

#[track_caller]
fn expect_refusals(code: ErrorCode, cases: &[(&str, &str)]) {
    let mut harness = start_with_bodies(cases.iter().map(|(body, _)| *body));
    for (index, (body, message_part)) in cases.iter().enumerate() {
        println!("body={body}");
        harness.expect_success("reset");
        harness.expect_failure(&format!("run{index}"), code, message_part);
    }
}

#[track_caller]
fn expect_results(cases: &[(&str, &str)]) {
    let mut harness = start_with_bodies(cases.iter().map(|(body, _)| *body));
    for (index, (body, expected_json)) in cases.iter().enumerate() {
        println!("body={body}");
        harness.expect_success("reset");
        harness.expect_result(&format!("run{index}"), expected_json);
    }
}

#[test]
fn lost_change_of_an_entry_aborts() {
    expect_refusals(
        ErrorCode::InvalidValue,
        &[
            ("(await map.get('a')).sold++;", r#"Root.map["a"]"#),
            ("(await map.get('a')).tags.push(1);", r#"Root.map["a"]"#),
            ("(await map.get('a')).at.setTime(1);", r#"Root.map["a"]"#),
            ("(await map.get('a')).sold = () => 1;", r#"Root.map["a"]"#),
            ("for (const [, entry] of await map.scan()) entry.sold++;", r#"Root.map["a"]"#),
            ("(await list.slice())[0].sold++;", "Root.list[0]"),
            ("const entry = { sold: 0 }; map.set('b', entry); entry.sold++;", r#"Root.map["b"]"#),
            ("const entry = { sold: 0 }; await list.append([entry]); entry.sold++;", "Root.list[1]"),
            ("const entry = await map.get('a'); entry.sold++; await list.append(entry);", r#"Root.map["a"]"#),
            ("(await map.get('a')).sold++; map.set('a', { ...await map.get('a'), tags: [1] });", r#"Root.map["a"]"#),
            (
                "const from = await map.get('a'), to = await map.get('a'); from.sold--; to.sold++;
             map.set('a', from); map.set('a', to);",
                r#"Root.map["a"]"#,
            ),
        ],
    );
}

#[test]
fn stored_change_of_an_entry_commits() {
    expect_results(&[
        ("const entry = await map.get('a'); entry.sold++; map.set('a', entry); return (await map.get('a')).sold;", "1"),
        ("const entry = await map.get('a'); map.delete('a'); return ++entry.sold;", "1"),
        ("return ++structuredClone(await map.get('a')).sold;", "1"),
        ("const entry = [0]; for (entry[0] of [1, 2]) await list.append(entry); return list.slice(1);", "[[1], [2]]"),
        ("const entry = await map.get('a'); this.map = new PersistentMap(); return ++entry.sold;", "1"),
    ]);
}

#[test]
fn result_that_is_never_awaited_aborts() {
    expect_refusals(
        ErrorCode::UnawaitedCall,
        &[
            ("if (!map.has('nobody')) throw new Error(); await peer.isAllowed();", "PersistentMap.has"),
            (
                "const isAbsent = map.get('nobody') === undefined; await peer.isAllowed(); return isAbsent;",
                "PersistentMap.get",
            ),
            ("if (peer.isAllowed()) await map.getSize();", "isAllowed"),
            ("return counter.get() < 1;", "Counter.get"),
            ("return list.getLength() === 0;", "PersistentList.getLength"),
            ("if (!this.isListed('nobody')) throw new Error(); await peer.isAllowed();", "used as a condition"),
            (
                "const keys = ['nobody'].filter(async (key) => await map.has(key)); await map.getSize(); return keys;",
                "used as a condition",
            ),
            ("return (async () => 5)() as any > 1;", "used as a condition"),
        ],
    );
    expect_results(&[
        (
            "const [first, second] = [map.has('a'), peer.isAllowed()]; return [await second, await first];",
            "[false, true]",
        ),
        ("list.append(1); counter.set(2); return counter.get();", "2"),
        ("let cached: any; const load = () => cached ||= this.isListed('a'); load(); return load();", "true"),
    ]);
}

#[test]
fn references_counters_and_collections_are_not_data() {
    expect_refusals(
        ErrorCode::MethodNotAllowed,
        &[
            ("return peer.owner ? 1 : 2;", "Peer.owner is a field"),
            ("return send(peer).owner ? 1 : 2;", "Peer.owner is a field"),
            ("return peer.undeclared ? 1 : 2;", "undeclared"),
            ("return typeof peer.isListed;", "isListed"),
        ],
    );
    expect_refusals(
        ErrorCode::InvalidValue,
        &[
            ("return JSON.stringify({ peer });", "a reference to Peer"),
            ("return JSON.stringify(counter);", "Root.counter"),
            ("return JSON.stringify(list);", "Root.list"),
            ("return JSON.stringify(this);", "Root.map"),
            ("return { ...peer };", "cannot be enumerated"),
            ("return Object.entries(map);", "cannot be enumerated"),
            ("return counter < 1;", "Root.counter"),
            ("return `${counter}`;", "Root.counter"),
            ("return map.size === 0;", r#"has no property "size""#),
            ("return Array.from(list);", r#"has no property "length""#),
            ("return list[0];", r#"has no property "0""#),
        ],
    );
    expect_results(&[
        ("return ['isAllowed', 'owner', 'isListed'].map((name) => name in peer);", "[true, false, false]"),
        ("return (await Promise.all([map, peer])).length;", "2"),
    ]);
    expect_refusals(ErrorCode::ApplicationError, &[("throw this;", "map: [PersistentMap], list: [PersistentList]")]);
}

#[test]
fn unknown_options_and_surplus_arguments_are_refused() {
    expect_refusals(
        ErrorCode::InvalidArgument,
        &[
            ("send(peer, { delay: 3600000 } as any).isAllowed();", r#"send: unknown option "delay""#),
            ("new Counter(0, { minimum: 0 } as any);", r#"unknown option "minimum""#),
            ("new Counter(0, 0 as any);", "must be a plain object"),
            ("new Counter(0, { min: Infinity });", "min must be a safe integer"),
            ("await map.scan({ suffix: 'a' });", r#"unknown option "suffix""#),
            ("await map.scan('b');", "must be a plain object"),
            ("await map.scan({ reverse: 'false' });", "reverse must be a boolean"),
            ("await create(Peer, [], { newvat: true } as any);", r#"unknown option "newvat""#),
            ("new (PersistentMap as any)([['a', 1]]);", "at most 0 arguments"),
            ("new (PersistentList as any)([1]);", "at most 0 arguments"),
            ("await list.append(1, 2);", "at most 1 arguments"),
        ],
    );
}

#[test]
fn property_that_the_value_format_lacks_is_refused() {
    expect_refusals(
        ErrorCode::InvalidValue,
        &[
            ("this.peer = Object.assign([1, , 2], { total: 3 });", "Root.peer.total"),
            ("this.peer = Object.assign(new Uint8Array(1e6), { codec: 'flac' });", "Root.peer.codec"),
            ("return Object.assign(new Uint8Array(), { codec: 'flac' });", ".codec"),
            ("this.peer = Object.assign(new Set(), { 0: 1 });", "Root.peer.0"),
            ("const totals: any = new Map(); totals['a'] = 1; map.set('b', { totals });", ".totals.a"),
        ],
    );
}

#[test]
fn awaited_lookup_sees_the_writes_of_concurrent_callbacks() {
    expect_results(&[
        (
            "await Promise.all([700, 200, 100].map(async (amount) => map.set('k', (await map.get('k') ?? 0) + amount)));
             return map.get('k');",
            "1000",
        ),
        ("return Promise.all([1, 2].map(async () => await map.has('a') && !map.delete('a')));", "[true, false]"),
        (
            "const [first, second] = [map.has('b'), map.has('a')]; await first; map.delete('a'); return second;",
            "true",
        ),
        ("const results = Promise.all([map.has('b'), map.has('a')]); map.delete('a'); return results;", "[false, true]"),
    ]);
}
