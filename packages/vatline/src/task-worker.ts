// Runs the tasks of a `TaskQueue`. It uses no module of Node.js.
//
// A live query wakes it, so it never polls. It claims and reports in rounds, each with as many batches as there is work or room for.

import type { Ref, WatchedRef } from "../types/index.js";
import type { CallPreparer, ExtendableCall, PreparedCall, WatchOptions } from "./api.js";
import { shareErrorClass } from "./builds.js";
import { computeRetryDelay, sleepUnlessAborted, waitForCallback } from "./cancellation.js";
import { VatlineError, isTransient } from "./errors.js";
import type { ClaimedTask, TaskOutcome, TaskQueue, TaskReport } from "./tasks.js";

const MAX_BATCH_SIZE = 64;
/** With the default timeout, the largest claim then arrives at 0.25 Mbit/s. */
const MAX_TIMEOUT_DOUBLING_COUNT = 4;

/** Throw it from a task handler to end the task as `failed`. After any other error, the task runs again. */
export class TaskFailure extends Error {
  override readonly name = "TaskFailure";

  static {
    shareErrorClass(this, "TaskFailure");
  }

  constructor(
    message: string,
    readonly data?: unknown,
  ) {
    super(message);
  }
}

export interface TaskContext {
  /** The id of the task, which is the same in every attempt. */
  idempotencyKey: string;
  /** Counts from 1. */
  attempt: number;
  /** Aborted when the worker learns that its lease has ended, or loses access to the queue. A result still counts. */
  signal: AbortSignal;
}

export type TaskHandler<Input, Output> = (input: Input, context: TaskContext) => Output | Promise<Output>;

export interface ConsumeOptions {
  /** The most tasks that are running or being reported. The default is 16. */
  concurrency?: number;
  /** How long the tasks of a worker that has died wait for another. A running worker renews it. The default is 10,000. */
  leaseMs?: number;
  /** Stops claiming tasks. `consumeTasks` resolves when the running ones have been reported. */
  signal?: AbortSignal;
  /** Gets each error after which a task runs again. The default is `console.error`. */
  onError?: (error: unknown, taskId: string) => void;
}

interface QueueClient {
  prepareCall<Target>(target: Ref<Target>): CallPreparer<Target>;
  watch<Target>(target: Ref<Target>, options: WatchOptions): WatchedRef<Target>;
}

export class TaskWorker<Input, Output> {
  readonly #concurrency: number;
  readonly #leaseMs: number;
  readonly #calls: CallPreparer<TaskQueue<Input, Output>>;
  /** The tasks whose leases are renewed, up to their reports. */
  readonly #leases = new Map<ClaimedTask<Input>, AbortController>();
  readonly #reports: [ClaimedTask<Input>, TaskOutcome<Output>][] = [];
  #isReporting = false;
  /** Aborted with the error that ends the worker at once. */
  readonly #failure = new AbortController();
  /** Aborted to claim no more tasks. */
  readonly #stop = new AbortController();
  #handleFreeSlot = () => {};

  constructor(
    private readonly client: QueueClient,
    private readonly isClientClosed: () => boolean,
    private readonly queue: Ref<TaskQueue<Input, Output>>,
    private readonly handleTask: TaskHandler<Input, Output>,
    private readonly options: ConsumeOptions,
  ) {
    ({ concurrency: this.#concurrency = 16, leaseMs: this.#leaseMs = 10_000 } = options);
    if (!(Number.isInteger(this.#concurrency) && this.#concurrency > 0)) {
      throw new RangeError(`concurrency=${this.#concurrency} must be a positive integer`);
    }
    if (!(this.#leaseMs >= 100 && this.#leaseMs <= 3_600_000)) {
      throw new RangeError(`leaseMs=${this.#leaseMs} must be from 100 to 3600000`);
    }
    this.#calls = client.prepareCall(queue);
  }

  async consumeTasks(): Promise<void> {
    const [{ signal }, stop] = [this.options, () => this.#stop.abort()];
    if (signal?.aborted) return;
    signal?.addEventListener("abort", stop);
    this.#failure.signal.addEventListener("abort", stop);
    this.#runInBackground(this.#renewLeases());
    try {
      await this.#retryRequest(this.#stop.signal, async () => {
        const positions = this.client.watch(this.queue, { signal: this.#stop.signal }).getReadyPosition();
        for await (const position of positions) if (position > 0) await this.#claimReadyTasks();
      });
      await this.#waitForLeaseCount(0, this.#failure.signal);
      this.#failure.signal.throwIfAborted();
    } finally {
      signal?.removeEventListener("abort", stop);
      for (const controller of [this.#failure, ...this.#leases.values()]) controller.abort();
    }
  }

  async #claimReadyTasks(): Promise<void> {
    for (let [hasMore, maxBatchCount] = [true, 1]; hasMore; maxBatchCount *= 2) {
      await this.#waitForLeaseCount(this.#concurrency - 1, this.#stop.signal);
      const claims = [];
      for (let count = this.#concurrency - this.#leases.size; count > 0 && claims.length < maxBatchCount; count -= MAX_BATCH_SIZE) {
        claims.push(this.#claimBatch(Math.min(count, MAX_BATCH_SIZE)));
      }
      hasMore = (await Promise.all(claims)).every(Boolean) && !this.#stop.signal.aborted;
    }
  }

  /** Returns false if it has emptied the ready list. */
  async #claimBatch(maxCount: number): Promise<boolean> {
    try {
      const claim = await this.#commitCall(this.#stop.signal, () => this.#calls.claimTasks(maxCount, this.#leaseMs));
      for (const task of claim?.tasks ?? []) this.#runInBackground(this.#runTask(task));
      return claim?.hasMore ?? false;
    } catch (error) {
      // The inputs together exceed the limit of a result.
      if (error instanceof VatlineError && error.code === "limit_exceeded" && maxCount > 1) return this.#claimBatch(maxCount >> 1);
      throw error;
    }
  }

  async #runTask(task: ClaimedTask<Input>): Promise<void> {
    const controller = new AbortController();
    this.#leases.set(task, controller);
    let outcome: TaskOutcome<Output> = { status: "unknown" };
    try {
      const context = { idempotencyKey: task.id, attempt: task.attempt, signal: controller.signal };
      outcome = { status: "succeeded", value: await this.handleTask(task.input, context) };
    } catch (error) {
      if (error instanceof TaskFailure) outcome = { status: "failed", message: error.message, data: error.data };
      else this.#handleTaskError(error, task.id);
    }
    this.#reports.push([task, outcome]);
    if (this.#isReporting) return;
    this.#isReporting = true;
    // The tasks that end together share a report.
    await sleepUnlessAborted(0, this.#failure.signal);
    const reportBatch = async (batch: [ClaimedTask<Input>, TaskOutcome<Output>][]) => {
      await this.#sendReports(batch.map(([{ id, attempt }, outcome]) => ({ id, attempt, outcome })));
      for (const [task] of batch) this.#leases.delete(task);
      this.#handleFreeSlot();
    };
    while (this.#reports.length > 0) {
      const length = Math.ceil(this.#reports.length / MAX_BATCH_SIZE);
      await Promise.all(Array.from({ length }, () => reportBatch(this.#reports.splice(0, MAX_BATCH_SIZE))));
    }
    this.#isReporting = false;
  }

  /** A report that the application cannot take, such as one with a value of the wrong type, must not hold up the others. */
  async #sendReports(reports: TaskReport<Output>[]): Promise<void> {
    try {
      await this.#commitCall(this.#failure.signal, () => this.#calls.reportTasks(reports));
    } catch (error) {
      if (reports.length > 1) return void (await Promise.all(reports.map((report) => this.#sendReports([report]))));
      const { outcome } = reports[0]!;
      if (outcome.status === "unknown") throw error;
      if (outcome.status === "failed" && outcome.data !== undefined) {
        const message = `${outcome.message} (its data was omitted: ${(error as Error).message})`;
        return this.#sendReports([{ ...reports[0]!, outcome: { status: "failed", message } }]);
      }
      await this.#sendReports([{ ...reports[0]!, outcome: { status: "unknown" } }]);
      this.#handleTaskError(error, reports[0]!.id);
    }
  }

  async #renewLeases(): Promise<void> {
    const { signal } = this.#failure;
    const renewBatch = async (batch: ClaimedTask<Input>[]) => {
      const leases = batch.map(({ id, attempt }) => ({ id, attempt }));
      const renewedIds = await this.#commitCall(signal, () => this.#calls.renewLeases(leases, this.#leaseMs));
      for (const task of batch) if (!renewedIds?.includes(task.id)) this.#leases.get(task)?.abort();
    };
    while (!signal.aborted) {
      // Most tasks end before their first renewal, which comes within half of the lease.
      const earlierTasks = [...this.#leases.keys()];
      await sleepUnlessAborted(this.#leaseMs / 4, signal);
      const tasks = earlierTasks.filter((task) => this.#leases.has(task));
      while (tasks.length > 0) await renewBatch(tasks.splice(0, MAX_BATCH_SIZE));
    }
  }

  async #waitForLeaseCount(maxCount: number, signal: AbortSignal): Promise<void> {
    while (this.#leases.size > maxCount && !signal.aborted) {
      await waitForCallback(Infinity, signal, (finish) => (this.#handleFreeSlot = finish));
    }
  }

  /** Repeats a call under its id, or under a new one if an outage has aborted it. A slow link can need a longer timeout. */
  #commitCall<Result>(signal: AbortSignal, prepareCall: () => PreparedCall<Result>): Promise<Result | undefined> {
    let [call, timeoutCount] = [undefined as PreparedCall<Result> | undefined, 0];
    return this.#retryRequest(signal, async (error) => {
      if (error?.code === "timeout") {
        await this.#verifyAccess(signal);
        if (++timeoutCount <= MAX_TIMEOUT_DOUBLING_COUNT) (call as ExtendableCall<Result>).doubleTimeout();
      }
      const answer = (call = error?.isRetryable ? call! : prepareCall()).send();
      if (timeoutCount === 0) return answer;
      // The longer timeout must not delay a stop.
      let hasEnded = false;
      await waitForCallback(Infinity, signal, (finish) => void answer.catch(() => {}).then(() => ((hasEnded = true), finish())));
      return hasEnded ? answer : undefined;
    });
  }

  /** Rejects if the queue's token is refused. A call that was in flight at its replacement only times out, again and again. */
  async #verifyAccess(signal: AbortSignal): Promise<void> {
    try {
      for await (const _ of this.client.watch(this.queue, { signal }).getReadyPosition()) return;
    } catch (error) {
      if (error instanceof VatlineError && error.code === "invalid_reference") throw error;
    }
  }

  /** Repeats `sendRequest` through outages. It resolves to `undefined` if `signal` is aborted first. */
  async #retryRequest<Result>(signal: AbortSignal, sendRequest: (lastError?: VatlineError) => Promise<Result>) {
    for (let [failureCount, lastError] = [0, undefined as VatlineError | undefined]; !signal.aborted; ) {
      try {
        return await sendRequest(lastError);
      } catch (error) {
        if (!(error instanceof VatlineError && isTransient(error.code)) || this.isClientClosed()) throw error;
        lastError = error;
        await sleepUnlessAborted(computeRetryDelay(++failureCount), signal);
      }
    }
    return undefined;
  }

  #runInBackground(work: Promise<void>): void {
    work.catch((error: unknown) => this.#failure.abort(error));
  }

  #handleTaskError(error: unknown, taskId: string): void {
    if (this.options.onError) this.options.onError(error, taskId);
    else console.error(`task with id=${taskId} will run again after this error:`, error);
  }
}
