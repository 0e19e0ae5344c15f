// The documented order of operations on plain Node.js, without a race detector. It precedes `programs.js`.

/** The operations that the innermost call has submitted. */
let queue = [];

/** Runs a call to its end: all promise jobs, then one operation, and so on. */
async function runFrame(start) {
  const outerQueue = queue;
  queue = [];
  const completion = (async () => start())();
  completion.catch(() => {});
  for (await new Promise(setImmediate); queue.length > 0; await new Promise(setImmediate)) await queue.shift()();
  queue = outerQueue;
  return completion;
}

const submitOperation = (start) => new Promise((resolve, reject) => queue.push(() => runFrame(start).then(resolve, reject)));
const createProxy = (callMethod) =>
  new Proxy({}, { get: (_, name) => (name === "then" ? undefined : (...values) => callMethod(name, values)) });
const getRef = (object) => createProxy((name, values) => submitOperation(() => object[name](...values)));

/** Returns the result of `method`, and the arguments of its messages. */
globalThis.runProgram = async (Root, method) => {
  const messages = [];
  globalThis.send = () => createProxy((_, values) => void messages.push(values));
  return [await runFrame(() => new Root().run(method)), messages];
};
globalThis.Persistent = Object;
globalThis.create = (Class, values) => submitOperation(() => getRef(new Class(...values)));
// No program depends on the undoing of a write.
globalThis.tryCall = (reference) =>
  createProxy((name, values) => reference[name](...values).then((value) => ({ ok: true, value }), () => ({ ok: false })));
globalThis.PersistentMap = class extends Map {
  get(key) { return submitOperation(() => super.get(key)); }
  has(key) { return submitOperation(() => super.has(key)); }
};
globalThis.Counter = class {
  constructor(value, { min }) { Object.assign(this, { value, min }); }
  add(delta) {
    if (this.value + delta < this.min) throw new RangeError("below min");
    this.value += delta;
  }
};
