// The application's constants that may hold objects of a library. Those must stay mutable, but the data beside them must not,
// because several objects can store it in one transaction.

import { host } from "vatline:host";

const { getOwnPropertyDescriptors, getPrototypeOf, values } = Object;
const PLAIN_PROTOTYPES = [null, Object.prototype, Array.prototype];
const STATEFUL_PROTOTYPES = [Date.prototype, Map.prototype, Set.prototype, Uint8Array.prototype];

/** The data that freezing does not make immutable, each with its contents. */
const statefulConstants = [];

const isObject = (value) => Object(value) === value;
const isStateful = (object) => STATEFUL_PROTOTYPES.includes(getPrototypeOf(object));

function listContents(object) {
  if (!isStateful(object)) return values(getOwnPropertyDescriptors(object)).map(({ value, get, set }) => get ?? set ?? value);
  if (object instanceof Date) return [object.getTime()];
  return object instanceof Map ? [...object].flat() : [...object];
}

/** Freezes the data that is reachable from `root`. It stops at instances, module namespaces and objects with a function. */
export function hardenData(root) {
  const objects = new Set([root].filter(isObject));
  for (const object of objects) {
    if (!isStateful(object) && !PLAIN_PROTOTYPES.includes(getPrototypeOf(object))) continue;
    if (object[Symbol.toStringTag] === "Module") continue;
    const contents = listContents(object);
    if (contents.some((value) => typeof value === "function")) continue;
    contents.filter(isObject).forEach((child) => objects.add(child));
    host.freezePrivateMembers(object);
    if (isStateful(object)) statefulConstants.push([object, contents]);
    else Object.freeze(object);
  }
}

/** Freezes the data in the members of `container`, a class or a literal of the application. */
export function hardenMembers(container) {
  if (isObject(container)) [...listContents(container), ...host.freezePrivateMembers(container)].forEach(hardenData);
}

/** Returns the type name of a constant whose contents have changed, or `undefined`. */
export function findChangedConstant() {
  const isChanged = ([object, expected]) => {
    const contents = listContents(object);
    return contents.length !== expected.length || contents.some((value, index) => !Object.is(value, expected[index]));
  };
  return statefulConstants.find(isChanged)?.[0].constructor.name;
}
