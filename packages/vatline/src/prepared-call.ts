// Calls whose id is fixed before they are sent.

import { convertFailedResponse, deliverRequest } from "./delivery.js";
import { RefusedError, VatlineError } from "./errors.js";
import { encodeCall, type Invocation, type Response } from "./protocol.js";
import type { RetryBudget } from "./retry-budget.js";
import type { Router } from "./router.js";
import type { Session } from "./session.js";
import { formatTransactionId, parseTransactionId, type TransactionId } from "./transaction-id.js";

/** A call with a fixed id. However often it is sent, it takes effect at most once. */
export interface PreparedCall<Result> {
  /** Store it before `send`. After a crash, any process can pass it to `Client.getOutcome`. */
  readonly id: string;

  /**
   * Sends the call, and repeats it through failovers until it has an answer or the timeout expires. After an error
   * with `isRetryable`, call this again. After an answer, it returns that answer.
   */
  send(): Promise<Result>;
}

/** The call committed earlier, and the cluster no longer has its result. Do not repeat it under another id. */
export class ResultExpiredError extends Error {
  override readonly name = "ResultExpiredError";

  constructor(readonly id: string) {
    super(`the call with id=${id} has committed, but its result is no longer retained`);
  }
}

export interface CallContext {
  router: Router;
  session: Session;
  retryBudget: RetryBudget;
  decodeResult(encoded: Buffer): unknown;
}

export class Call implements PreparedCall<unknown> {
  readonly id: string;
  readonly #context: CallContext;
  readonly #invocation: Invocation;
  readonly #transactionId: TransactionId;
  readonly #isRetained: boolean;
  readonly #timeoutMs: number;
  /** The number that this call took from the session. */
  readonly #sessionNumber: number | undefined;
  readonly #progress: { id: string; mayBeProposed: boolean };
  /** The id is new or was refused. Any other may have an outcome, so the retry budget does not apply to it. */
  #isUnstarted: boolean;
  /** The `send` that is in progress or has a final answer. */
  #answer: Promise<unknown> | undefined;

  constructor(context: CallContext, invocation: Invocation, timeoutMs: number, id?: string, isRetained = false) {
    const { session } = context;
    this.#sessionNumber = id === undefined ? session.allocateNumber(invocation.target.timeline) : undefined;
    this.#transactionId =
      id === undefined ? { session: session.id, number: this.#sessionNumber! } : parseTransactionId(id);
    this.id = formatTransactionId(this.#transactionId);
    this.#progress = { id: this.id, mayBeProposed: false };
    this.#isUnstarted = id === undefined;
    this.#context = context;
    this.#invocation = invocation;
    this.#isRetained = isRetained;
    this.#timeoutMs = timeoutMs;
  }

  send(): Promise<unknown> {
    this.#answer ??= this.#fetchResult().catch((error: unknown) => {
      if (error instanceof VatlineError && error.isRetryable) this.#answer = undefined;
      throw error;
    });
    return this.#answer;
  }

  /** Sends a call whose id the caller has not seen, so that a refusal can return its number to the session. */
  async sendOnce(): Promise<unknown> {
    try {
      return await this.#fetchResult();
    } catch (error) {
      if (error instanceof RefusedError && !this.#progress.mayBeProposed) {
        this.#context.session.releaseNumber(this.#invocation.target.timeline, this.#sessionNumber!);
      }
      throw error;
    }
  }

  async #fetchResult(): Promise<unknown> {
    const { session, router, retryBudget, decodeResult } = this.#context;
    if (this.#isUnstarted && !this.#progress.mayBeProposed) retryBudget.acquireToken(this.#invocation);
    const { timeline } = this.#invocation.target;
    const acknowledged = this.#sessionNumber === undefined ? [] : session.takeAcknowledgements(timeline);
    const body = encodeCall(this.#invocation, this.#transactionId, this.#isRetained, acknowledged, this.#timeoutMs);
    let response: Response;
    try {
      response = await deliverRequest(router, { timeline, body, call: this.#progress }, this.#timeoutMs);
    } catch (error) {
      session.queueAcknowledgements(timeline, acknowledged);
      retryBudget.recordError(this.#invocation, error);
      this.#isUnstarted ||= error instanceof RefusedError && error.retryDelayMs !== undefined;
      throw error;
    }
    retryBudget.recordAnswer(this.#invocation);
    const isOwnResult = this.#sessionNumber !== undefined && !this.#isRetained;
    if (isOwnResult && "isRetained" in response && response.isRetained) {
      session.queueAcknowledgements(timeline, [this.#sessionNumber]);
    }
    if (response.type !== "committed") throw convertFailedResponse(response, this.id);
    if (response.result !== undefined) return decodeResult(response.result);
    // The cluster keeps the result of this session's call until it is acknowledged, unless it is `undefined`.
    if (isOwnResult) return undefined;
    throw new ResultExpiredError(this.id);
  }
}
