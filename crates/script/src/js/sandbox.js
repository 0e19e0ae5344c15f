// Removes I/O, nondeterminism and mutable state from the global object, and exports what the host calls.

import * as api from "vatline";
import * as blocking from "vatline:blocking";
import "vatline:builtins";
import { referencePrototype } from "vatline:console";
import { allowOverrides, harden, hardenIntrinsics } from "vatline:harden";
import { host } from "vatline:host";
import { hardenData, hardenMembers } from "vatline:library-constants";
import "vatline:web";

export { findVariant, forwardSettlement, joinPromises, runScheduler, ticket } from "vatline:blocking";
export { describeType, formatValue, referencePrototype } from "vatline:console";
export { hasHiddenState } from "vatline:harden";
export { findChangedConstant } from "vatline:library-constants";
export { replaceContents, runMigrations } from "vatline:migrations";
export { captureState } from "vatline:restore";
export { harden };

export const counterPrototype = api.Counter.prototype;
export const mapPrototype = api.PersistentMap.prototype;
export const listPrototype = api.PersistentList.prototype;

/** Returns the key of a property that is not enumerable, unless it only attaches a library's methods to the data. */
export function findHiddenData(object) {
  const isFunction = ({ value }) => typeof value === "function";
  const hasMethod = (value) =>
    typeof value === "object" && value !== null && !host.isHostObject(value) && Object.values(Object.getOwnPropertyDescriptors(value)).some(isFunction);
  return Reflect.ownKeys(object).find((key) => {
    const descriptor = Object.getOwnPropertyDescriptor(object, key);
    return !descriptor.enumerable && !isFunction(descriptor) && !hasMethod(descriptor.value);
  });
}

export function listInheritedKeys(prototype) {
  return prototype === null ? [] : [...Reflect.ownKeys(prototype), ...listInheritedKeys(Object.getPrototypeOf(prototype))];
}

/**
 * Returns objects that keep shapes alive. QuickJS frees a shape with its last object, so each execution would otherwise
 * rebuild those of its promises, functions and host objects.
 */
export function pinShapes(classPrototypes) {
  const prototypes = [referencePrototype, counterPrototype, mapPrototype, listPrototype, Promise.prototype];
  const length = { value: 0, configurable: true };
  return [
    [...prototypes, ...classPrototypes, Object.getPrototypeOf([].values())].map((prototype) => Object.create(prototype)),
    functionPrototypes.map((prototype) => [{}, { length }, { length, name: length }].map((own) => Object.create(prototype, own))),
  ];
}

export function setInherited(object, key, value) {
  for (let holder = Object.getPrototypeOf(object); holder !== Object.prototype; holder = Object.getPrototypeOf(holder)) {
    const descriptor = Object.getOwnPropertyDescriptor(holder, key);
    if (descriptor?.set) return descriptor.set.call(object, value);
    if (descriptor) break;
  }
  throw new TypeError(`cannot assign to "${String(key)}", which is a method or has no setter`);
}

/** Fields are writable, so an assignment to an object that inherits one passes it by. */
export function setThroughObject(object, key, value, receiver) {
  if (!Reflect.set(Object.getPrototypeOf(object) ?? {}, key, value, receiver)) {
    throw new TypeError(`cannot assign to "${String(key)}"`);
  }
}

/** Returns the elements of a `Set`, or the alternating keys and values of a `Map`. */
export function listContents(collection) {
  const contents = [];
  if (collection instanceof Set) Set.prototype.forEach.call(collection, (element) => contents.push(element));
  else Map.prototype.forEach.call(collection, (value, key) => contents.push(key, value));
  return contents;
}

export function createMap(contents) {
  const map = new Map();
  for (let index = 0; index < contents.length; index += 2) map.set(contents[index], contents[index + 1]);
  return map;
}

/** A subclass of `Error` that sets no `name` is known by its own name, not by the one that it inherits. */
export function getErrorName(error) {
  const { name } = error;
  const isInherited = !Object.hasOwn(error, "name") && Object.hasOwn(globalThis, name);
  return (isInherited && error.constructor?.name) || name;
}

export const createSet = (contents) => new Set(contents);
export const { deleteProperty } = Reflect;
export const getDateTime = (date) => Date.prototype.getTime.call(date);
export const formatBigInt = (value) => value.toString(16);
export const parseBigInt = (hex) => (hex[0] === "-" ? -BigInt(`0x${hex.slice(1)}`) : BigInt(`0x${hex}`));

// These observe the garbage collector, a clock or other threads, evade the compiler's checks, or hide a length.
const REMOVED_GLOBALS = ["Atomics", "FinalizationRegistry", "Proxy", "SharedArrayBuffer", "WeakRef", "eval", "performance"];
for (const name of REMOVED_GLOBALS) delete globalThis[name];
// Their setters change the context even when `Error` is frozen.
delete Error.prepareStackTrace;
delete Error.stackTraceLimit;
// It changes a frozen regular expression.
delete RegExp.prototype.compile;

const functionPrototypes = [function () {}, async function () {}, function* () {}, async function* () {}].map(
  Object.getPrototypeOf,
);
for (const prototype of functionPrototypes) {
  const constructor = function Function() {
    throw new TypeError("code cannot be compiled at run time");
  };
  Object.defineProperty(prototype, "constructor", { value: Object.assign(constructor, { prototype }) });
}
globalThis.Function = functionPrototypes[0].constructor;
globalThis.structuredClone = host.structuredClone;
// A copy through JSON keeps the marks of stored values, unless a callback computes it. See `legacy/stored_copies.rs`.
if (host.hasLegacyObjects) {
  const { parse: parseJson, stringify: formatJson } = JSON;
  Object.assign(JSON, {
    parse(text, reviver) {
      const value = parseJson(text, reviver);
      return typeof value === "object" && !reviver ? host.markParsedJson(value, text) : value;
    },
    stringify(value, replacer, space) {
      const text = formatJson(value, replacer, space);
      return typeof value === "object" && typeof replacer !== "function" ? host.markJsonText(text, value) : text;
    },
  });
}
// The compiler passes each module-level binding to it.
globalThis.__harden = harden;
globalThis.__hardenData = hardenData;
globalThis.__hardenMembers = hardenMembers;
Math.random = host.getRandom;
// `new Date()` calls it, by `patches/date-environment.patch`.
Date.now = host.getTime;

// QuickJS never shrinks its tables of atoms and shapes. Growing them now spares ordinary executions a large allocation.
Array.from({ length: 512 }, (_, index) => ({ [`key${index}`]: index }));

const errorPrototypes = Reflect.ownKeys(globalThis)
  .map((name) => globalThis[name]?.prototype)
  .filter((prototype) => prototype === Error.prototype || prototype instanceof Error);

hardenIntrinsics([
  allowOverrides(Object.prototype, Reflect.ownKeys(Object.prototype)),
  // lodash assigns them on its main function. An accessor slows each use, so other applications do without.
  allowOverrides(functionPrototypes[0], host.hasLibraryState ? ["apply", "bind", "call", "constructor", "toString"] : []),
  errorPrototypes.map((prototype) => allowOverrides(prototype, ["name", "message", "toString"])),
  // `pMapIterable` of p-map assigns them on an async generator.
  allowOverrides(functionPrototypes[3].prototype, ["return", "throw"]),
  globalThis,
  api,
  blocking,
  host,
  referencePrototype,
  functionPrototypes,
  // These prototypes are reachable only through instances.
  [
    [].values(),
    ""[Symbol.iterator](),
    "".matchAll(/(?:)/g),
    new Map().values(),
    new Set().values(),
    [].values().map(String),
    Iterator.from({ next() {} }),
    Iterator.concat(),
  ].map(Object.getPrototypeOf),
]);
