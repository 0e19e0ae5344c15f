// The module "vatline/tasks". The compiler adds this source to each application that imports it.
//
// A task is waiting for a timer, or ready. Claims, renewals and retries all make it wait. Only timers and the worker's calls use the
// ready list, so the transactions that enqueue tasks conflict neither with each other nor with workers.
//
// The row of a task is written once. From the end of its first wait, its state has a small row of its own, so that no step for a
// batch depends on the size of the inputs.

import { Persistent, PersistentMap, cancelTimer, facet, getRef, revoke, send, sendLater, type Ref } from "vatline";

/** `unknown` arrives at most once, at the timeout. Exactly one of the others follows. */
export type TaskOutcome<Output> =
  | { status: "succeeded"; value: Output }
  | { status: "failed"; message: string; data?: unknown }
  | { status: "unknown" };

export interface TaskOptions {
  /** Gets each outcome as the message `replyMethod(taskId, outcome)`. */
  replyTo?: Ref;
  /** The default is `handleTaskOutcome`. */
  replyMethod?: string;
  /** The time after which an unfinished task is reported as `unknown`. It keeps running. */
  timeoutMs?: number;
}

export interface ClaimedTask<Input> {
  id: string;
  input: Input;
  /** Counts from 1. */
  attempt: number;
}

export interface TaskReport<Output> {
  id: string;
  attempt: number;
  /** After `unknown`, the task runs again. */
  outcome: TaskOutcome<Output>;
}

/** Its `attempt` and `waitId` are its state until that has a row. */
interface Task<Input> extends ClaimedTask<Input> {
  replyTo: Ref | undefined;
  replyMethod: string;
  timeoutTimer: string | undefined;
  /** The timer that keeps a deploy from changing `replyMethod`. A task of release 0.4.0 has none. */
  reservationTimer?: string | undefined;
  waitId: number | undefined;
}

interface TaskState {
  id: string;
  attempt: number;
  /** Identifies the only timer that may make the task ready. Absent while it is ready. */
  waitId: number | undefined;
  /** Whether it waits for the end of a lease, and not for its first attempt or a retry. */
  isLeased: boolean;
}

const MAX_BATCH_SIZE = 64;
/** The result of a claim has three levels around each input. */
const MAX_INPUT_DEPTH = 97;
const MAX_LEASE_MS = 3_600_000;
const MIN_RETRY_DELAY_MS = 100;
const MAX_RETRY_DELAY_MS = 60_000;
const DEPTH_MESSAGE = `the input of the task exceeds max_depth=${MAX_INPUT_DEPTH}`;
/** 100 years. */
const RESERVATION_DELAY_MS = 3_155_760_000_000;

/** Work for programs outside the cluster. Each task runs at least once, until a worker reports a result. */
export class TaskQueue<Input = unknown, Output = unknown> extends Persistent {
  static override queries: readonly string[] = ["getReadyPosition", "getTaskCount"];

  private tasks = new PersistentMap<string, Task<Input>>();
  /** The ids at the positions from `readyStart` to `readyEnd`, which is exclusive. */
  private readyIds = new PersistentMap<number, string>();
  private readyStart = 0;
  private readyEnd = 0;
  /** `enqueueTask` must not use it: its creation would be a race between the first tasks of a transaction. */
  #states?: PersistentMap<string, TaskState>;

  /** Returns the id of the task, which exists only if the transaction commits. The id is also its idempotency key. */
  enqueueTask(input: Input, options: TaskOptions = {}): string {
    if (exceedsDepth(input, MAX_INPUT_DEPTH)) throw new RangeError(DEPTH_MESSAGE);
    const [id, { replyTo, replyMethod = "handleTaskOutcome", timeoutMs }] = [crypto.randomUUID(), options];
    const timeoutTimer = timeoutMs === undefined ? undefined : sendLater(this.#getSelf(), timeoutMs).reportTimeout(id);
    const reservationTimer = replyTo ? sendLater(this.#getSelf(), RESERVATION_DELAY_MS).reserveVatlineMethod(replyTo, replyMethod) : undefined;
    this.tasks.set(id, { id, input, attempt: 0, replyTo, replyMethod, timeoutTimer, reservationTimer, waitId: this.#startWait([id], 1) });
    return id;
  }

  /**
   * Returns true if it has deleted the task without any outcome. After false, a result arrives: a task that a worker has ever claimed
   * keeps running, and any other whose timeout has passed ends as `failed`.
   */
  async cancelTask(id: string): Promise<boolean> {
    const [state] = await this.#loadStates([id]);
    if (state?.attempt !== 0) return false;
    const task = (await this.tasks.get(id))!;
    // The outcome `unknown` may be on its way, and a result must follow it.
    const isOverdue = task.replyTo && task.timeoutTimer !== undefined && !(await cancelTimer(task.timeoutTimer));
    await (isOverdue ? this.#finishTask(task, { status: "failed", message: "the task was cancelled" }) : this.#deleteTask(task));
    return !isOverdue;
  }

  /** Returns the number of unfinished tasks. */
  getTaskCount(): Promise<number> {
    return this.tasks.getSize();
  }

  /** Returns a facet for `consumeTasks`. It cannot enqueue or cancel a task. */
  createWorkerFacet(): Promise<Ref<TaskQueue<Input, Output>>> {
    return facet(this.#getSelf(), ["getReadyPosition", "claimTasks", "renewLeases", "reportTasks"]);
  }

  revokeWorkerFacet(workerFacet: Ref): Promise<void> {
    return revoke(workerFacet);
  }

  /** For workers. Returns 0 if no task is ready, and otherwise a number that rises with each ready task. */
  getReadyPosition(): number {
    return this.readyStart < this.readyEnd ? this.readyEnd : 0;
  }

  /** For workers. No other worker gets these tasks for `leaseMs`. */
  async claimTasks(maxCount: number, leaseMs: number): Promise<{ tasks: ClaimedTask<Input>[]; hasMore: boolean }> {
    const entries = await this.readyIds.scan({ start: this.readyStart, limit: Math.min(maxCount, MAX_BATCH_SIZE) });
    for (const [position] of entries) this.readyIds.delete(position);
    this.readyStart += entries.length;
    const states = await this.#loadStates(entries.map(([, id]) => id));
    const [rows, tasks] = [await Promise.all(states.map(({ id }) => this.tasks.get(id))), [] as ClaimedTask<Input>[]];
    for (const [index, { id, attempt }] of states.entries()) {
      const task = rows[index]!;
      // Release 0.4.0 accepted such an input.
      if (attempt === 0 && exceedsDepth(task.input, MAX_INPUT_DEPTH)) await this.#rejectTask(task);
      else tasks.push({ id, input: task.input, attempt: attempt + 1 });
    }
    this.#delayTasks(tasks, Math.min(leaseMs, MAX_LEASE_MS), true);
    return { tasks, hasMore: entries.length === Math.min(maxCount, MAX_BATCH_SIZE) };
  }

  /** For workers. Returns the ids whose leases had not ended. */
  async renewLeases(leases: { id: string; attempt: number }[], leaseMs: number): Promise<string[]> {
    const attempts = new Map(leases.map(({ id, attempt }) => [id, attempt]));
    const states = (await this.#loadStates([...attempts.keys()])).filter((state) => state.isLeased && state.attempt === attempts.get(state.id));
    this.#delayTasks(states, Math.min(leaseMs, MAX_LEASE_MS), true);
    return states.map(({ id }) => id);
  }

  /** For workers. The first result of a task counts, even if its lease has ended. */
  async reportTasks(reports: TaskReport<Output>[]): Promise<void> {
    for (const { id, attempt, outcome } of reports) {
      const [state] = await this.#loadStates([id]);
      if (state && outcome.status !== "unknown") {
        await this.#finishTask((await this.tasks.get(id))!, outcome);
      } else if (state?.isLeased && state.attempt === attempt) {
        const delayMs = Math.min(MIN_RETRY_DELAY_MS * 2 ** attempt, MAX_RETRY_DELAY_MS);
        this.#delayTasks([state], (delayMs * (1 + Math.random())) / 2, false);
      }
    }
  }

  /** For the queue's own timers. */
  async endWait(ids: string[], waitId: number): Promise<void> {
    for (const state of await this.#loadStates(ids)) {
      if (state.waitId !== waitId) continue;
      this.#storeState({ ...state, waitId: undefined, isLeased: false });
      this.readyIds.set(this.readyEnd++, state.id);
    }
  }

  /** For the queue's own timers. */
  async reportTimeout(id: string): Promise<void> {
    const task = await this.tasks.get(id);
    if (task) this.#sendOutcome(task, { status: "unknown" });
  }

  /** For the queue's own messages. */
  forwardOutcome(replyTo: Ref, replyMethod: string, id: string, outcome: unknown): void {
    (send(replyTo) as unknown as Record<string, (...args: unknown[]) => void>)[replyMethod]!(id, outcome);
  }

  /** For the queue's own messages. Its dead letter keeps the input. */
  reportUnclaimableTask(id: string, _input: unknown): void {
    throw new RangeError(`the task with id=${id} has not run: ${DEPTH_MESSAGE}`);
  }

  /** For the queue's own timers. The engine turns one to this method into the reservation of `replyMethod`. */
  reserveVatlineMethod(_replyTo: Ref, _replyMethod: string): void {}

  async #finishTask(task: Task<Input>, outcome: TaskOutcome<unknown>): Promise<void> {
    await this.#deleteTask(task);
    this.#sendOutcome(task, outcome);
  }

  /** Ends a task whose input no claim can return. */
  async #rejectTask(task: Task<Input>): Promise<void> {
    await this.#finishTask(task, { status: "failed", message: DEPTH_MESSAGE });
    if (!task.replyTo) send(this.#getSelf()).reportUnclaimableTask(task.id, task.input);
  }

  #sendOutcome({ id, replyTo, replyMethod, reservationTimer }: Task<Input>, outcome: TaskOutcome<unknown>): void {
    // Without a reservation the method may be gone. That must leave a dead letter, and not make the task run again.
    if (replyTo) (reservationTimer === undefined ? send(this.#getSelf()) : this).forwardOutcome(replyTo, replyMethod, id, outcome);
  }

  #getSelf(): Ref<TaskQueue<Input, Output>> {
    return getRef<TaskQueue<Input, Output>>(this);
  }

  /** Omits the tasks that have finished. */
  async #loadStates(ids: string[]): Promise<TaskState[]> {
    const loadState = async (id: string): Promise<TaskState | undefined> => {
      const state = await this.#states?.get(id);
      const task = state ? undefined : await this.tasks.get(id);
      return task ? { id, attempt: task.attempt, waitId: task.waitId, isLeased: task.attempt > 0 && task.waitId !== undefined } : state;
    };
    return (await Promise.all(ids.map(loadState))).filter((state) => state !== undefined);
  }

  #storeState(state: TaskState): void {
    (this.#states ??= new PersistentMap()).set(state.id, state);
  }

  #delayTasks(tasks: { id: string; attempt: number }[], delayMs: number, isLeased: boolean): void {
    for (let start = 0; start < tasks.length; start += MAX_BATCH_SIZE) {
      const batch = tasks.slice(start, start + MAX_BATCH_SIZE);
      const waitId = this.#startWait(batch.map(({ id }) => id), delayMs);
      for (const { id, attempt } of batch) this.#storeState({ id, attempt, waitId, isLeased });
    }
  }

  /** Returns the `waitId` that the state of each task must have. */
  #startWait(ids: string[], delayMs: number): number {
    const waitId = Math.random();
    // Unlike a message, a timer locks no channel.
    send(this.#getSelf(), { delayMs: Math.max(delayMs, 1) }).endWait(ids, waitId);
    return waitId;
  }

  async #deleteTask({ id, timeoutTimer, reservationTimer }: Task<Input>): Promise<void> {
    this.tasks.delete(id);
    this.#states?.delete(id);
    if (timeoutTimer !== undefined) await cancelTimer(timeoutTimer);
    if (reservationTimer !== undefined) await cancelTimer(reservationTimer);
  }
}

/** Returns whether an item of `value` is inside more than `maxDepth` containers. */
function exceedsDepth(value: unknown, maxDepth: number): boolean {
  const children = listChildren(value);
  return children !== undefined && (maxDepth === 0 || children.some((child) => exceedsDepth(child, maxDepth - 1)));
}

/** Returns `undefined` unless `value` is a container. A reference is none, and cannot be enumerated. */
function listChildren(value: unknown): unknown[] | undefined {
  if (typeof value !== "object" || value === null) return undefined;
  if (value instanceof Map) return [...value].flat();
  if (value instanceof Set || Array.isArray(value)) return [...value];
  return [Object.prototype, null].includes(Object.getPrototypeOf(value)) ? Object.values(value) : undefined;
}
