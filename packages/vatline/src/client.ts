// The client: calls, queries and outcomes.

import type { Ref, WatchedRef } from "../types/index.js";
import { DEFAULT_TIMEOUT_MS, validateTimeout } from "./api.js";
import type { CallOptions, CallPreparer, ClientOptions, Outcome, WatchOptions } from "./api.js";
import { SentKeys } from "./call-progress.js";
import { iterateUntilAborted } from "./cancellation.js";
import { validateClientConfig, type ClientConfig } from "./config.js";
import { convertFailedResponse, deliverRequest } from "./delivery.js";
import { RefusedError, VatlineError } from "./errors.js";
import { Call, type CallContext } from "./prepared-call.js";
import {
  MAX_FRAME_BYTES,
  encodeAcknowledgement,
  encodeOutcomeRequest,
  encodeQuery,
  type Invocation,
  type Response,
} from "./protocol.js";
import { RecordFollower, type FollowOptions, type RecordBatch, type RecordCursor } from "./record.js";
import { createStub, requireToken } from "./reference.js";
import { RetryBudget } from "./retry-budget.js";
import { Router } from "./router.js";
import { Session } from "./session.js";
import { TaskWorker, type ConsumeOptions, type TaskHandler } from "./task-worker.js";
import type { TaskQueue } from "./tasks.js";
import { waitAtMost } from "./timing.js";
import { parseToken, type Token } from "./token.js";
import { parseTransactionId } from "./transaction-id.js";
import { decodeValue, encodeValue } from "./value.js";
import { Watches } from "./watch.js";

/** Acknowledgements that no call has carried are sent at this interval. */
const ACKNOWLEDGEMENT_INTERVAL_MS = 10_000;
const STORED_OUTCOME_TIMEOUT_MS = 500;
const ACKNOWLEDGEMENT_TIMEOUT_MS = 2000;
/** Limits the bursts of acknowledgements, which would delay calls. */
const MAX_ACKNOWLEDGEMENT_CONCURRENCY = 32;
/** The rest of a frame is reserved for ids and acknowledgements. */
const MAX_INVOCATION_BYTES = MAX_FRAME_BYTES - (1 << 20);

export interface SessionOptions extends ClientOptions {
  /** The contents of `operator.credential`. Only the record and stack traces need it. */
  operatorCredential?: string;
}

/** A session with a cluster. Create one for each process. It connects to a node when a request first needs it. */
export class Client {
  readonly #context: CallContext;
  readonly #watches: Watches;
  readonly #timeoutMs: number;
  readonly #acknowledgementTimer: NodeJS.Timeout;
  /** The timelines whose last acknowledgement has failed. */
  readonly #operatorCredential: string | undefined;
  readonly #unreachableRoots = new Set<number>();

  constructor(config: ClientConfig, { timeoutMs = DEFAULT_TIMEOUT_MS, operatorCredential }: SessionOptions = {}) {
    const session = new Session();
    const router = new Router(validateClientConfig(config), session.id, operatorCredential);
    const decodeResult = (encoded: Buffer) => decodeValue(encoded, (token) => this.#createReference(token));
    const retryBudget = new RetryBudget((timeline) => router.findLeader(timeline));
    this.#context = { session, router, retryBudget, sentKeys: new SentKeys(), decodeResult };
    this.#watches = new Watches(router, decodeResult);
    this.#timeoutMs = validateTimeout(timeoutMs);
    this.#operatorCredential = operatorCredential;
    this.#acknowledgementTimer = setInterval(() => this.#flushReachableRoots(), ACKNOWLEDGEMENT_INTERVAL_MS).unref();
  }

  /**
   * Returns the reference that `token` denotes. Each call of one of its methods is a transaction, which resolves once it
   * is durable. The references in results work in the same way.
   */
  getRef<Target>(token: string): Ref<Target> {
    return this.#createReference(parseToken(token));
  }

  /** Returns a reference whose methods run without writes, on one consistent and fresh snapshot. */
  query<Target>(target: Ref<Target>, { timeoutMs = this.#timeoutMs }: ClientOptions = {}): Ref<Target> {
    const token = requireToken(target);
    validateTimeout(timeoutMs);
    return createStub(token, async (method, args) => {
      const [invocation, { router, retryBudget }] = [createInvocation(token, method, args), this.#context];
      retryBudget.acquireToken(invocation);
      const request = { timeline: token.timeline, body: encodeQuery(invocation, timeoutMs) };
      const response = await deliverRequest(router, request, timeoutMs).catch((error: unknown) => {
        retryBudget.recordError(invocation, error);
        throw error;
      });
      retryBudget.recordAnswer(invocation);
      if (response.type !== "query_result") throw convertFailedResponse(response);
      return this.#context.decodeResult(response.result);
    });
  }

  /**
   * Returns the methods as live queries: `for await (const balance of client.watch(account).getBalance())`. Each value is one
   * snapshot, and never older than the last. The first fails like a query, and later ones wait out every retryable error.
   */
  watch<Target>(target: Ref<Target>, { timeoutMs = this.#timeoutMs, signal }: WatchOptions = {}): WatchedRef<Target> {
    const [token, limitMs] = [requireToken(target), validateTimeout(timeoutMs)];
    return createStub(token, (method, args) => {
      const invocation = createInvocation(token, method, args);
      return iterateUntilAborted(signal, (innerSignal) => this.#watches.readResults(invocation, limitMs, innerSignal));
    });
  }

  /** Prepares a call, so that its id is known before it is sent: `client.prepareCall(right).purchase(buyer)`. */
  prepareCall<Target>(target: Ref<Target>, options: CallOptions = {}): CallPreparer<Target> {
    const token = requireToken(target);
    const timeoutMs = validateTimeout(options.timeoutMs ?? this.#timeoutMs);
    return createStub(token, (method, args) => {
      return new Call(this.#context, createInvocation(token, method, args), timeoutMs, options.id, options.isRetained);
    });
  }

  /** Runs `handleTask` at least once for each task of `queue`, until `options.signal` is aborted or the facet is revoked. */
  async consumeTasks<Input, Output>(
    queue: Ref<TaskQueue<Input, Output>>,
    handleTask: NoInfer<TaskHandler<Input, Output>>,
    options: ConsumeOptions = {},
  ): Promise<void> {
    await new TaskWorker(this, () => this.#context.router.isClosed, queue, handleTask, options).consumeTasks();
  }

  /** Returns the outcome of the call on `target` with `id`. A call that has not arrived is aborted durably. */
  async getOutcome(target: Ref, id: string, { timeoutMs = this.#timeoutMs }: ClientOptions = {}): Promise<Outcome> {
    const token = requireToken(target);
    const request = { timeline: token.timeline, body: encodeOutcomeRequest(token, parseTransactionId(id)) };
    const { router } = this.#context;
    const response = await deliverRequest(router, request, validateTimeout(timeoutMs)).catch(async (error: unknown) => {
      const isUnavailable = error instanceof RefusedError && error.code === "timeline_unavailable";
      const storedOutcome = isUnavailable ? await findStoredOutcome(router, request) : undefined;
      if (!storedOutcome) throw error;
      return storedOutcome;
    });
    if (response.type !== "outcome") throw convertFailedResponse(response);
    return response.isCommitted ? "committed" : "aborted";
  }

  /**
   * Yields every transaction after the cursor exactly once, whole and after those that it depends on, and waits for new ones. It throws
   * `record_expired` if the cursor is older than the record.
   */
  followRecord(options: FollowOptions = {}): AsyncGenerator<RecordBatch, void> {
    return new RecordFollower(this.#context.router, this.#operatorCredential).readBatches(options, this.#timeoutMs);
  }

  /** Returns a cursor after the turns that exist now. */
  findRecordEnd(): Promise<RecordCursor> {
    return new RecordFollower(this.#context.router, this.#operatorCredential).findEnd(this.#timeoutMs);
  }

  /** Sends the pending acknowledgements and disconnects. Without it, the last results are stored for 24 hours. */
  async close(): Promise<void> {
    clearInterval(this.#acknowledgementTimer);
    // An acknowledgement is only an optimization, so an outage must not delay the caller for long.
    await waitAtMost(ACKNOWLEDGEMENT_TIMEOUT_MS, this.#flushAcknowledgements(this.#context.session.listUnacknowledgedRoots()));
    this.#context.router.close();
  }

  #createReference<Target>(token: Token): Ref<Target> {
    return createStub(token, async (method, args) => {
      return new Call(this.#context, createInvocation(token, method, args), this.#timeoutMs).send();
    });
  }

  /** Repeated searches would keep the process alive during an outage, so a failed acknowledgement waits for a ready leader. */
  #flushReachableRoots(): void {
    const { session, router } = this.#context;
    const isReachable = (root: number) => !this.#unreachableRoots.has(root) || router.getRoute(root).leader?.isReady;
    void this.#flushAcknowledgements(session.listUnacknowledgedRoots().filter(isReachable));
  }

  async #flushAcknowledgements(timelines: number[]): Promise<void> {
    const { session, router } = this.#context;
    const roots = timelines.values();
    const acknowledgeRoots = async () => {
      for (const timeline of roots) {
        const numbers = session.takeAcknowledgements(timeline);
        if (numbers.length === 0) continue;
        const body = encodeAcknowledgement(timeline, session.id, numbers);
        this.#unreachableRoots.delete(timeline);
        await deliverRequest(router, { timeline, body }, ACKNOWLEDGEMENT_TIMEOUT_MS).catch((error: VatlineError) => {
          if (!error.isRetryable) return;
          this.#unreachableRoots.add(timeline);
          session.queueAcknowledgements(timeline, numbers);
        });
      }
    };
    await Promise.all(Array.from({ length: MAX_ACKNOWLEDGEMENT_CONCURRENCY }, acknowledgeRoots));
  }
}

/** Refuses a request that a node would answer by closing the connection, which other requests share. */
function createInvocation(target: Token, method: string, args: unknown[]): Invocation {
  const encodedArguments = encodeValue(args, "arguments");
  const byteCount = Buffer.byteLength(method) + encodedArguments.length;
  if (byteCount > MAX_INVOCATION_BYTES) {
    const message = `request of byte_count=${byteCount} exceeds max_byte_count=${MAX_INVOCATION_BYTES}`;
    throw new RefusedError({ code: "limit_exceeded", message });
  }
  return { target, method, encodedArguments };
}

/** Sends an outcome request to each replica of its timeline. One that has the outcome needs no majority to answer. */
function findStoredOutcome(router: Router, { timeline, body }: { timeline: number; body: Buffer }): Promise<Response | undefined> {
  const route = router.getRoute(timeline);
  router.forgetUnknownRoute(route);
  const firstAnswer = new Promise<Response | undefined>((resolve) => {
    const exchanges = route.replicas.map(async (replica) => {
      const response = await replica.exchange(body);
      if (response?.type === "outcome") resolve(response);
    });
    void Promise.all(exchanges).then(() => resolve(undefined));
  });
  return waitAtMost(STORED_OUTCOME_TIMEOUT_MS, firstAnswer);
}
