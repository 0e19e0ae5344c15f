// The module "vatline/test". It queues commands, which the runner takes through `__driver` and completes later.

import { CallError, tokens } from "vatline:client/support.js";
import { encodeValue } from "vatline:client/value.ts";

export { CallError };

const tests = [];
/** The test in progress. Output from outside a test goes to the next one. */
let state = createState();
let hasStarted = false;

function createState(commands = []) {
  return { commands, waiters: new Map(), rejections: new Map(), nextCommandId: 0, result: undefined };
}

class AssertionError extends Error {}

export class TaskFailure extends Error {
  name = "TaskFailure";

  constructor(message, data) {
    super(message);
    this.data = data;
  }
}

function sendCommand(command) {
  // Created here, so that the stack trace shows the line of the test.
  const error = new CallError();
  const id = state.nextCommandId++;
  state.commands.push([id, command]);
  return new Promise((resolve, reject) => state.waiters.set(id, { resolve, reject, error }));
}

function createStub(token, invoke) {
  const stub = new Proxy(Object.freeze({}), {
    get(target, name) {
      const isLocal = typeof name === "symbol" || name === "then" || name === "toJSON" || name in target;
      return isLocal ? target[name] : (...args) => invoke(name, args);
    },
  });
  tokens.set(stub, token);
  return stub;
}

function createReference(token, isQuery = false) {
  return createStub(token, async (method, args) => {
    return sendCommand({ type: "invoke", token, method, arguments: encodeArguments(args), isQuery });
  });
}

async function* watchResults(token, method, args) {
  for (let knownDigest, result; ; yield result) {
    [knownDigest, result] = await sendCommand({ type: "watch", token, method, arguments: args, knownDigest });
  }
}

function requireToken(reference) {
  if (!tokens.has(reference)) throw new TypeError(`expected a reference, got ${formatValue(reference)}`);
  return tokens.get(reference);
}

function encodeArguments(args) {
  return encodeValue(args, "arguments").toBase64();
}

const TAG_PARSERS = new Map([
  ["$ref", (token) => createReference(token)],
  ["$undefined", () => undefined],
  ["$number", Number],
  ["$bigint", BigInt],
  ["$utf16", (units) => units.map((unit) => String.fromCharCode(unit)).join("")],
  ["$bytes", (base64) => Uint8Array.fromBase64(base64)],
  ["$date", (time) => new Date(time ?? NaN)],
  ["$set", (elements) => new Set(fromJson(elements))],
  ["$map", (entries) => new Map(fromJson(entries))],
  ["$object", (entries) => Object.fromEntries(fromJson(entries))],
]);

function fromJson(json) {
  if (typeof json !== "object" || json === null) return json;
  if (Array.isArray(json)) return json.map(fromJson);
  const entries = Object.entries(json);
  const parse = entries.length === 1 && TAG_PARSERS.get(entries[0][0]);
  return parse ? parse(entries[0][1]) : Object.fromEntries(entries.map(([key, child]) => [key, fromJson(child)]));
}

function formatValue(value, depth = 0) {
  if (typeof value === "string") return JSON.stringify(value);
  if (typeof value === "bigint") return `${value}n`;
  if (typeof value === "function") return "a function";
  if (typeof value !== "object" || value === null) return Object.is(value, -0) ? "-0" : String(value);
  // The end of a token distinguishes references, and is worthless outside this test's cluster.
  if (tokens.has(value)) return `Ref(${tokens.get(value).slice(-6)})`;
  if (value instanceof Error || value instanceof RegExp) return String(value);
  if (value instanceof Date) return `Date(${value.toJSON()})`;
  if (value instanceof ArrayBuffer) return `ArrayBuffer [${new Uint8Array(value).join(", ")}]`;
  if (depth > 10) return "...";
  const format = (child) => formatValue(child, depth + 1);
  const typeName = Object.getPrototypeOf(value)?.constructor?.name ?? "Object";
  const prefix = typeName === "Object" || typeName === "Array" ? "" : `${typeName} `;
  if (Symbol.iterator in value) return `${prefix}[${Array.from(value, format).join(", ")}]`;
  return `${prefix}{${Object.entries(value).map(([key, child]) => ` ${key}: ${format(child)}`)} }`;
}

/** The order of the properties of an object, and of the entries of a `Map` or `Set`, does not matter. */
function isEqual(left, right) {
  if (typeof left !== "object" || typeof right !== "object" || !left || !right) return Object.is(left, right);
  if (left === right) return true;
  if (tokens.has(left) || tokens.has(right)) return tokens.get(left) === tokens.get(right);
  if (Object.getPrototypeOf(left) !== Object.getPrototypeOf(right)) return false;
  if (left instanceof Date) return Object.is(left.getTime(), right.getTime());
  if (left instanceof RegExp) return String(left) === String(right);
  if (left instanceof ArrayBuffer) return isEqual(new Uint8Array(left), new Uint8Array(right));
  if (left instanceof Map || left instanceof Set) {
    const unmatched = [...right];
    const removeMatch = (entry) => {
      const index = unmatched.findIndex((other) => isEqual(entry, other));
      return index >= 0 && unmatched.splice(index, 1);
    };
    return left.size === right.size && [...left].every(removeMatch);
  }
  const keys = Object.keys(left);
  if (left instanceof Error) {
    if (String(left) !== String(right) || !isEqual(left.cause, right.cause)) return false;
  } else if (Array.isArray(left) || (ArrayBuffer.isView(left) && "length" in left)) {
    if (left.length !== right.length) return false;
  } else if (keys.length === 0 && ![Object.prototype, null].includes(Object.getPrototypeOf(left))) {
    const remedy = left instanceof Promise ? "add `await`" : "compare its contents, as with `[...iterator]`";
    throw new AssertionError(`cannot compare ${Object.prototype.toString.call(left)}, which has no properties; ${remedy}`);
  }
  const hasSameKeys = keys.length === Object.keys(right).length && keys.every((key) => Object.hasOwn(right, key));
  return hasSameKeys && keys.every((key) => isEqual(left[key], right[key]));
}

export function assert(condition, message = "the assertion failed") {
  if (condition instanceof Promise) throw new AssertionError("the condition is a promise; add `await`");
  if (!condition) throw new AssertionError(message);
}

export function assertEqual(actual, expected) {
  if (!isEqual(actual, expected)) throw new AssertionError(`expected ${formatValue(expected)}, got ${formatValue(actual)}`);
}

export async function assertRejects(call, code, messagePart = "") {
  const mismatch = new AssertionError();
  let actual;
  try {
    actual = `the result ${formatValue(await call)}`;
  } catch (error) {
    if (error?.code === code && error.message.includes(messagePart)) return;
    actual = formatValue(error);
  }
  mismatch.message = `expected the error ${code}${messagePart && ` with ${formatValue(messagePart)}`}, got ${actual}`;
  throw mismatch;
}

export function test(name, body, { nodeCount = 3, entryPath } = {}) {
  if (typeof body !== "function") throw new TypeError(`the body of the test ${formatValue(name)} must be a function`);
  if (`${body[Symbol.toStringTag]}`.includes("Generator")) {
    throw new TypeError(`the body of the test ${formatValue(name)} is a generator function, which would never run`);
  }
  if (hasStarted) throw new Error(`the test ${formatValue(name)} must be declared at the top level, not within a test`);
  tests.push({ name: `${name}`, body, nodeCount, entryPath });
}

/** `assertEqual` ignores `name` and `data`, so a test need not spell them out. */
function convertDeadLetter({ method, failure: { code, message, name, data } }) {
  return Object.defineProperties({ method, code, message }, { name: { value: name }, data: { value: data } });
}

async function runTask({ id, input, attempt }, handleTask) {
  try {
    return { status: "succeeded", value: await handleTask(input, { idempotencyKey: id, attempt }) };
  } catch (error) {
    if (error instanceof AssertionError) throw error;
    if (error instanceof TaskFailure) return { status: "failed", message: error.message, data: error.data };
    print(`task with id=${id} will run again after`, error);
    return { status: "unknown" };
  }
}

function createCluster(rootToken, timeMs) {
  const run = async (type, fields) => void (await sendCommand({ type, ...fields }));
  return {
    getRoot: () => createReference(rootToken),
    query: (target) => createReference(requireToken(target), true),
    watch(target) {
      const token = requireToken(target);
      return createStub(token, (method, args) => watchResults(token, method, encodeArguments(args)));
    },
    getTime: () => timeMs,
    async advanceTime(durationMs) {
      if (!Number.isSafeInteger(durationMs) || durationMs < 0) {
        throw new RangeError(`durationMs=${durationMs} must be an integer that is not negative`);
      }
      await run("advanceTime", { durationMs });
      timeMs += durationMs;
    },
    async runTasks(queue, handleTask) {
      await this.advanceTime(1);
      let taskCount = 0;
      for (let claim = { hasMore: true }; claim.hasMore; taskCount += claim.tasks.length) {
        claim = await queue.claimTasks(64, 10_000);
        for (const task of claim.tasks) {
          await queue.reportTasks([{ id: task.id, attempt: task.attempt, outcome: await runTask(task, handleTask) }]);
        }
      }
      await run("drainMessages");
      return taskCount;
    },
    async waitForJob(job) {
      for (let waitedMs = 0; waitedMs < 86_400_000; ) {
        const progress = await job.getProgress();
        if (["finished", "cancelled", "failed"].includes(progress.status)) return progress;
        const stepMs = Math.max(20, Math.ceil(waitedMs / 4));
        await this.advanceTime(stepMs);
        waitedMs += stepMs;
      }
      throw new Error("the job has not ended within 24 hours of virtual time");
    },
    drainMessages: () => run("drainMessages"),
    listDeadLetters: async () => (await sendCommand({ type: "listDeadLetters" })).map(convertDeadLetter),
    locate: async (target) => sendCommand({ type: "locate", token: requireToken(target) }),
    crashNode: (nodeId) => run("crashNode", { nodeId }),
    restartNode: (nodeId) => run("restartNode", { nodeId }),
    deploy: (entryPath, { acceptChanges = [] } = {}) => run("deploy", { entryPath, acceptedChanges: acceptChanges }),
  };
}

function print(...values) {
  const text = values.map((value) => (typeof value === "string" ? value : formatValue(value))).join(" ");
  state.commands.push([state.nextCommandId++, { type: "print", text: text.toWellFormed() }]);
}

globalThis.console = { debug: print, log: print, info: print, warn: print, error: print };

function describeFailure(error) {
  const message = error instanceof Error ? error.message : formatValue(error);
  const fullMessage = `${message}\n${error?.applicationStack ?? ""}`.trimEnd().toWellFormed();
  return { status: "failed", message: fullMessage, stack: `${error?.stack ?? ""}` };
}

globalThis.__driver = {
  listTests: () => JSON.stringify(tests),

  startTest(index, rootToken, timeMs) {
    hasStarted = true;
    const outputCommands = state.commands.filter(([, command]) => command.type === "print");
    const current = (state = createState(outputCommands));
    current.nextCommandId = (outputCommands.at(-1)?.[0] ?? -1) + 1;
    const runBody = async () => tests[index].body(createCluster(rootToken, timeMs));
    runBody().then(
      () => (current.result = { status: "passed" }),
      (error) => (current.result = describeFailure(error)),
    );
  },

  trackRejection(promise, reason, isHandled) {
    if (isHandled) state.rejections.delete(promise);
    else state.rejections.set(promise, reason);
  },

  takeProgress() {
    if (state.result?.status === "passed" && state.rejections.size > 0) {
      state.result = describeFailure(state.rejections.values().next().value);
    }
    const commands = state.commands.splice(0);
    return JSON.stringify(commands.length === 0 && state.result ? state.result : { status: "running", commands });
  },

  completeCommand(id, reply) {
    const { value, error: failure } = JSON.parse(reply);
    const waiter = state.waiters.get(id);
    state.waiters.delete(id);
    if (failure === undefined) return void waiter?.resolve(fromJson(value));
    const { code, message, stack: applicationStack, name: applicationName, data } = failure;
    const properties = { code, applicationStack, applicationName, data: fromJson(data) };
    waiter?.reject(Object.assign(waiter.error, properties, { message: code ? `${code}: ${message}` : message }));
  },
};
