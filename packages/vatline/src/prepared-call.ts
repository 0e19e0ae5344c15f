// Calls whose id is fixed before they are sent.

import { validateTimeout, type ExtendableCall } from "./api.js";
import { CallProgress, type SentKeys } from "./call-progress.js";
import { convertFailedResponse, deliverRequest } from "./delivery.js";
import { RefusedError, ResultExpiredError, TimeoutError, UnresolvedError, VatlineError, mayFollowRotation } from "./errors.js";
import { encodeCall, type CallExpiry, type Invocation, type Response } from "./protocol.js";
import type { RetryBudget } from "./retry-budget.js";
import type { Router } from "./router.js";
import type { Session } from "./session.js";
import { formatTransactionId, isAssignedId, parseTransactionId, type TransactionId } from "./transaction-id.js";

export interface CallContext {
  router: Router;
  session: Session;
  retryBudget: RetryBudget;
  sentKeys: SentKeys;
  decodeResult(encoded: Buffer): unknown;
}

export class Call implements ExtendableCall<unknown> {
  readonly #context: CallContext;
  readonly #invocation: Invocation;
  readonly #isRetained: boolean;
  #timeoutMs: number;
  readonly #callerId: TransactionId | undefined;
  /**
   * Held only while it is revealed or a node may have it. Calls that wait to be sent again would otherwise split the runs
   * that the root stores.
   */
  #sessionNumber: number | undefined;
  #isIdRevealed = false;
  #progress = new CallProgress();
  /** The id is new or was refused. Any other may have an outcome. */
  #isUnstarted: boolean;
  /** The `send` that is in progress or has a final answer. */
  #answer: Promise<unknown> | undefined;

  constructor(context: CallContext, invocation: Invocation, timeoutMs: number, id?: string, isRetained = false) {
    this.#callerId = id === undefined ? undefined : parseTransactionId(id);
    this.#isUnstarted = id === undefined;
    this.#context = context;
    this.#invocation = invocation;
    // An assigned id is that of an earlier call. Its owner may have sent it, and acknowledged its result.
    this.#progress.mayBeProposed = this.#callerId !== undefined && isAssignedId(this.#callerId);
    this.#isRetained = isRetained || id !== undefined;
    this.#timeoutMs = timeoutMs;
  }

  get id(): string {
    this.#isIdRevealed = true;
    return formatTransactionId(this.#allocateId());
  }

  /** `id` is not an own property, so `JSON.stringify` would omit it. */
  toJSON(): { id: string } {
    return { id: this.id };
  }

  send(): Promise<unknown> {
    this.#answer ??= this.#fetchResult().catch((error: unknown) => {
      if (error instanceof VatlineError && error.isRetryable) this.#answer = undefined;
      throw error;
    });
    return this.#answer;
  }

  doubleTimeout(): void {
    this.#timeoutMs = validateTimeout(2 * this.#timeoutMs);
  }

  #allocateId(): TransactionId {
    if (this.#callerId !== undefined) return this.#callerId;
    const { session } = this.#context;
    this.#sessionNumber ??= session.allocateNumber(this.#invocation.target.timeline);
    return { session: session.id, number: this.#sessionNumber };
  }

  #releaseUnusedNumber(): void {
    if (this.#sessionNumber === undefined || this.#isIdRevealed || this.#progress.mayHaveEffect) return;
    this.#context.session.releaseNumber(this.#invocation.target.timeline, this.#sessionNumber);
    this.#sessionNumber = undefined;
  }

  /** Another process may have sent an id that the caller chose, and its copy may be running or in transit. */
  #qualifyRefusal(error: unknown): unknown {
    if (!(error instanceof RefusedError) || this.#callerId === undefined) return error;
    if (error.isRetryable) return new TimeoutError(error.message, this.id, error.code);
    return mayFollowRotation(error) ? new UnresolvedError(error, this.id) : error;
  }

  async #fetchResult(): Promise<unknown> {
    const { session, router, retryBudget, sentKeys, decodeResult } = this.#context;
    if (this.#callerId !== undefined && "key" in this.#callerId) {
      const { mayBeProposed } = this.#progress;
      this.#progress = sentKeys.getProgress(this.#invocation.target, this.#callerId.key);
      this.#progress.mayBeProposed ||= mayBeProposed;
    }
    const [progress, isRepeat] = [this.#progress, this.#progress.mayHaveEffect];
    try {
      if (!isRepeat) retryBudget.acquireToken(this.#invocation, !this.#isUnstarted);
    } catch (error) {
      throw this.#qualifyRefusal(error);
    }
    const { timeline } = this.#invocation.target;
    const acknowledged = this.#callerId === undefined ? session.takeAcknowledgements(timeline) : [];
    const id = this.#allocateId();
    const body = (expiry: CallExpiry) => encodeCall(this.#invocation, id, this.#isRetained, acknowledged, expiry);
    let response: Response;
    progress.senderCount++;
    try {
      response = await deliverRequest(router, { timeline, body, call: { getId: () => this.id, progress } }, this.#timeoutMs);
    } catch (error) {
      session.queueAcknowledgements(timeline, acknowledged);
      if (error instanceof RefusedError) this.#releaseUnusedNumber();
      retryBudget.recordError(this.#invocation, error);
      if (!isRepeat && error instanceof RefusedError && error.retryDelayMs !== undefined) this.#isUnstarted = true;
      throw this.#qualifyRefusal(error);
    } finally {
      progress.senderCount--;
    }
    progress.isAnswered = true;
    retryBudget.recordAnswer(this.#invocation);
    const isOwnResult = this.#sessionNumber !== undefined && !this.#isRetained;
    if (isOwnResult && "isRetained" in response && response.isRetained) {
      session.queueAcknowledgements(timeline, [this.#sessionNumber!]);
    }
    if (response.type !== "committed") throw convertFailedResponse(response, this.id);
    if (response.result !== undefined) return decodeResult(response.result);
    throw new ResultExpiredError(this.id);
  }
}
