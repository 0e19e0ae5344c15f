//! A map write that waits behind a concurrent call.

use vatline_model::ErrorCode;

use crate::harness::*;

/// Runs `elements` under `Promise.all`. The result is the entries of the map, and the result of the last element.
fn create_harness(elements: &str) -> Harness {
    Harness::new(&format!(
        "export default class Root extends Persistent {{
           map = new PersistentMap<number, number>(); list = new PersistentList<number>();
           async credit(amount: number) {{ this.map.set(1, (await this.map.get(1) ?? 0) + amount); }}
           async creditAndFail() {{ await this.credit(1); await this.map.get(1); throw new Error(); }}
           async sellBySize(key: number) {{ if (await this.map.getSize() === 0) this.map.set(key, 0); }}
           async sellByScan(key: number) {{ if ((await this.map.scan()).length === 0) this.map.set(key, 0); }}
           async setLater() {{ await null; this.map.set(1, 7); }}
           async swapLater() {{ await this.map.has(2); const old = this.map.get(1); this.map.set(1, 7); return await old; }}
           reset() {{ this.map.set(1, 5); }}
           async resetLater() {{ await this.map.has(2); await getRef(this).reset(); }}
           async run() {{
             const self = getRef(this), results = await Promise.all([{elements}]);
             return [await this.map.scan(), results.at(-1) ?? null];
           }}
         }}"
    ))
}

#[test]
fn an_operation_sees_the_writes_that_precede_it_in_serial_order() {
    for (elements, expected) in [
        ("this.credit(700), self.credit(300)", "[[[1, 1000]], null]"),
        ("this.credit(700), self.credit(300), self.credit(20)", "[[[1, 1020]], null]"),
        ("this.credit(700), self.reset()", "[[[1, 5]], null]"),
        ("this.credit(700), tryCall(self).creditAndFail(), 0", "[[[1, 700]], 0]"),
        ("this.sellBySize(1), self.sellBySize(2)", "[[[1, 0]], null]"),
        ("this.sellByScan(1), self.sellByScan(2)", "[[[1, 0]], null]"),
        ("this.setLater(), self.credit(1)", "[[[1, 8]], null]"),
        ("this.setLater(), this.map.get(1)", "[[[1, 7]], 7]"),
        ("...[1, 2].map(async (n) => this.map.set(1, n + await (n === 1 ? 5 : this.map.get(1))))", "[[[1, 8]], null]"),
        ("...[this.list.slice(0, 10), this.list.append(1)].reverse()", "[[], []]"),
    ] {
        println!("elements={elements}");
        create_harness(elements).expect_result("run", expected);
    }
}

#[test]
fn a_write_that_no_order_of_the_queue_can_serve_is_a_race() {
    for elements in ["this.swapLater(), self.credit(1)", "this.resetLater(), this.credit(1)"] {
        println!("elements={elements}");
        create_harness(elements).expect_failure("run", ErrorCode::UnawaitedCall, "race on Root.map[1]");
    }
}
