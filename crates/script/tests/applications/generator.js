// A random application whose methods use the whole API, also from concurrent functions. The first argument is the seed.

let state = (Number(process.argv[2]) * 2654435761 + 12345) >>> 0;
const drawFraction = () => { state = (state + 0x6d2b79f5) >>> 0; let t = state; t = Math.imul(t ^ (t >>> 15), t | 1); t ^= t + Math.imul(t ^ (t >>> 7), t | 61); return ((t ^ (t >>> 14)) >>> 0) / 2 ** 32; };
const drawInteger = (count) => Math.floor(drawFraction() * count), drawElement = (list) => list[drawInteger(list.length)];
const OBJECT_COUNT = 4, LEVEL_COUNT = 4, METHOD_COUNT = 40;
const KEYS = `[0, -0, -1, 1.5, -Infinity, Infinity, "", "a", "a\\0", "ab", "\\ud83d", "\\ud83d\\ude00", "\\uffff", [], [-1], [-1, "a"], [-1, -0], ["a"], ["a", 1], ["a\\0"], ["a", ""], ["", 2], ["\\ud83d", "\\ude00"], [0]]`;
const drawKey = () => (drawInteger(2) ? `KEYS[(x + ${drawInteger(24)}) % 24]` : `KEYS[${drawInteger(24)}]`);
const drawMap = () => drawElement(["this.left", "this.left", "this.right"]), drawPeer = () => `this.peers[(x + ${drawInteger(4)}) % ${OBJECT_COUNT}]`;
let variableCount = 0;
function generateStatement(level, depth, isPlain) {
  const k = drawInteger(100), name = `v${variableCount++}`, generateBody = (count = 3) => generateBlock(level, depth + 1, 1 + drawInteger(count), isPlain);
  const drawCall = (isTried) => `${isTried ? `tryCall(${drawPeer()})` : drawPeer()}.m${level + 1}_${drawInteger(METHOD_COUNT)}(x + ${k})`;
  const drawMapWrite = (map = drawMap(), key = drawKey()) => drawElement([`${map}.set(${key}, x + ${k});`, `${map}.delete(${key});`]);
  const simple = [
    () => {
      const map = drawMap(), key = drawKey(), read = drawElement([`get(${key})`, `has(${key})`, "getSize()", "scan({ limit: 3 })"]);
      return `{ const ${name} = beforeWrite(${map}).${read}; ${drawMapWrite(map, key)} ${drawMapWrite(map)} out.push(await ${name}); }`;
    },
    () => `this.n = (this.n * 3 + x + ${k}) % 1009;`, () => `out.push(this.n);`,
    () => `this.items.push({ v: x + ${k}, tags: [] }); if (this.items.length > 5) this.items.shift();`,
    () => `if (this.items.length) this.index.set(x % 3, this.items[${k} % this.items.length]);`,
    () => `this.current = this.index.get(${k % 3}) ?? this.items[0];`, () => `this.current = undefined;`,
    () => `if (this.current) this.current.v = (this.current.v + ${k}) % 997;`,
    () => `for (const item of this.index.values()) { item.tags.push(${k}); item.tags.splice(0, item.tags.length - 2); }`,
    () => `this.items.${drawElement(["reverse()", "pop()", "sort((a, b) => a.v - b.v)"])};`, () => `this.index.delete(x % 3);`,
    () => `out.push(JSON.stringify(${drawElement(["this.items", "[...this.index]", "this.current ?? null", "this.record", "[...this.bytes]", "[...this.tags]"])}));`,
    () => `this.record["k" + (x + ${k}) % 4] = this.current ?? ${k};`, () => `delete this.record["k" + x % 4];`,
    () => `this.bytes[x % 4] += ${k};`, () => `if (!this.tags.delete(x % 5)) this.tags.add(x % 5);`,
    () => `this.stock.add(${drawInteger(7) - 3});`, () => `this.stock.add(${drawInteger(7) - 3});`, () => `this.total.add(${k});`,
    () => `out.push(await this.${drawElement(["stock", "total"])}.get());`, () => `await this.stock.set(${drawInteger(12)});`,
    () => `${drawMap()}.set(${drawKey()}, x + ${k});`, () => `${drawMap()}.set(${drawKey()}, x + ${k});`, () => `${drawMap()}.set(${drawKey()}, ${drawElement(["undefined", "null", "[x]"])});`,
    () => `${drawMap()}.delete(${drawKey()});`, () => `out.push(await ${drawMap()}.${drawElement(["get", "has"])}(${drawKey()}));`, () => `out.push(await ${drawMap()}.getSize());`,
    () => `out.push(await ${drawMap()}.scan({ ${["prefix", "start", "end"].filter(() => !drawInteger(3)).map((option) => `${option}: ${drawKey()}, `).join("")}${drawInteger(2) ? `limit: ${drawInteger(4)}, ` : ""}reverse: ${!drawInteger(2)} }));`,
    () => `await this.log.append(x + ${k});`, () => `out.push((await this.log.slice(${drawElement(["-2", "1, 3", "-3, -1", "0, 2"])})));`, () => `out.push(await this.log.getLength());`,
    () => drawElement([`[this.left, this.right] = [this.right, this.left];`, `if (x % 5 === 0) { this.right = this.left; this.left = new PersistentMap(); }`, `if (x % 5 === 0) this.log = new PersistentList();`, `if (x % 3 === 0) this.stock = new Counter(5, { min: 0, max: 12 });`]),
    () => `send(this.sink).note(this.id, x * 100 + ${k});`,
    () => `this.timer = sendLater(this.sink, 1e9).note(this.id, -1);`, () => `if (this.timer) out.push(await cancelTimer(this.timer));`,
    () => `{ const ${name} = await create(Child, [x], ${drawElement(["undefined", `{ near: ${drawPeer()} }`])}); this.child = ${name}; }`,
    () => `if (this.child) out.push(describeOutcome(await tryCall(this.child).${drawElement(["put(x)", "put(x)", "remove(x)"])}));`,
    () => `if (this.child) { const ${name} = this.child; if (await getRefStatus(${name}) === "active") this.view = await facet(${name}, ["put"]); }`,
    () => `if (this.view) out.push(${drawElement(["describeOutcome(await tryCall(this.view).put(x))", "await getRefStatus(this.view)", "await revoke(this.view)"])});`,
    () => (level ? `if ((x + this.n) % 4 === 0) throw new Error("e${k}");` : ""), () => (level ? `if (x % 3 === 0) throw new Error("e${k}");` : ""),
  ];
  const calls = level + 1 === LEVEL_COUNT ? [] : [
    () => `out.push(await ${drawCall(false)});`, () => `out.push(describeOutcome(await ${drawCall(true)}));`, () => `out.push(describeOutcome(await ${drawCall(true)}));`,
    () => `out.push((await Promise.all([${drawCall(true)}, ${drawCall(true)}])).map(describeOutcome));`,
    () => `{ const ${name} = this.items[0]; out.push(describeOutcome(await ${drawCall(true)})); if (${name}) ${name}.v = (${name}.v + 1) % 997; }`,
    () => `{ const ${name} = ${drawMap()}; out.push(describeOutcome(await ${drawCall(true)})); ${name}.set(${drawKey()}, x); out.push(await ${name}.getSize()); }`,
    () => `{ const ${name} = ${drawCall(true)}; ${drawElement(simple)()} out.push(describeOutcome(await ${name})); }`,
    () => `{ const ${name} = ${drawCall(true)}; ${drawMapWrite()} out.push(describeOutcome(await ${name})); }`,
    () => `{ const ${name} = x + ${k}; await Promise.all([0, 1, 2].map(async (job) => { const call = (${name} + job) % 2 && ${drawPeer()}.touch(); ${drawMap()}.set(${drawKey()}, job); await call; })); }`,
  ];
  const generateJobs = () => Array.from({ length: 2 + drawInteger(2) }, () => `(async () => { ${generateBody(2)} })()`).join(", ");
  const compound = depth > 1 ? [] : [() => `if (x % 2) { ${generateBody()} }`, () => `try { ${generateBody()} } finally { ${drawElement(simple)()} }`, ...(isPlain ? [] : [
    () => `out.push((await Promise.allSettled([${generateJobs()}])).map((outcome) => outcome.status));`,
    () => `{ const ${name} = [${generateJobs()}]; try { await Promise.${drawElement(["all", "race", "any"])}(${name}); out.push("first"); } catch { out.push("caught"); } finally { await Promise.allSettled(${name}); } }`,
  ])];
  const choice = drawInteger(10);
  return drawElement(choice < 2 && calls.length ? calls : choice === 2 && compound.length ? compound : simple)();
}
const generateBlock = (level, depth, count, isPlain) => Array.from({ length: count }, () => generateStatement(level, depth, isPlain)).join(" ");
const methods = Array.from({ length: LEVEL_COUNT * METHOD_COUNT }, (_, index) => {
  const level = Math.floor(index / METHOD_COUNT);
  return `  async m${level}_${index % METHOD_COUNT}(x) { const out = []; ${generateBlock(level, 0, 3 + drawInteger(6), !drawInteger(2))} return out; }`;
});
export const body = `
const KEYS = ${KEYS};
function describeOutcome(outcome) { return outcome.ok ? outcome.value : outcome.error.code; }
function format(value) { return JSON.stringify(value, (_, part) => part === undefined ? "undefined" : typeof part === "number" && !Number.isFinite(part) ? String(part) : part).replace(/[^ -~]/g, (unit) => "u" + unit.charCodeAt(0)); }
class Sink extends Persistent {
  note(id, value) {}
}
class Child extends Persistent {
  entries = new PersistentMap();
  constructor(x) { super(); this.entries.set(x % 3, x); }
  async put(x) { this.entries.set(x % 4, x); if (x % 5 === 0) throw new Error("put"); return await this.entries.scan(); }
  remove(x) { destroy(this); if (x % 2) throw new Error("remove"); }
}
class Subject extends Persistent {
  n = 0; items = []; index = new Map(); current; record = {}; bytes = new Uint8Array(4); tags = new Set();
  stock = new Counter(5, { min: 0, max: 12 }); total = new Counter(); left = new PersistentMap(); right = new PersistentMap(); log = new PersistentList();
  peers; sink; id; timer; child; view;
  connect(id, peers, sink) { this.id = id; this.peers = peers; this.sink = sink; }
  touch() {}
  async dump(x) { return [this.n, this.items, [...this.index].map(([key, item]) => [key, item, this.items.indexOf(item)]), this.current, this.items.indexOf(this.current), this.record, [...this.bytes], [...this.tags],
    await this.stock.get(), await this.total.get(), await this.left.scan(), await this.left.getSize(), await this.right.scan(), await this.right.getSize(), await this.log.slice(-4), await this.log.getLength()]; }
${methods.join("\n")}
}
class Group extends Persistent {
  sequence = 0; peers; sink;
  async initialize() {
    this.sink = await create(Sink, [], { newVat: true }); const peers = [];
    for (let id = 0; id < ${OBJECT_COUNT}; id++) peers.push(await create(Subject, [], id === 0 ? undefined : { newVat: true }));
    for (let id = 0; id < ${OBJECT_COUNT}; id++) await peers[id].connect(id, peers, this.sink);
    this.peers = peers;
  }
  async runMethod(id, name, x) { const outcome = await tryCall(this.peers[id])[name](x); return [this.sequence++, format(describeOutcome(outcome))]; }
}
class Root extends Persistent {
  async createGroup() { const group = await create(Group, [], { newVat: true }); await group.initialize(); return group; }
}`;
export const API_NAMES = "Counter, Persistent, PersistentList, PersistentMap, cancelTimer, create, destroy, facet, getRefStatus, revoke, send, sendLater, tryCall";
// `beforeWrite` tells the model that a write of the same function follows the read, which therefore has its result at once.
export const source = `import { ${API_NAMES} } from "vatline"; const beforeWrite = (map) => map;${body}\nexport { Sink, Child, Subject, Group };\nexport default Root;`;
