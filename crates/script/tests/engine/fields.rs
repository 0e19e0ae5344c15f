use vatline_model::{ErrorCode, InvocationKind, KeySpace, decode_counter};

use crate::harness::*;

#[test]
fn reads_only_touched_fields_and_writes_only_changed_ones() {
    let mut harness = Harness::new(
        "export default class Root extends Persistent {
           count = 1; same = 'a'; tags: string[] = []; unread = 0; #secret = 1; nested = { list: [1] };
           update() { this.count += 1; this.same = 'a'; this.tags.length; this.nested.list.push(2); this.helper(); }
           helper() {}
           dump() { return { ...this }; }
         }",
    );
    harness.expect_success("update");
    assert_eq!(harness.list_touched_columns(), [vec!["", "count", "same", "tags", "nested"], vec!["count", "nested"]]);
    harness.expect_result("dump", r#"{"count": 2, "same": "a", "tags": [], "unread": 0, "nested": {"list": [1, 2]}}"#);
}

#[test]
fn private_inherited_optional_and_undeclared_fields_persist() {
    let mut harness = Harness::new(
        "class Base extends Persistent { #secret = 1; bump() { return ++this.#secret; } }
         export default class Root extends Base {
           #secret = 10; optional?: number; _size = 0; removed?: number = 5;
           get size() { return this._size; }
           set size(value: number) { this._size = value * 2; }
           change() { this.#secret += this.bump(); (this as any).é = 3; this.size = 4; delete this.removed; }
           read() { return [this.#secret, this.bump(), (this as any).é, this.size, 'optional' in this, 'removed' in this]; }
         }",
    );
    let row = harness.store.rows.iter().find(|(address, _)| address.key.is_in(KeySpace::Object)).unwrap().1;
    assert_eq!(row.get_column(b"optional"), None);
    harness.expect_success("change");
    harness.expect_result("read", "[12, 3, 3, 8, true, false]");
}

#[test]
fn unsupported_values_name_their_path() {
    let mut harness = Harness::new(
        "class Point { x = 1; }
         // It hides a value from the compiler's own checks.
         function identity(value: unknown) { return value; }
         export default class Root extends Persistent {
           data: any; #hidden: any; counter = new Counter(0);
           storeFunction() { this.data = identity({ list: [1, () => 1] }); }
           storeCycle() { this.data = { inner: {} }; this.data.inner.self = this.data; }
           storePromise() { this.#hidden = identity(new Map([['key', Promise.resolve(1)]])); }
           storeInstance() { this.data = identity([new Point()]); }
           storeThis() { this.data = identity(this); }
           storeGetter() { this.data = identity({ get x() { return 1; } }); }
           nestCounter() { this.data = identity({ counter: new Counter(0) }); }
           aliasCounter() { this.data = this.counter; }
           returnSymbol() { return { key: Symbol() }; }
           passFunction() { return (getRef(this) as any).returnSymbol([() => 1]); }
           construct() { Reflect.construct(Root, []); }
         }",
    );
    for (method, message) in [
        ("storeFunction", "Root.data.list[1]: a value of type function"),
        ("storeCycle", "Root.data.inner.self: the value contains a cycle"),
        ("storePromise", "Root.#hidden.values()[0]: a promise"),
        ("storeInstance", "Root.data[0]: a value of type Point"),
        ("storeThis", "use getRef(this)"),
        ("storeGetter", "Root.data.x: an accessor"),
        ("nestCounter", "Root.data.counter: a Counter can only be a field"),
        ("aliasCounter", "cannot be in two fields"),
        ("returnSymbol", "the result of Root.returnSymbol.key"),
        ("passFunction", "returnSymbol: arguments[0][0]"),
        ("construct", "use await create"),
    ] {
        harness.expect_failure(method, ErrorCode::InvalidValue, message);
    }
}

#[test]
fn counter_adds_without_reading_and_enforces_bounds() {
    let mut harness = Harness::new(
        "export default class Root extends Persistent {
           stock = new Counter(5, { min: 0, max: 10 }); total = new Counter(Number.MAX_SAFE_INTEGER); moved?: Counter;
           take() { this.stock.add(-2); }
           read() { return this.stock.get(); }
           async reset() { await this.stock.set(10); this.stock.add(-1); return this.stock.get(); }
           dipBelow() { try { this.stock.add(-100); this.stock.add(100); } catch {} }
           setAbove() { return this.stock.set(11); }
           overflow() { this.total.add(1); }
           addFraction() { this.stock.add(0.5); }
           swap() { [this.stock, this.total] = [this.total, this.stock]; return Promise.all([this.stock.get(), this.total.get()]); }
         }",
    );
    harness.expect_success("take");
    assert_eq!(harness.list_touched_columns(), [vec!["", "stock"], vec![]]);
    assert_eq!(harness.trace.additions.len(), 1);
    harness.expect_result("read", "3");
    harness.expect_result("reset", "9");
    harness.expect_failure("dipBelow", ErrorCode::CounterOutOfBounds, "Root.stock would be below min=0");
    harness.expect_failure("setAbove", ErrorCode::CounterOutOfBounds, "above max=10");
    harness.expect_failure("overflow", ErrorCode::CounterOutOfBounds, "above max=9007199254740991");
    harness.expect_failure("addFraction", ErrorCode::InvalidArgument, "safe integer");
    harness.expect_result("swap", "[9007199254740991, 9]");
    harness.expect_result("read", "9007199254740991");
}

#[test]
fn query_fails_at_each_kind_of_write() {
    let mut harness = Harness::new(
        "export default class Root extends Persistent {
           value = 1; tags = [1]; counter = new Counter(0); map = new PersistentMap<string, number>(); list = new PersistentList<number>();
           read() { this.value = 1; return [this.value, this.tags]; }
           assign() { this.value = 2; }
           mutate() { this.tags.push(2); }
           add() { try { this.counter.add(1); } catch {} }
           replaceCounter() { this.counter = new Counter(0); }
           setEntry() { this.map.set('a', 1); }
           append() { return this.list.append(1); }
           sendMessage() { send(getRef(this)).read(); }
           createObject() { return create(Root, []); }
           createFacet() { return facet(this, []); }
           destroySelf() { destroy(this); }
           static queries = ['read', 'assign', 'mutate', 'add', 'replaceCounter', 'setEntry', 'append', 'sendMessage',
             'createObject', 'createFacet', 'destroySelf'];
         }",
    );
    expect_json(harness.query("read"), "[1, [1]]");
    for method in
        "assign mutate add replaceCounter setEntry append sendMessage createObject createFacet destroySelf".split(' ')
    {
        expect_failure(harness.query(method), ErrorCode::ReadOnly, "a query cannot");
    }
}

#[test]
fn destroy_removes_all_rows_and_updates_the_class_count() {
    let mut harness = Harness::new(
        "class Child extends Persistent {
           map = new PersistentMap<number, number>();
           constructor() { super(); this.map.set(1, 1); }
           share() { return facet(this, ['remove']); }
           remove() { destroy(this); }
         }
         export default class Root extends Persistent {
           async make() { return (await create(Child, [])).share(); }
           async useAfterDestroy() { const child = await create(Child, []); await child.remove(); await child.share(); }
         }",
    );
    let count_children = |harness: &Harness| {
        let row = harness.store.rows.iter().find(|(address, _)| address.key.is_in(KeySpace::ClassCount)).unwrap().1;
        decode_counter(row.get_column(b"Child"))
    };
    let count_rows =
        |harness: &Harness| [KeySpace::Object, KeySpace::Entry, KeySpace::Facet].map(|space| harness.count_rows(space));
    let child = harness.call_for_reference("make", &[]);
    assert_eq!((count_children(&harness), count_rows(&harness)), (1, [2, 1, 1]));
    harness.call_on(child, "remove", &[]).unwrap();
    assert_eq!((count_children(&harness), count_rows(&harness)), (0, [1, 0, 0]));
    expect_failure(harness.call_on(child, "remove", &[]), ErrorCode::ObjectDestroyed, "Child(");
    harness.expect_failure("useAfterDestroy", ErrorCode::ObjectDestroyed, "destroyed");
}

#[test]
fn inspect_describes_stored_fields_and_root_is_created_once() {
    let mut harness = Harness::new(
        "export default class Root extends Persistent {
           name = 'a'; counter = new Counter(3, { min: 0 }); map = new PersistentMap<number, number>();
           change() { this.name = 'b'; this.map.set(1, 2); }
         }",
    );
    harness.expect_success("change");
    decode_execution(harness.execute(InvocationKind::CreateRoot, harness.root, "", &[])).unwrap();
    assert!(harness.trace.writes.is_empty());
    expect_json(
        decode_execution(harness.execute(InvocationKind::Inspect, harness.root, "", &[])),
        r#"{"class": "Root", "version": 1, "deploy": 1, "fields": {"counter": {"type": "Counter", "value": 3, "min": 0},
            "map": {"type": "PersistentMap", "size": 1}, "name": "b"}, "attachments": ["counter", "map"]}"#,
    );
}

#[test]
fn inspect_describes_values_of_any_legal_depth() {
    let mut harness = Harness::new(
        "export default class Root extends Persistent {
           value: any = 0; entries = new PersistentMap<number, any>();
           store(depth: number, isMap: boolean) {
             this.value = new Date(0);
             while (depth--) this.value = isMap ? new Map([[0, this.value]]) : [this.value];
             this.entries.set(0, this.value);
           }
         }",
    );
    for (depth, is_map) in (1..=100).flat_map(|depth| [(depth, false), (depth, true)]) {
        harness.call("store", &[depth.into(), is_map.into()]).unwrap();
        for field in ["", "entries"] {
            let start = vatline_model::ENCODED_UNDEFINED.into();
            let description =
                decode_execution(harness.execute_encoded(InvocationKind::Inspect, harness.root, field, start));
            let json = description.unwrap().to_json().to_string();
            assert!(json.contains("1970") && json.parse::<serde_json::Value>().is_ok(), "depth={depth}, json={json}");
        }
    }
}

#[test]
fn assignment_to_a_derived_object_leaves_the_field() {
    let mut harness = Harness::new(
        "export default class Root extends Persistent {
           count = 1;
           set doubled(value: number) { this.count = 2 * value; }
           preview() {
             const [first, second] = [Object.create(this), Object.create(this)];
             first.count += 1;
             second.doubled = 5;
             return [this.count, first.count, second.count];
           }
         }",
    );
    harness.expect_result("preview", "[1, 2, 10]");
}
