//! A limit counts all that a call holds, and nothing that the call has replaced or undone.

use std::time::Duration;

use vatline_model::{ErrorCode, Lane};
use vatline_script::{Limits, ScriptEngine};

use crate::harness::*;

#[test]
fn write_limit_excludes_replaced_and_undone_writes() {
    let mut harness = Harness::new(
        "const createText = () => 'x'.repeat(1 << 20);
         const repeat = async (count, run) => { for (let index = 0; index < count; index++) await run(index); };
         export default class Root extends Persistent {
           entries = new PersistentMap<number, string>();
           setAndFail(key, value) { this.entries.set(key, value); send(getRef(this)).setAndFail(key, value); throw new Error('refused'); }
           setEntry(key) { this.entries.set(key, createText()); }
           replace() { return repeat(30, () => this.entries.set(0, createText())); }
           remove() { return repeat(30, (key) => { this.entries.set(key, createText()); this.entries.delete(key); }); }
           undo() { return repeat(30, (key) => tryCall(getRef(this)).setAndFail(key, createText())); }
           exceed() { return repeat(25, (key) => tryCall(getRef(this)).setEntry(key)); }
           exceedAfterUndoneReplacement() {
             return repeat(25, (key) => { this.entries.set(key, createText()); return tryCall(getRef(this)).setAndFail(key, ''); });
           }
           exceedAfterUndoneWrite() {
             return repeat(25, async (key) => { await tryCall(getRef(this)).setAndFail(key, createText()); this.entries.set(key, createText()); });
           }
           repeatLookup() { return repeat(23_000, () => this.entries.has('k'.repeat(3000) as any)); }
         }",
    );
    for method in ["replace", "remove", "undo", "repeatLookup"] {
        harness.expect_success(method);
    }
    for method in ["exceed", "exceedAfterUndoneReplacement", "exceedAfterUndoneWrite"] {
        harness.expect_failure(method, ErrorCode::LimitExceeded, "max_written_bytes");
    }
}

#[test]
fn search_for_a_race_counts_toward_the_heap_until_it_ends() {
    let limits =
        Limits { cpu_time: Duration::from_secs(60), heap_bytes: 16 << 20, ..Limits::for_lane(Lane::Background) };
    let mut harness = Harness::with_engine(
        ScriptEngine::with_limits(Lane::Background, limits),
        "export default class Root extends Persistent {
           rows = [new Array(1000).fill(0), new Array(1000).fill(0)];
           async updateOwnRows() {
             await Promise.all(this.rows.map(async (row) => {
               for (let day = 0; day < 200; day++) { await null; for (let index = 0; index < 1000; index++) row[index] = day; }
             }));
           }
           async updateSharedRow(jobCount = 400) {
             await Promise.all(Array.from({ length: jobCount }, async () => {
               const [row] = this.rows;
               for (let index = 0; index < 1000; index++) row[index]++;
             }));
           }
           async repeatSearch() { for (let index = 0; index < 10; index++) await getRef(this).updateSharedRow(30); }
         }",
    );
    harness.expect_success("updateOwnRows");
    harness.expect_success("repeatSearch");
    harness.expect_failure("updateSharedRow", ErrorCode::LimitExceeded, "heap_bytes");
}
