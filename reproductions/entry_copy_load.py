#!/usr/bin/env python3
"""Runs random programs that change copies of map entries. A commit must equal a model, and a change that is not stored must abort."""
import argparse
import collections
import random

from harness import run_script, start_cluster

parser = argparse.ArgumentParser(description=__doc__)
for name, default in dict(seed=1, programs=1500).items():
    parser.add_argument("--" + name, type=int, default=default)
OPTIONS = parser.parse_args()
CHANGES = ["V.count = N", "V.count += N", "V.items.push(N)", "V.items[0] = N", "V.items.unshift(N)", "V.items.splice(0, 1, N)", "V.items.fill(N)", "V.inner.deep.value = N",
           "V.table.set(N, { value: 1 })", "V.table.get(0).value = N", "V.members.add(N)", "V.date.setTime(N)", "V.bytes[0] = N", "V.bytes.set([N])", "Object.assign(V, { count: N })",
           "Reflect.set(V.inner, 'extra', N)", "V['pN'] = 1", "V.rows.forEach((row: any) => { row.value = N; })", "for (const row of V.table.values()) row.value = N",
           "[V.count] = [N]", "({ count: V.count } = { count: N })", "changeCount(V, N)", "V.items.length = N", "new DataView(V.bytes.buffer).setUint8(0, N)",
           "Array.prototype.push.call(V.items, N)", "Object.values<any>(V.inner)[0].value = N", "({ ...V }).inner.deep.value = N", "V.rows.slice()[0].value = N"]
SOURCE = """
import { Persistent, PersistentMap, create, getRef, tryCall } from "vatline";
const createEntry = (count: number): any => ({ count, items: [1], inner: { deep: { value: 0 } }, table: new Map([[0, { value: 0 }]]), members: new Set(), date: new Date(0),
  bytes: new Uint8Array(2), rows: [{ value: 0 }] });
function changeCount(entry: any, count: number) { entry.count = count; }
function createModel() {
  const entries = new Map<number, any>([[0, createEntry(0)], [1, createEntry(1)]]);
  return { get: async (key: number) => structuredClone(entries.get(key)), set: (key: number, value: any) => { entries.set(key, structuredClone(value)); },
    scan: async (_: any) => [0, 1].map((key) => [key, structuredClone(entries.get(key))]) };
}
export class Box extends Persistent {
  static queries = ["listEntries"];
  map = new PersistentMap<number, any>();
  otherMap = new PersistentMap<number, any>();
  saved: any = null;
  constructor() { super(); for (const key of [0, 1]) this.map.set(key, createEntry(key)); }
  listEntries() { return this.map.scan({}); }
  async failAfterWrite(key: number) { const entry = await this.map.get(key); entry.count = -1; this.map.set(key, entry); throw new Error("requested failure"); }
  async readCount(key: number) { return (await this.map.get(key)).count; }
  METHODS
}
export default class Root extends Persistent { createBox() { return create(Box, []); } }
"""


def create_program():
    """Returns the statements, and whether the change of a copy that was read is left unstored."""
    statements, read_names, names, changed = [], set(), [], set()
    for number in range(10, 10 + random.randint(3, 9)):
        kind, key = random.choice("get get scan new change change change set set set spread clone other field try call".split() if names else ["get", "scan"]), random.choice([0, 0, 1])
        name = f"v{number}" if kind in ("get", "scan", "new") else random.choice(names[-2:])
        statements.append({
            "get": f"const {name} = await map.get({key})", "scan": f"const {name} = (await map.scan({{}}))[{key}][1]", "new": f"const {name} = createEntry({number})",
            "change": random.choice(CHANGES).replace("V.", f"{name}.").replace("V[", f"{name}[").replace("V,", f"{name},").replace(".V ", f".{name} ").replace("N", str(number)),
            "set": f"map.set({key}, {name})", "spread": f"map.set({key}, {{ ...{name}, count: {number} }})", "clone": f"map.set({key}, structuredClone({name}))",
            "other": f"if (!isModel) this.otherMap.set({key}, {name})", "field": f"this.saved = {name}", "try": f"await tryCall(getRef(this)).failAfterWrite({key})",
            "call": f"await getRef(this).readCount({key})"}[kind])
        names += [name] * (name not in names)
        read_names |= {name} if kind in ("get", "scan") else set()
        changed = changed | {name} if kind == "change" else changed - {name} if kind == "set" else changed
    return "; ".join(statements), bool(changed & read_names)


async def check_product():
    random.seed(OPTIONS.seed)
    programs, counts, problems = [create_program() for _ in range(OPTIONS.programs)], collections.Counter(), []
    methods = "\n".join(f"async run{index}(isModel: boolean) {{ const map: any = isModel ? createModel() : this.map; {text}; return isModel ? await map.scan({{}}) : null; }}"
                        for index, (text, _) in enumerate(programs))
    async with start_cluster(SOURCE.replace("METHODS", methods), 1) as cluster:
        for index, (text, has_unstored_change) in enumerate(programs):
            box = await cluster.fetch_result(cluster.root, "createBox")
            expected = await cluster.fetch_result(box, f"run{index}", True)
            reply = await cluster.send_until_final(box, f"run{index}", False)
            counts[has_unstored_change, reply.code] += 1
            if reply.status == 200 and (has_unstored_change or await cluster.fetch_result(box, "listEntries", endpoint="query") != expected):
                problems.append(("unstored change commits" if has_unstored_change else "wrong entries", text))
    for problem in sorted(problems, key=lambda problem: len(problem[1]))[:10]:
        print(*problem, sep=": ")
    return not problems, f"expected problem_count=0; got {len(problems)}; (has_unstored_change, code)={dict(counts)}"


run_script(check_product)
