// Tasks, cancellable timers, jobs and indexes that log their own events, so that a query can check them. The simulator runs it too.

import { Persistent, PersistentMap, cancelTimer, create, getRef, sendLater, type Ref } from "vatline";
import { Index } from "vatline/indexes";
import { TaskQueue, type ClaimedTask, type TaskOutcome } from "vatline/tasks";

import { Group, type JobStarter, type Member } from "./groups.ts";

type Queue = TaskQueue<number, number>;

const COMPLETE_EVENTS = /^(set (fired|cancelled)|enqueued:(\d+)( unknown)? succeeded:\3)$/;

export class Dispatcher extends Persistent {
  static queries = ["listViolations"];

  /** By task or timer. */
  events = new PersistentMap<string, string>();
  lastTimer?: { id: string; key: string };
  claimedTasks: ClaimedTask<number>[] = [];
  stepCount = 0;

  constructor(
    private queue: Ref<Queue>,
    private group: Ref<Group>,
  ) {
    super();
  }

  /** Some steps also change `hot`, which can put them in a stream. */
  async runStep(number: number, peer: Ref<Dispatcher>, hot: Ref<Dispatcher>) {
    if (number % 3 === 0) await hot.countStep();
    if (number % 4 === 1) await peer.cancelLastTimer();
    else if (number % 4 === 3) await this.workOnTasks(0.6);
    else await peer.startEffects(number);
    if (number % 10 === 4) await peer.cancelLastTimer();
    await this.group.runStep(number);
    if (number % 7 === 0) throw new Error("this step has no effect");
  }

  countStep() {
    this.stepCount += 1;
  }

  async startEffects(number: number) {
    const [self, key] = [getRef<Dispatcher>(this), `timer ${number}`];
    const id = await this.queue.enqueueTask(number, { replyTo: self, timeoutMs: 1000 * Math.random() });
    this.events.set(id, `enqueued:${number}`);
    this.lastTimer = { id: sendLater(self, 1000 ** Math.random()).recordEvent(key, "fired"), key };
    this.events.set(key, "set");
  }

  async cancelLastTimer() {
    if (this.lastTimer && (await cancelTimer(this.lastTimer.id))) await this.recordEvent(this.lastTimer.key, "cancelled");
  }

  /** Acts as a worker. It drops a task, or reports a retry, with the probability `1 - reliability`. */
  async workOnTasks(reliability: number) {
    const runTask = ({ id, attempt, input }: ClaimedTask<number>) => {
      const outcome: TaskOutcome<number> = Math.random() < reliability ? { status: "succeeded", value: input } : { status: "unknown" };
      return { id, attempt, outcome };
    };
    await this.queue.reportTasks(this.claimedTasks.filter(() => Math.random() < reliability).map(runTask));
    this.claimedTasks = (await this.queue.claimTasks(64, 200)).tasks;
    return this.claimedTasks.length;
  }

  handleTaskOutcome(id: string, outcome: TaskOutcome<number>) {
    return this.recordEvent(id, outcome.status === "succeeded" ? `succeeded:${outcome.value}` : outcome.status);
  }

  async recordEvent(key: string, event: string) {
    this.events.set(key, `${await this.events.get(key)} ${event}`);
  }

  /** Also lists what is still in progress. */
  async listViolations(): Promise<string[]> {
    const [entries, taskCount] = [await this.events.scan(), await this.queue.getTaskCount()];
    const violations = entries.filter(([, events]) => !COMPLETE_EVENTS.test(events)).map((entry) => entry.join(": "));
    return [...[...violations, ...(await this.group.listViolations())].slice(0, 10), ...(taskCount > 0 ? [`task_count=${taskCount}`] : [])];
  }
}

/** Creates one in the vat of each of `neighbors`, or in a new vat for `null`. The queue is with the last. */
export async function createDispatchers(root: Ref<JobStarter>, neighbors: (Ref | null)[]): Promise<Ref<Dispatcher>[]> {
  const getPlacement = (near: Ref | null | undefined) => (near ? { near } : { newVat: true as const });
  const queue = await create(TaskQueue<number, number>, [], getPlacement(neighbors.at(-1)));
  const index = await create(Index<Member>, [{ key: ["groupId", "jobIds"] }], getPlacement(neighbors[1]));
  const groups = await Promise.all(neighbors.map((near) => create(Group, [root, index], getPlacement(near))));
  return Promise.all(groups.map((group) => create(Dispatcher, [queue, group], { near: group })));
}
