// What the blocking variants of async methods call. See `execution/blocking.rs`.

import { host } from "vatline:host";

export const { awaitAll, awaitCall, awaitValue, isPlainArray, submitCall } = host;

const KEY_PREFIX = "#blocking ";
/** By the async function that each stands for. Only the loading of a deploy reads it. */
const variants = new WeakMap();

/** Removes the variants from a class that has just been defined. */
export function extractVariants(prototype) {
  for (const key of Object.getOwnPropertyNames(prototype).filter((name) => name.startsWith(KEY_PREFIX))) {
    const name = key.slice(KEY_PREFIX.length);
    variants.set(prototype[name], Object.defineProperty(prototype[key], "name", { value: name }));
    delete prototype[key];
  }
}

export const findVariant = (method) => variants.get(method);

/** Resumes the variant in the job in which its original would continue. */
export async function forwardSettlement(awaited, depth) {
  try {
    host.resume(depth, await awaited, false);
  } catch (reason) {
    host.resume(depth, reason, true);
  }
}

export const joinPromises = (promises) => Promise.all(promises);
/** Stack traces end at the frame with this name. */
export const runScheduler = Object.defineProperty(host.runScheduler, "name", { value: "#scheduler" });
/** What `submitCall` returns in place of a promise. */
export const ticket = Object.freeze({});
