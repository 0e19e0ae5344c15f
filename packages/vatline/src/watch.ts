// Live queries.
//
// A request without the digest of a result is answered promptly, so it finds the leader as a query does. One with it is held, and goes
// only to that leader. Each request is sent when the reader asks for a value, so a slow reader skips values.

import { createHash } from "node:crypto";

import { computeRetryDelay, sleepUnlessAborted, waitForCallback } from "./cancellation.js";
import type { Connection } from "./connection.js";
import { convertFailedResponse, deliverRequest } from "./delivery.js";
import { RefusedError, VatlineError, parseRetryDelay } from "./errors.js";
import { encodeWatch, type Invocation, type Response } from "./protocol.js";
import type { Router } from "./router.js";

/** How long a watch that has had a value first waits for an answer. A node holds a request for up to 30 s. */
const MIN_ANSWER_TIMEOUT_MS = 35_000;
/** Each expiry multiplies that time by this. On a slow link, a repeat only queues another answer behind the abandoned one. */
const ANSWER_TIMEOUT_FACTOR = 4;
const MAX_ANSWER_TIMEOUT_MS = 3_600_000;
const CONNECTION_CHECK_INTERVAL_MS = 100;
/** That of no result. A watch that has had a value sends it for a prompt answer, so that it is not refused as a new watch. */
const UNKNOWN_DIGEST = Buffer.alloc(16);

export class Watches {
  /** What interrupts each held request, by the ids of its node and of its first hop. */
  readonly #interruptions = new Map<string, Set<() => void>>();

  constructor(
    private readonly router: Router,
    private readonly decodeResult: (encoded: Buffer) => unknown,
  ) {}

  /** Yields results, each different from the one before. */
  async *readResults(invocation: Invocation, timeoutMs: number, signal: AbortSignal): AsyncGenerator<unknown> {
    let digest: Buffer | undefined, resultHash: string | undefined;
    for (let [failureCount, answerTimeoutMs] = [0, MIN_ANSWER_TIMEOUT_MS]; !signal.aborted; ) {
      const [startTime, isHeld] = [performance.now(), digest !== undefined && failureCount === 0];
      const body = encodeWatch(invocation, timeoutMs, isHeld ? digest : digest && UNKNOWN_DIGEST);
      const answer = isHeld
        ? await this.#waitForChange(invocation, body, answerTimeoutMs, signal)
        : await this.#fetchResult(invocation, body, Math.max(timeoutMs, digest ? answerTimeoutMs : 0), signal);
      if (signal.aborted || this.router.isClosed) return;
      if (performance.now() - startTime >= answerTimeoutMs) answerTimeoutMs = Math.min(ANSWER_TIMEOUT_FACTOR * answerTimeoutMs, MAX_ANSWER_TIMEOUT_MS);
      if (answer instanceof Error) {
        if (!(digest && answer instanceof VatlineError && answer.isRetryable)) throw answer;
        const hintMs = answer instanceof RefusedError ? answer.retryDelayMs : undefined;
        await sleepUnlessAborted(Math.max(hintMs ?? 0, computeRetryDelay(++failureCount)), signal);
      } else if (answer?.type === "watch_result") {
        [failureCount, answerTimeoutMs, digest] = [0, MIN_ANSWER_TIMEOUT_MS, Buffer.from(answer.digest)];
        // Nodes of different releases can give one result different digests.
        const previousHash: string | undefined = resultHash;
        resultHash = createHash("sha256").update(answer.result).digest("base64");
        if (resultHash !== previousHash) yield this.decodeResult(answer.result);
      } else if (answer?.type === "aborted") {
        throw convertFailedResponse(answer);
      } else if (answer?.type !== "done") {
        const hintMs = answer?.type === "refused" ? parseRetryDelay(answer.failure) : undefined;
        await sleepUnlessAborted(Math.max(hintMs ?? 0, computeRetryDelay(++failureCount)), signal);
      }
    }
  }

  #fetchResult(invocation: Invocation, body: Buffer, timeoutMs: number, signal: AbortSignal): Promise<Response | Error | undefined> {
    const request = { timeline: invocation.target.timeline, body };
    return waitForCallback(Infinity, signal, (finish) => deliverRequest(this.router, request, timeoutMs).then(finish, finish));
  }

  async #waitForChange(invocation: Invocation, body: Buffer, timeoutMs: number, signal: AbortSignal) {
    const { leader } = this.router.getRoute(invocation.target.timeline);
    if (!leader?.firstHop) return undefined;
    const interruptions = this.#monitorPath(leader, leader.firstHop);
    let interrupt = () => {};
    const response = await waitForCallback<Response>(timeoutMs, signal, (finish) => {
      interruptions.add((interrupt = finish));
      if (!leader.sendRequest(body, finish)) finish();
    });
    interruptions.delete(interrupt);
    return response;
  }

  /** Interrupts the held requests of `connection` when it no longer uses `firstHop`. One timer checks that for all. */
  #monitorPath(connection: Connection, firstHop: Connection): Set<() => void> {
    const path = `${connection.node} ${firstHop.node}`;
    if (this.#interruptions.has(path)) return this.#interruptions.get(path)!;
    const interruptions = new Set<() => void>();
    const timer = setInterval(() => {
      if (connection.firstHop === firstHop && interruptions.size > 0) return;
      clearInterval(timer);
      this.#interruptions.delete(path);
      for (const interrupt of interruptions) interrupt();
    }, CONNECTION_CHECK_INTERVAL_MS).unref();
    this.#interruptions.set(path, interruptions);
    return interruptions;
  }
}
