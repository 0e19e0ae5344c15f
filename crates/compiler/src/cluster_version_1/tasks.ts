// The source of release 0.4.0, which a deploy uses at cluster version 1. Its fields, callable methods and messages must not change.
// Its private methods have `#` names, because the types of the current class do not keep a subclass from overriding them.

// The module "vatline/tasks". The compiler adds this source to each application that imports it.
//
// A task is waiting for a timer, or ready. Claims, renewals and retries all make it wait. Only timers and the worker's calls use the
// ready list, so the transactions that enqueue tasks conflict neither with each other nor with workers.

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

interface Task<Input> extends ClaimedTask<Input> {
  replyTo: Ref | undefined;
  replyMethod: string;
  timeoutTimer: string | undefined;
  /** Identifies the only timer that may make the task ready. Absent while it is ready. */
  waitId: number | undefined;
}

const MAX_BATCH_SIZE = 64;
const MAX_LEASE_MS = 3_600_000;
const MIN_RETRY_DELAY_MS = 100;
const MAX_RETRY_DELAY_MS = 60_000;

/** Work for programs outside the cluster. Each task runs at least once, until a worker reports a result. */
export class TaskQueue<Input = unknown, Output = unknown> extends Persistent {
  static override queries: readonly string[] = ["getReadyPosition", "getTaskCount"];

  private tasks = new PersistentMap<string, Task<Input>>();
  /** The ids at the positions from `readyStart` to `readyEnd`, which is exclusive. */
  private readyIds = new PersistentMap<number, string>();
  private readyStart = 0;
  private readyEnd = 0;

  /** Returns the id of the task, which exists only if the transaction commits. The id is also its idempotency key. */
  enqueueTask(input: Input, options: TaskOptions = {}): string {
    const [id, { replyTo, replyMethod = "handleTaskOutcome", timeoutMs }] = [crypto.randomUUID(), options];
    const timeoutTimer = timeoutMs === undefined ? undefined : sendLater(this.#getSelf(), timeoutMs).reportTimeout(id);
    this.#delayTasks([{ id, input, attempt: 0, replyTo, replyMethod, timeoutTimer, waitId: undefined }], 1);
    return id;
  }

  /** Deletes a task without an outcome. Returns false if a worker has ever claimed it, because it may then have an effect. */
  async cancelTask(id: string): Promise<boolean> {
    const task = await this.tasks.get(id);
    if (task?.attempt === 0) await this.#deleteTask(task);
    return task?.attempt === 0;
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
    const tasks = (await this.#loadTasks(entries.map(([, id]) => id))).map((task) => ({ ...task, attempt: task.attempt + 1 }));
    this.#delayTasks(tasks, Math.min(leaseMs, MAX_LEASE_MS));
    const hasMore = entries.length === Math.min(maxCount, MAX_BATCH_SIZE);
    return { tasks: tasks.map(({ id, input, attempt }) => ({ id, input, attempt })), hasMore };
  }

  /** For workers. Returns the ids whose leases had not ended. */
  async renewLeases(leases: { id: string; attempt: number }[], leaseMs: number): Promise<string[]> {
    const attempts = new Map(leases.map(({ id, attempt }) => [id, attempt]));
    const tasks = (await this.#loadTasks([...attempts.keys()])).filter((task) => isLeased(task, attempts.get(task.id)));
    this.#delayTasks(tasks, Math.min(leaseMs, MAX_LEASE_MS));
    return tasks.map(({ id }) => id);
  }

  /** For workers. The first result of a task counts, even if its lease has ended. */
  async reportTasks(reports: TaskReport<Output>[]): Promise<void> {
    for (const { id, attempt, outcome } of reports) {
      const task = await this.tasks.get(id);
      if (task && outcome.status !== "unknown") {
        await this.#deleteTask(task);
        sendOutcome(task, outcome);
      } else if (task && isLeased(task, attempt)) {
        const delayMs = Math.min(MIN_RETRY_DELAY_MS * 2 ** attempt, MAX_RETRY_DELAY_MS);
        this.#delayTasks([task], (delayMs * (1 + Math.random())) / 2);
      }
    }
  }

  /** For the queue's own timers. */
  async endWait(ids: string[], waitId: number): Promise<void> {
    for (const task of await this.#loadTasks(ids)) {
      if (task.waitId !== waitId) continue;
      this.tasks.set(task.id, { ...task, waitId: undefined });
      this.readyIds.set(this.readyEnd++, task.id);
    }
  }

  /** For the queue's own timers. */
  async reportTimeout(id: string): Promise<void> {
    const task = await this.tasks.get(id);
    if (task) sendOutcome(task, { status: "unknown" });
  }

  #getSelf(): Ref<TaskQueue<Input, Output>> {
    return getRef<TaskQueue<Input, Output>>(this);
  }

  /** Omits the tasks that have finished. */
  async #loadTasks(ids: string[]): Promise<Task<Input>[]> {
    return (await Promise.all(ids.map((id) => this.tasks.get(id)))).filter((task) => task !== undefined);
  }

  #delayTasks(tasks: Task<Input>[], delayMs: number): void {
    if (tasks.length === 0) return;
    const [ids, waitId] = [tasks.map(({ id }) => id), Math.random()];
    for (const task of tasks) this.tasks.set(task.id, { ...task, waitId });
    // Unlike a message, a timer locks no channel.
    send(this.#getSelf(), { delayMs: Math.max(delayMs, 1) }).endWait(ids, waitId);
  }

  async #deleteTask({ id, timeoutTimer }: Task<Input>): Promise<void> {
    this.tasks.delete(id);
    if (timeoutTimer !== undefined) await cancelTimer(timeoutTimer);
  }
}

function isLeased(task: Task<unknown>, attempt: number | undefined): boolean {
  return task.attempt === attempt && task.waitId !== undefined;
}

function sendOutcome({ id, replyTo, replyMethod }: Task<unknown>, outcome: TaskOutcome<unknown>): void {
  if (replyTo) (send(replyTo) as unknown as Record<string, (...args: unknown[]) => void>)[replyMethod]!(id, outcome);
}
