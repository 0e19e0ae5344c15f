// `model.js SEED` prints the application of `generator.js`. `model.js SEED CALLS` runs the calls in that JSON array on plain
// JavaScript, and prints their results and messages. It undoes a failed tried call by running the transaction again without it.

import { API_NAMES, body, source } from "./generator.js";

let world = { objects: [], facets: [], timers: new Set(), timerCount: 0, notes: [] }, frame, failure, skipped;
const fail = (code) => { failure ??= { code, frame }; throw new Error(code); };
const getRank = (key) => (typeof key === "number" ? 0 : typeof key === "string" ? 1 : 2);
const compareKeys = (a, b) => {
  if (getRank(a) !== getRank(b)) return getRank(a) - getRank(b);
  if (getRank(a) < 2) return a < b ? -1 : a > b ? 1 : 0;
  for (let i = 0; i < Math.min(a.length, b.length); i++) { const order = compareKeys(a[i], b[i]); if (order) return order; }
  return a.length - b.length;
};
const hasPrefix = (key, prefix) => getRank(key) === getRank(prefix) && (typeof key === "string" ? key.startsWith(prefix) : compareKeys(Array.isArray(key) ? key.slice(0, prefix.length) : key, prefix) === 0);
const queueTask = (run) => { const { queue } = frame; return new Promise((resolve) => queue.push({ run, resolve })); };
const references = new Map();
const getReference = (object, facetId = -1) => {
  const key = `${object}/${facetId}`;
  if (!references.has(key)) references.set(key, new Proxy({}, { get: (_, name) => name === "$" ? { object, facetId } : name === "then" ? undefined : (...args) => queueTask((path) => runCall(object, facetId, name, args, path)) }));
  return references.get(key);
};
const copy = (value, seen = new Map()) => {
  if (typeof value !== "object" || value === null || value.$) return value;
  if (seen.has(value)) return seen.get(value);
  if (value instanceof Uint8Array) return value.slice();
  const result = Array.isArray(value) ? [] : value instanceof Map ? new Map() : value instanceof Set ? new Set(value) : Object.create(Object.getPrototypeOf(value));
  seen.set(value, result);
  if (value instanceof Map) for (const [key, part] of value) result.set(key, copy(part, seen));
  else for (const key of Object.keys(value)) result[key] = copy(value[key], seen);
  return result;
};
class Counter {
  constructor(value = 0, bounds = {}) { Object.assign(this, { value }, bounds); }
  add(delta) { if (this.value + delta < this.min || this.value + delta > this.max) fail("counter_out_of_bounds"); this.value += delta; }
  async get() { return this.value; }
  async set(value) { this.value = value; }
}
const findRow = (rows, key) => rows.find(([other]) => compareKeys(key, other) === 0);
/** The rows of the next read. Without them, a read sees the rows at its turn in the queue. */
let pinnedRows;
function queueRead(map, read) {
  const rows = pinnedRows;
  pinnedRows = undefined;
  return queueTask(() => copy(read(rows ?? map.rows)));
}
class PersistentMap {
  rows = [];
  set(key, value) { this.delete(key); this.rows.push([copy(key), copy(value)]); this.rows.sort(([a], [b]) => compareKeys(a, b)); }
  delete(key) { this.rows = this.rows.filter(([other]) => compareKeys(key, other) !== 0); }
  get(key) { return queueRead(this, (rows) => findRow(rows, key)?.[1]); }
  has(key) { return queueRead(this, (rows) => !!findRow(rows, key)); }
  getSize() { return queueRead(this, (rows) => rows.length); }
  scan({ prefix, start, end, limit, reverse } = {}) {
    return queueRead(this, (allRows) => {
      const rows = allRows.filter(([key]) => (prefix === undefined || hasPrefix(key, prefix)) && (start === undefined || compareKeys(start, key) <= 0) && (end === undefined || compareKeys(key, end) < 0));
      return (reverse ? rows.reverse() : rows).slice(0, limit);
    });
  }
}
class PersistentList {
  rows = [];
  async append(value) { this.rows.push(value); }
  async getLength() { return this.rows.length; }
  slice(start, end) { const rows = this.rows.slice(start, end); return queueTask(() => rows); }
}
const waitForJobs = () => new Promise(setImmediate);
class Abort {}
async function runFrame(path, start) {
  const caller = frame, own = (frame = { path, caller, queue: [] });
  let settlement;
  (async () => start())().then((value) => (settlement = { value }), () => (settlement = { isRejected: true }));
  for (let index = 0; ; index++) {
    await waitForJobs();
    if (settlement?.isRejected) failure ??= { code: "application_error", frame };
    if (failure) throw new Abort();
    if (settlement) break;
    const task = own.queue.shift(), result = task.run(`${path}/${index}`);
    task.resolve(result instanceof Promise ? await result : result);
  }
  frame = caller;
  return copy(settlement.value);
}
const getStatus = (object, facetId) => (world.objects[object].isDestroyed ? "destroyed" : world.facets[facetId] === false ? "revoked" : "active");
async function runCall(object, facetId, name, args, path) {
  const status = getStatus(object, facetId);
  if (status !== "active") { failure ??= { code: status === "destroyed" ? "object_destroyed" : "reference_revoked", path }; throw new Abort(); }
  return await runFrame(path, () => world.objects[object][name](...copy(args)));
}
let triedPaths;
const createSender = (action) => new Proxy({}, { get: (_, name) => (...args) => action(name, args) });
const api = {
  Counter, PersistentMap, PersistentList, Persistent: class {},
  beforeWrite: (map) => ((pinnedRows = [...map.rows]), map),
  tryCall: (reference) => createSender((name, args) => queueTask(async (path) => {
    if (skipped.has(path)) return { ok: false, error: { code: skipped.get(path) } };
    triedPaths.push(path);
    const value = await runCall(reference.$.object, reference.$.facetId, name, args, path);
    triedPaths.pop();
    return { ok: true, value };
  })),
  send: () => createSender((_, args) => void world.notes.push(args)),
  sendLater: () => createSender(() => (world.timers.add(++world.timerCount), `t${world.timerCount}`)),
  cancelTimer: (id) => queueTask(() => world.timers.delete(Number(id.slice(1)))),
  create: (Class, args) => queueTask(() => getReference(world.objects.push(new Class(...args)) - 1)),
  destroy: (object) => void (object.isDestroyed = true),
  facet: (reference) => queueTask(() => { if (getStatus(reference.$.object, -1) !== "active") { failure ??= { code: "object_destroyed" }; throw new Abort(); } return getReference(reference.$.object, world.facets.push(true) - 1); }),
  revoke: (reference) => queueTask(() => void (world.facets[reference.$.facetId] = false)),
  getRefStatus: (reference) => queueTask(() => getStatus(reference.$.object, reference.$.facetId)),
};
const { Group } = new Function(`{ ${API_NAMES}, beforeWrite }`, `${body}\nreturn { Group };`)(api);
async function runTransaction(name, args) {
  const original = world;
  for (skipped = new Map(); ;) {
    [world, frame, failure, triedPaths] = [{ ...copy({ ...original, notes: [] }), notes: [...original.notes] }, undefined, undefined, []];
    try { return await runCall(0, -1, name, args, ""); } catch (error) {
      if (!(error instanceof Abort) || !triedPaths.length) throw error;
      skipped.set(triedPaths.at(-1), failure.code);
    }
  }
}
process.on("unhandledRejection", () => {});

if (process.argv[3] === undefined) {
  console.log(source);
} else {
  world = { ...world, objects: [new Group()] };
  await runTransaction("initialize", []);
  const outcomes = [];
  for (const args of JSON.parse(process.argv[3])) outcomes.push([await runTransaction("runMethod", args), world.notes.splice(0)]);
  console.log(JSON.stringify(outcomes));
}
