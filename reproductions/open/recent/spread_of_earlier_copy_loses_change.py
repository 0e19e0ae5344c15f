#!/usr/bin/env python3
"""A method changes the last copy of an entry, and stores a spread of an earlier copy that lacks the change.

The call must abort. The control spreads one plain object. With --correct, the method spreads the changed copy and must commit.
"""
import sys

from harness import IS_CONTROL, run_script, start_cluster

IS_CORRECT = "--correct" in sys.argv
CHANGED, OTHER = ("first", "last") if IS_CORRECT else ("last", "first")
READS = 'const first = await this.entries.get("%s"); %s const last = await this.entries.get("%s"); %s'


def format_method(name, key, change, value):
    changes = (change, "") if IS_CORRECT else ("", change)
    return f'async {name}() {{ {READS % (key, changes[0], key, changes[1])} this.entries.set("{key}", {value}); }}'


METHODS = {"spreadObject": ("account", f"{CHANGED}.balance += 5;", '{ ...first, tier: "gold" }')} if IS_CONTROL else {
    "spreadArray": ("list", f'{CHANGED}.push("b");', '[...first, "c"]'),
    "spreadWithSettings": ("account", f"{CHANGED}.balance += 5;", '{ ...first, ...await this.entries.get("settings") }'),
}
SOURCE = """
import { Persistent, PersistentMap } from "vatline";
export default class Root extends Persistent {
  entries = new PersistentMap<string, any>();
  resetEntries() { this.entries.set("list", ["a"]); this.entries.set("account", { balance: 0 }); this.entries.set("settings", { tier: "gold" }); }
  getEntry(key: string) { return this.entries.get(key); }
  %s
}
""" % "\n".join(format_method(name, *parts) for name, parts in METHODS.items())


async def check_product():
    errors = []
    async with start_cluster(SOURCE, 1) as cluster:
        for name, (key, _, _) in METHODS.items():
            await cluster.fetch_result(cluster.root, "resetEntries")
            reply = await cluster.send_until_final(cluster.root, name)
            assert reply.status == 200 or reply.code == "invalid_value", str(reply)
            if (reply.status == 200) != IS_CORRECT:
                errors.append(f"{name}: {reply.code or 'a commit'}, entry={await cluster.fetch_result(cluster.root, 'getEntry', key)}")
    return not errors, f"expected {'a commit' if IS_CORRECT else 'invalid_value'} in each method; got errors={errors}"


run_script(check_product)
