// Limits the requests for a vat or a method while its node refuses them, because a refusal also costs the node time.
//
// After a refusal with a retry hint, a request needs a token or must come after the hinted delay. Each answer earns two
// tokens, so a client offers at most twice what the node accepts. Other requests are refused without being sent.

import { RefusedError } from "./errors.js";
import type { Invocation } from "./protocol.js";

const INITIAL_TOKEN_COUNT = 8;
const MAX_TOKEN_COUNT = 1024;
const TOKENS_PER_ANSWER = 2;
/** Each request without a token doubles the delay before the next, up to this, until one is answered. */
const MAX_BACKOFF_MS = 800;
/** The limit ends this long after the hinted delay of the last refusal. */
const RECOVERY_TIME_MS = 500;

interface Throttle {
  refusal: RefusedError;
  retryDelayMs: number;
  retryTime: number;
  expiryTime: number;
  tokenCount: number;
}

function createKey({ target, method }: Invocation, hasVatScope: boolean): string {
  return hasVatScope ? `${target.timeline}` : `${target.timeline}/${method}`;
}

export class RetryBudget {
  /** In the order of their last refusals. */
  readonly #throttles = new Map<string, Throttle>();

  /** Throws the node's last refusal if the request must not be sent. */
  acquireToken(invocation: Invocation): void {
    for (const [key, throttle] of this.#listThrottles(invocation)) {
      const now = performance.now();
      if (now >= throttle.expiryTime) this.#throttles.delete(key);
      else if (throttle.tokenCount > 0) throttle.tokenCount--;
      else if (now < throttle.retryTime) throw throttle.refusal;
      else {
        throttle.retryDelayMs = Math.min(throttle.retryDelayMs * 2, MAX_BACKOFF_MS);
        throttle.retryTime = now + throttle.retryDelayMs;
      }
    }
  }

  recordAnswer(invocation: Invocation): void {
    for (const [, throttle] of this.#listThrottles(invocation)) {
      throttle.tokenCount = Math.min(MAX_TOKEN_COUNT, throttle.tokenCount + TOKENS_PER_ANSWER);
      throttle.retryDelayMs = throttle.refusal.retryDelayMs ?? 0;
    }
  }

  recordError(invocation: Invocation, refusal: unknown): void {
    if (!(refusal instanceof RefusedError) || refusal.retryDelayMs === undefined) return;
    const [key, now] = [createKey(invocation, refusal.message.includes("; scope=vat")), performance.now()];
    const previous = this.#throttles.get(key);
    const tokenCount = previous?.tokenCount ?? INITIAL_TOKEN_COUNT;
    const retryDelayMs = Math.max(refusal.retryDelayMs, previous?.retryDelayMs ?? 0);
    this.#throttles.delete(key);
    for (const [otherKey, { expiryTime }] of this.#throttles) {
      if (now < expiryTime) break;
      this.#throttles.delete(otherKey);
    }
    const retryTime = now + retryDelayMs;
    const expiryTime = retryTime + RECOVERY_TIME_MS;
    this.#throttles.set(key, { refusal, retryDelayMs, retryTime, expiryTime, tokenCount });
  }

  #listThrottles(invocation: Invocation): [string, Throttle][] {
    if (this.#throttles.size === 0) return [];
    const keys = [createKey(invocation, false), createKey(invocation, true)];
    return keys.filter((key) => this.#throttles.has(key)).map((key) => [key, this.#throttles.get(key)!]);
  }
}
