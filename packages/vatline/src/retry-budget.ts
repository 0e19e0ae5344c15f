// Limits the requests for a method, a vat or a node while they are refused, because a refusal also costs the node time.
//
// After a refusal with a retry hint, a request in its scope needs a token or must come after the hinted delay. Other
// requests are refused without being sent. An answer earns a little more than its token and a refusal nothing, so the
// tokens are a congestion window, which settles where the node refuses one request in nine.

import { RefusedError } from "./errors.js";
import type { Invocation } from "./protocol.js";

const INITIAL_TOKEN_COUNT = 8;
const MAX_TOKEN_COUNT = 1024;
const TOKENS_PER_ANSWER = 1.125;
/** Each request without a token doubles the delay before the next, up to this, until one is answered. */
const MAX_BACKOFF_MS = 800;
/** The limit ends this long after the hinted delay of the last refusal. */
const RECOVERY_TIME_MS = 500;
/** `Demand` halves its counts when the node has answered this many requests per vat. */
const MAX_ANSWERS_PER_VAT = 64;
/** Before this many requests per vat, a busy vat too can have had none. Each multiple exempts one more request of a vat. */
const MIN_REQUESTS_PER_VAT = 4;
/** Arrivals are random, so a vat may exceed the requests of a quiet one by this many. */
const MAX_EXCESS_REQUEST_COUNT = 3;
/** A vat whose requests are this many times below the mean is quiet, however few answers have arrived. */
const QUIET_REQUEST_DIVISOR = 8;
/** A new `Demand` cannot tell quiet vats from busy ones. So the first requests of each vat need no token, up to this many in all. */
const MAX_WARMUP_REQUEST_COUNT = 8192;

type Scope = "method" | "vat" | "node";

/** The recent requests for each vat of one node. */
class Demand {
  answerCount = 0;
  #totalRequestCount = 0;
  readonly #requestCounts = new Map<number, number>();

  /**
   * Returns the number of the vat's requests, with this one, above those of a quiet vat: half of an equal share of the
   * answers, or an eighth of an equal share of the requests.
   */
  recordRequest(timeline: number): number {
    const counts = this.#requestCounts;
    if (this.answerCount > MAX_ANSWERS_PER_VAT * counts.size) {
      this.answerCount >>= 1;
      this.#totalRequestCount /= 2;
      counts.forEach((count, key) => (count > 1 ? counts.set(key, count >> 1) : counts.delete(key)));
    }
    const requestCount = (counts.get(timeline) ?? 0) + 1;
    counts.set(timeline, requestCount);
    this.#totalRequestCount++;
    const quietTotal = Math.max(this.answerCount / 2, this.#totalRequestCount / QUIET_REQUEST_DIVISOR);
    return Math.max(0, requestCount - Math.floor(quietTotal / counts.size));
  }

  /** Returns the highest result of `recordRequest` for a vat that does not cause the overload. */
  getMaxExcessCount(): number {
    const multiple = Math.floor(this.#totalRequestCount / (MIN_REQUESTS_PER_VAT * this.#requestCounts.size));
    return Math.min(MAX_EXCESS_REQUEST_COUNT, multiple);
  }
}

class Throttle {
  expiryTime = 0;
  #refusal: RefusedError;
  #retryDelayMs = 0;
  #retryTime = 0;
  /** Negative if requests that needed no token have taken one. */
  #tokenCount = INITIAL_TOKEN_COUNT;
  readonly #demand: Demand | undefined;
  #warmupRequestCount = 0;

  constructor(refusal: RefusedError, scope: Scope) {
    this.#refusal = refusal;
    this.#demand = scope === "node" ? new Demand() : undefined;
  }

  /** Returns the last refusal if there is no token. */
  takeToken(now: number, timeline: number): RefusedError | undefined {
    const excessCount = this.#demand?.recordRequest(timeline) ?? Infinity;
    if (excessCount <= (this.#demand?.getMaxExcessCount() ?? 0) || this.#tokenCount >= 1) {
      this.addTokens(-1);
    } else if (excessCount <= MAX_EXCESS_REQUEST_COUNT && this.#warmupRequestCount < MAX_WARMUP_REQUEST_COUNT) {
      // It takes no token, because the node refuses many of these, and no answer would repay that debt.
      this.#warmupRequestCount++;
    } else if (now >= this.#retryTime) {
      this.#retryDelayMs = Math.min(this.#retryDelayMs * 2, MAX_BACKOFF_MS);
      this.#retryTime = now + this.#retryDelayMs;
    } else {
      return this.#refusal;
    }
    return undefined;
  }

  addTokens(count: number): void {
    this.#tokenCount = Math.max(-MAX_TOKEN_COUNT, Math.min(MAX_TOKEN_COUNT, this.#tokenCount + count));
  }

  recordAnswer(): void {
    this.addTokens(TOKENS_PER_ANSWER);
    this.#retryDelayMs = this.#refusal.retryDelayMs!;
    if (this.#demand) this.#demand.answerCount++;
  }

  recordRefusal(now: number, refusal: RefusedError): void {
    this.#refusal = refusal;
    this.#retryDelayMs = Math.max(this.#retryDelayMs, refusal.retryDelayMs!);
    this.#retryTime = now + this.#retryDelayMs;
    this.expiryTime = this.#retryTime + RECOVERY_TIME_MS;
  }
}

export class RetryBudget {
  readonly #throttles = new Map<string, Throttle>();
  readonly #findLeader: (timeline: number) => number | undefined;
  #sweepTime = 0;

  constructor(findLeader: (timeline: number) => number | undefined) {
    this.#findLeader = findLeader;
  }

  /**
   * Throws the node's last refusal if the request must not be sent. `mayBeRepeat` says that another client may have sent
   * its id. It is then limited only in the scopes whose refusals are costly.
   */
  acquireToken(invocation: Invocation, mayBeRepeat = false): void {
    if (this.#throttles.size === 0) return;
    const [{ method, vat, node }, now] = [this.#createKeys(invocation), performance.now()];
    const throttles = this.#listThrottles(now, mayBeRepeat ? [vat, node] : [method, vat, node]);
    for (const [index, throttle] of throttles.entries()) {
      const refusal = throttle.takeToken(now, invocation.target.timeline);
      if (refusal === undefined) continue;
      for (const earlier of throttles.slice(0, index)) earlier.addTokens(1);
      throw refusal;
    }
  }

  recordAnswer(invocation: Invocation): void {
    if (this.#throttles.size === 0) return;
    const keys = Object.values(this.#createKeys(invocation));
    for (const throttle of this.#listThrottles(performance.now(), keys)) throttle.recordAnswer();
  }

  recordError(invocation: Invocation, refusal: unknown): void {
    if (!(refusal instanceof RefusedError) || refusal.retryDelayMs === undefined) return;
    const [keys, now] = [this.#createKeys(invocation), performance.now()];
    const scope = (/; scope=(vat|node); [^;]+$/.exec(refusal.message)?.[1] ?? "method") as Scope;
    const otherKeys = Object.values(keys).filter((key) => key !== keys[scope]);
    for (const other of this.#listThrottles(now, otherKeys)) other.addTokens(1);
    const [throttle = new Throttle(refusal, scope)] = this.#listThrottles(now, [keys[scope]]);
    throttle.recordRefusal(now, refusal);
    this.#throttles.set(keys[scope], throttle);
  }

  #createKeys({ target: { timeline }, method }: Invocation): Record<Scope, string> {
    return { method: `${timeline}/${method}`, vat: `${timeline}`, node: `@${this.#findLeader(timeline)}` };
  }

  #listThrottles(now: number, keys: string[]): Throttle[] {
    if (now >= this.#sweepTime) {
      this.#sweepTime = now + RECOVERY_TIME_MS;
      for (const [key, { expiryTime }] of this.#throttles) if (now >= expiryTime) this.#throttles.delete(key);
    }
    const throttles = keys.map((key) => this.#throttles.get(key));
    return throttles.filter((throttle): throttle is Throttle => throttle !== undefined && now < throttle.expiryTime);
  }
}
