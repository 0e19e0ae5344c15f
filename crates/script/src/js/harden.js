// Deep freezing, which keeps state from leaking between executions.

import { host } from "vatline:host";

const { defineProperty, getOwnPropertyDescriptor, getPrototypeOf, freeze } = Object;
/** Freezing does not make these immutable. */
const STATEFUL_TYPES = [ArrayBuffer, Date, Map, Promise, Set, WeakMap, WeakSet];

/** The built-in prototypes, once they are hardened. Later traversals stop at them. */
const hardenedPrototypes = new Set();
/** The sandbox's own objects, once they are hardened. */
let intrinsics;
let isStateHidden = false;

/** Returns whether a hardened object is still mutable, as is a closure that `valueOf` or an iterator made at load. */
export const hasHiddenState = () => isStateHidden;

/** Freezes everything that is reachable from `root` through public and private members and prototypes. Returns it. */
function freezeReachable(root) {
  const objects = new Set();
  const add = (value) => {
    if (Object(value) === value && !hardenedPrototypes.has(value)) objects.add(value);
  };
  add(root);
  for (const object of objects) {
    if (hardenedPrototypes.size > 0 && (ArrayBuffer.isView(object) || STATEFUL_TYPES.some((type) => object instanceof type))) {
      throw new TypeError(`module-level state cannot change, so it cannot hold a ${object.constructor.name}`);
    }
    if (object === globalThis && host.hasLibraryState) {
      // Libraries may add globals, but replace none.
      for (const key of Reflect.ownKeys(object)) defineProperty(object, key, { writable: false, configurable: false });
    } else if (getOwnPropertyDescriptor(object, Symbol.toStringTag)?.value !== "Module") {
      // A module namespace is read-only already, and refuses to be frozen.
      freeze(object);
    }
    add(getPrototypeOf(object));
    host.freezePrivateMembers(object).forEach(add);
    if (intrinsics?.has(object) === false && !host.hasLibraryState) {
      const constants = host.listCapturedConstants(object);
      // A class captures functions, which can be frozen. Code that captures anything else may change it.
      if (constants?.every((value) => typeof value === "function" || Object.isFrozen(value))) constants.forEach(add);
      else isStateHidden = true;
    }
    for (const key of Reflect.ownKeys(object)) {
      const { value, get, set } = getOwnPropertyDescriptor(object, key);
      add(value);
      add(get);
      add(set);
    }
  }
  return objects;
}

export function hardenIntrinsics(root) {
  intrinsics = freezeReachable(root);
  for (const object of intrinsics) {
    if (Object.hasOwn(object, "constructor")) hardenedPrototypes.add(object);
  }
}

export function harden(root) {
  freezeReachable(root);
  return root;
}

/**
 * Turns data properties of `prototype` into accessors. An inherited frozen data property would make assignments such
 * as `error.name = "..."` or `counts["constructor"] = 1` throw. Returns the values, which the accessors hide from
 * `harden`.
 */
export function allowOverrides(prototype, keys) {
  return keys.map((key) => {
    const descriptor = getOwnPropertyDescriptor(prototype, key);
    if (!descriptor?.writable) return undefined;
    const inherited = descriptor.value;
    defineProperty(prototype, key, {
      get: () => inherited,
      set(value) {
        defineProperty(this, key, { value, writable: true, enumerable: true, configurable: true });
      },
    });
    return inherited;
  });
}
