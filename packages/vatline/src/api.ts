// What the clients for Node.js and for browsers have in common. It uses no module of Node.js.

import type { CallableName, NotAMethod } from "../types/index.js";

export const DEFAULT_TIMEOUT_MS = 10_000;
/** The longest delay of a timer. */
const MAX_TIMEOUT_MS = 2 ** 31 - 1;

export interface ClientOptions {
  /** The limit of a request, including its repeats. The default is 10,000. */
  timeoutMs?: number;
}

export interface CallOptions extends ClientOptions {
  /**
   * An idempotency key, or the id of an earlier call that is repeated. The default is the next number of the client's
   * session, which costs the cluster less than a key.
   */
  id?: string;
  /** Keeps the result for 24 hours, so that another process can repeat the call and get it. A key implies this. */
  isRetained?: boolean;
}

export interface WatchOptions {
  /** The limit of the wait for the first value, and of each execution. The default is that of the client. */
  timeoutMs?: number;
  /** Ends the iteration. */
  signal?: AbortSignal;
}

/** The final outcome of a call. It never changes and never expires. */
export type Outcome = "committed" | "aborted";

/** A call with a fixed id. However often it is sent, it takes effect at most once. */
export interface PreparedCall<Result> {
  /** Store it before `send`. After a crash, any process can pass it to `getOutcome`. */
  readonly id: string;

  /**
   * Sends the call, and repeats it through failovers until it has an answer or the timeout expires. After an error
   * with `isRetryable`, call this again. After an answer, it returns that answer.
   */
  send(): Promise<Result>;
}

/** The prepared calls of both clients. It is not part of their API. */
export interface ExtendableCall<Result> extends PreparedCall<Result> {
  /** Applies from the next `send`. */
  doubleTimeout(): void;
}

/** The methods of an object, each of which returns a call without sending it. */
export type CallPreparer<Target> = {
  readonly [Name in keyof Target as CallableName<Name>]-?: Target[Name] extends (...args: infer Args) => infer Result
    ? (...args: Args) => PreparedCall<Awaited<Result>>
    : NotAMethod;
};

export function validateTimeout(timeoutMs: number): number {
  if (!(timeoutMs > 0)) throw new RangeError(`timeoutMs=${timeoutMs} must be a positive number`);
  return Math.min(timeoutMs, MAX_TIMEOUT_MS);
}

/** The target of every stub. Printing a stub shows this class's name, and never the token. */
class Reference {}

/** Returns an object on which every property is a method that calls `invoke`. */
export function createProxy(invoke: (method: string, args: unknown[]) => unknown): object {
  return new Proxy(Object.freeze(new Reference()), {
    get(target, name) {
      // `await`, `JSON.stringify` and string conversion must not start a transaction.
      const isLocal = typeof name === "symbol" || name === "then" || name === "toJSON" || name in target;
      return isLocal ? Reflect.get(target, name) : (...args: unknown[]) => invoke(name, args);
    },
  });
}
