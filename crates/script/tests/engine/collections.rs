use vatline_model::{ErrorCode, KeySpace};
use vatline_script::memory::FetchMode;

use crate::harness::*;

#[test]
fn map_orders_keys_and_reads_its_own_writes() {
    let mut harness = Harness::new(
        "export default class Root extends Persistent {
           map = new PersistentMap<string | number, unknown>();
           async fill() {
             for (const key of ['b', 10, '', -1.5, '\\uffff', '😀', 2, 'a']) this.map.set(key, [key]);
             const before = this.map.get('a');
             this.map.set('a', undefined); this.map.delete('b'); this.map.delete('absent');
             return [await before, await this.map.has('a'), await this.map.has('b'), await this.map.getSize()];
           }
           async keys() { return (await this.map.scan()).map(([key]) => key); }
           range() { return this.map.scan({ start: 2, end: 'a', limit: 2, reverse: true }); }
           overwrite() { this.map.set(2, 'two'); }
           badKey() { this.map.set(NaN, 1); }
           longKey() { return this.map.get('k'.repeat(4001)); }
         }",
    );
    harness.expect_result("fill", r#"[["a"], true, false, 7]"#);
    harness.expect_result("keys", r#"[-1.5, 2, 10, "", "a", "😀", "\uffff"]"#);
    harness.expect_result("range", r#"[["", [""]], [10, [10]]]"#);
    harness.expect_success("overwrite");
    assert_eq!(
        (harness.list_touched_columns(), harness.trace.additions.len()),
        ([vec!["".into(), "map".into()], vec![]], 0)
    );
    harness.expect_failure("badKey", ErrorCode::InvalidArgument, "Root.map");
    harness.expect_failure("longKey", ErrorCode::LimitExceeded, "max_key_bytes=4000");
}

#[test]
fn map_matches_a_model_under_random_operations() {
    for fetch_mode in [FetchMode::Local, FetchMode::Blocking, FetchMode::Repeating] {
        let mut harness = Harness::new(
            "class Table extends Persistent {
               map = new PersistentMap<number, number>(); model = new Map<number, number>();
               async step() {
                 const pick = () => Math.floor(Math.random() * 30) - 10;
                 for (let index = 0; index < 8; index++) {
                   const key = pick();
                   if (Math.random() < 0.6) { this.map.set(key, index); this.model.set(key, index); }
                   else { this.map.delete(key); this.model.delete(key); }
                 }
                 const [start, end, key, limit, reverse] = [pick(), pick(), pick(), pick() + 10, Math.random() < 0.5];
                 const entries = [...this.model].filter(([key]) => key >= start && key < end).sort((a, b) => a[0] - b[0]);
                 return [
                   await Promise.all([this.map.getSize(), this.map.get(key), this.map.scan({ start, end, limit, reverse })]),
                   [this.model.size, this.model.get(key), (reverse ? entries.reverse() : entries).slice(0, limit)],
                 ];
               }
             }
             export default class Root extends Persistent {
               table?: Ref<Table>;
               async step() { this.table ??= await create(Table, [], { newVat: true }); return this.table.step(); }
             }",
        );
        harness.store.fetch_mode = fetch_mode;
        for _ in 0..200 {
            let result = harness.call("step", &[]).unwrap();
            assert_eq!(result[0], result[1]);
        }
    }
}

#[test]
fn list_appends_and_slices_across_pages() {
    let mut harness = Harness::new(
        "export default class Root extends Persistent {
           list = new PersistentList<number>();
           async fill() { for (let index = 0; index < 3000; index++) await this.list.append(index); return this.list.getLength(); }
           slices() { return Promise.all([this.list.slice(1, 3), this.list.slice(-2), this.list.slice(5, 2), this.list.slice(2999, 9999)]); }
           async isComplete() { const all = await this.list.slice(); return all.length === 3000 && all.every((value, index) => value === index); }
         }",
    );
    harness.expect_result("fill", "3000");
    harness.expect_result("slices", "[[1, 2], [2998, 2999], [], [2999]]");
    harness.expect_result("isComplete", "true");
}

#[test]
fn collections_move_between_fields_and_are_purged_when_dropped() {
    let mut harness = Harness::new(
        "export default class Root extends Persistent {
           first?: PersistentMap<number, number>; second?: PersistentMap<number, number>;
           async build() { const map = new PersistentMap<number, number>(); map.set(1, 1); await map.getSize(); map.set(2, 2); this.first = map; }
           move() { this.second = this.first; this.first = undefined; }
           async read() { return [await this.second!.getSize(), await this.second!.scan()]; }
           replace() { this.second = new PersistentMap(); }
         }",
    );
    harness.expect_success("build");
    harness.expect_success("move");
    harness.expect_result("read", "[2, [[1, 1], [2, 2]]]");
    harness.expect_success("replace");
    harness.expect_result("read", "[0, []]");
    assert_eq!(harness.count_rows(KeySpace::Entry), 0);
}

#[test]
fn a_copy_is_checked_after_its_entry_has_been_set() {
    for (body, is_lost) in [
        ("await this.countView(); await this.countView(); copy.isSold = true;", true),
        ("await this.countView(); copy.isSold = true; this.map.set(1, copy);", false),
        ("while (copy.viewCount++ < 3) this.map.set(1, copy); this.map.delete(1);", false),
        ("await this.countView(); copy.isSold = true; await this.history.append(copy);", true),
    ] {
        let mut harness = Harness::new(&format!(
            "export default class Root extends Persistent {{
               map = new PersistentMap<number, any>(); history = new PersistentList<any>();
               constructor() {{ super(); this.map.set(1, {{ viewCount: 0 }}); }}
               async countView() {{ const entry = await this.map.get(1); entry.viewCount++; this.map.set(1, entry); }}
               async run() {{ const copy = await this.map.get(1); {body} }}
             }}"
        ));
        match is_lost {
            true => harness.expect_failure("run", vatline_model::ErrorCode::InvalidValue, "changed and not stored"),
            false => harness.expect_success("run"),
        }
    }
}
