export { setTimeout as sleep } from "node:timers/promises";

/** Resolves like `promise`, or to `undefined` after `timeoutMs`. */
export async function waitAtMost<Result>(timeoutMs: number, promise: Promise<Result>): Promise<Result | undefined> {
  let timer;
  try {
    return await Promise.race([
      promise,
      new Promise<undefined>((resolve) => (timer = setTimeout(() => resolve(undefined), timeoutMs))),
    ]);
  } finally {
    clearTimeout(timer);
  }
}
