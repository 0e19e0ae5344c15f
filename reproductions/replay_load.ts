// The application of replay_load.py, whose Model class has the same semantics.
import { Counter, Persistent, PersistentList, PersistentMap, create, destroy, facet, getRefStatus, replaceRef, revoke, send, tryCall, type Ref } from "vatline";

const CODE_VERSION = 1;
class TraceError extends Error { constructor(readonly data: any) { super("requested failure"); } }
const pad = (value: number, size: number) => String(value).padEnd(size);
const unpad = (text: string | undefined) => text === undefined ? [-1] : [parseInt(text), text.length];

export class Cell extends Persistent {
  static queries = ["runSteps"];
  upgradeCount = 0;
  static nextMigrations = { 1() { this.upgradeCount++; } };
  r0 = "0"; r1 = "0"; r2 = "0";
  first: any = { value: 0 }; second: any = { value: 0 };
  c0 = new Counter(5, { min: 0, max: 20 }); c1 = new Counter(0);
  m0 = new PersistentMap<number, string>(); m1 = new PersistentMap<number, string>();
  list = new PersistentList<string>();
  handled = new PersistentMap<string, number>();
  child: any = null;

  getCodeVersion() { return CODE_VERSION; }
  getChild() { return this.child; }
  removeSelf() { destroy(this); }
  replaceSelf() { return replaceRef(this); }
  createFacet() { return facet<Cell>(this, ["applyOperation", "removeSelf", "replaceSelf", "createFacet", "revokeFacet"]); }
  async revokeFacet(reference: any) { await revoke(reference); }

  async applyOperation(name: string, slot: number, key: number, size: number, extra: any): Promise<number[]> {
    const self = this as any;
    const counter: Counter = /^add$|etCounter/.test(name) ? self["c" + slot % 2] : null;
    const map: PersistentMap<number, string> = /^(get|set|delete|getSize|scan|pop|push|fill|.*Large)$/.test(name) ? self["m" + slot % 2] : null;
    switch (name) {
      case "read": return unpad(self["r" + slot]);
      case "increment": { const value = parseInt(self["r" + slot]); self["r" + slot] = pad(value + 1, size); return [value]; }
      case "write": self["r" + slot] = pad(key % 3, size); return [];
      case "readDynamic": return unpad(self["d" + key % 3]);
      case "writeDynamic": self["d" + key % 3] = pad(key, size); return [];
      case "deleteDynamic": delete self["d" + key % 3]; return [];
      case "listFields": return Object.keys(this).filter((field) => /^d\d$/.test(field)).map((field) => +field[1]).sort();
      case "link": if (slot % 2) this.first = this.second; else this.second = this.first; return [];
      case "unlink": self[slot % 2 ? "first" : "second"] = { value: key }; return [];
      case "changeLinked": return [++self[slot % 2 ? "first" : "second"].value];
      case "readLinked": return [self[slot % 2 ? "first" : "second"].value];
      case "add": counter.add(key % 9 - 4); return [];
      case "getCounter": return [await counter.get()];
      case "setCounter": await counter.set(key % 9); return [];
      case "newCounter": self["c" + slot % 2] = new Counter(key % 2 * 5, { min: 0, max: 10 + key % 3 * 5 }); return [];
      case "swapCounters": [this.c0, this.c1] = [this.c1, this.c0]; return [];
      case "get": return unpad(await map.get(key % 40));
      case "set": map.set(key % 40, pad(key % 5, size)); return [];
      case "delete": map.delete(key % 40); return [];
      case "getSize": return [await map.getSize()];
      case "scan": return (await map.scan({ start: key % 40, end: key % 40 + extra[0], limit: extra[1], reverse: extra[2] })).flatMap(([entryKey, value]) => [entryKey, ...unpad(value)]);
      case "pop": { const entries = await map.scan({ limit: extra[1], reverse: extra[2] }); for (const [entryKey] of entries) map.delete(entryKey); return entries.flatMap(([entryKey, value]) => [entryKey, ...unpad(value)]); }
      case "push": { const last = (await map.scan({ limit: 1, reverse: true }))[0], entryKey = last ? last[0] + 1 : 0; map.set(entryKey, pad(key, size)); return [entryKey]; }
      case "fill": for (let index = 0; index < extra[1] * 8; index++) map.set(key % 40 + index, pad(key, 0)); return [];
      case "fillLarge": for (let index = 0; index < 1500; index++) map.set(key % 40 + index, pad(key, 0)); return [];
      case "clearLarge": for (const [entryKey] of await map.scan({ reverse: extra[2] })) map.delete(entryKey); return [];
      case "sumLarge": return [(await map.scan({ reverse: extra[2] })).reduce((sum, [entryKey, value]) => sum + entryKey + parseInt(value), 0)];
      case "newMap": self["m" + slot % 2] = new PersistentMap<number, string>(); return [];
      case "swapMaps": [this.m0, this.m1] = [this.m1, this.m0]; return [];
      case "append": await this.list.append(pad(key, size)); return [];
      case "getLength": return [await this.list.getLength()];
      case "tail": return (await this.list.slice(-extra[1])).flatMap(unpad);
      case "slice": return (await this.list.slice(key % 40, key % 40 + extra[0])).flatMap(unpad);
      case "newList": this.list = new PersistentList<string>(); return [];
      case "newChild": this.child = [await create(Cell, [], extra === null ? {} : extra === true ? { newVat: true } : { near: extra }), false]; return [];
      case "copyChild": this.child = await (extra as Ref<Cell>).getChild(); return [];
      case "send": send(extra[1] as Ref<Cell>).handleMessage(extra[2], extra[3], key); return [];
    }
    if (!this.child) return [-2];
    const [child, isFacet] = this.child as [Ref<Cell>, boolean];
    switch (name) {
      case "childStatus": return [["active", "revoked", "destroyed"].indexOf(await getRefStatus(child))];
      case "destroyChild": await child.removeSelf(); if (key % 4) this.child = null; return [];
      case "replaceChild": this.child = [await child.replaceSelf(), false]; return [];
      case "facetChild": this.child = [await child.createFacet(), true]; return [];
      case "revokeChild": if (isFacet) await child.revokeFacet(child); return [];
      case "inChild": return await child.applyOperation(extra[0], slot, key, size, extra[1]);
    }
    throw new Error("unknown name=" + name);
  }

  async handleMessage(tag: string, steps: any[], digest: number): Promise<void> { this.handled.set(tag, (await this.runSteps(steps, digest))[0]); }

  /** A step is [name, slot, key, size, extra, candidates, isDependent]. digest covers all earlier results. */
  async runSteps(steps: any[], digest: number): Promise<any> {
    const trace: any[] = [];
    for (const [name, slot, key, size, extra, candidates, isDependent] of steps) {
      if (name === "throw") { if (digest % key === 0) throw new TraceError([digest, trace]); continue; }
      if (name === "stop") { if (digest % key === 0) break; continue; }
      if (name === "compute") { for (let index = 0; index < key; index++); continue; }
      const cell = candidates[digest % candidates.length][1] as Ref<Cell>;
      let result: number[];
      if (name === "try") {
        const outcome = await tryCall(cell).runSteps(extra, digest);
        result = outcome.ok ? [0, outcome.value[0]] : [outcome.error.code.length, (outcome.error.data as any)?.[0] ?? 0];
      } else result = await cell.applyOperation(name, slot, isDependent ? key + digest % isDependent : key, size, extra);
      trace.push(result);
      for (const value of result) digest = (digest * 31 + Math.abs(value) + 7) % 1000003;
    }
    return [digest, trace];
  }
}

export default class Root extends Persistent {
  async createVat() {
    const first = await create(Cell, [], { newVat: true });
    return [first, await create(Cell, [], { near: first })];
  }
}
