// The API of the tests that `vatline test` runs.

import type { CallFailure, ErrorCode, Job, JobProgress, Ref, WatchedRef } from "./index.js";

/** A new cluster on which the application has just been deployed. Its time is virtual. */
export interface TestCluster {
  /** Returns the root object. Each call through a reference is one transaction. */
  getRoot<Root>(): Ref<Root>;

  /** Returns a reference whose calls are read-only queries. */
  query<Target>(target: Ref<Target>): Ref<Target>;

  /** Returns the methods as live queries. `next()` fails with `timeout` if the result does not change within 30 s of virtual time. */
  watch<Target>(target: Ref<Target>): WatchedRef<Target>;

  /** Returns the cluster's `Date.now()`. */
  getTime(): number;

  /** Advances the clock, runs the timers that become due in order, and then drains the messages. */
  advanceTime(durationMs: number): Promise<void>;

  /** Returns when every sent message has been handled, including those that the handlers send. */
  drainMessages(): Promise<void>;

  /**
   * Advances the clock by 1 ms, after which a new task is ready. Then it runs each ready task once, as a worker does, and drains the
   * messages. Returns the number of tasks.
   */
  runTasks<Input>(
    queue: { claimTasks(maxCount: number, leaseMs: number): Promise<{ tasks: { input: Input }[] }> },
    handleTask: (input: Input, context: { idempotencyKey: string; attempt: number }) => unknown,
  ): Promise<number>;

  /** Advances the clock until `job` has finished or is cancelled. */
  waitForJob(job: Ref<Job>): Promise<JobProgress>;

  /** Returns the messages whose handlers failed. A test that leaves one and never calls this fails. */
  listDeadLetters(): Promise<DeadLetter[]>;

  /** Returns the ids of the nodes that hold the vat of `target`. */
  locate(target: Ref): Promise<{ timeline: number; replicas: number[]; leader: number }>;

  /** Cuts the power of a node, which loses all that it has not synced. Calls in progress are retried. */
  crashNode(nodeId: number): Promise<void>;

  restartNode(nodeId: number): Promise<void>;

  /**
   * Deploys another version as `vatline deploy` does, with its dry run. `entryPath` is relative to the test file.
   * `acceptChanges` has the arguments of `--accept-change`.
   */
  deploy(entryPath: string, options?: { acceptChanges?: string[] }): Promise<void>;
}

export interface DeadLetter extends CallFailure {
  method: string;
}

export interface TestOptions {
  /** The number of nodes, from 1 to 9. The default is 3. */
  nodeCount?: number;
  /** The entry module to deploy, relative to the test file. The default is the one that `vatline test` was given. */
  entryPath?: string;
}

/** Declares a test. Each test gets a cluster of its own. */
export function test(name: string, body: (cluster: TestCluster) => void | Promise<void>, options?: TestOptions): void;

/** The error of a call that did not commit. */
export class CallError extends Error {
  readonly code: ErrorCode;
  /** The name of the error that the application threw. */
  readonly applicationName: string | undefined;
  /** The `data` property of that error. */
  readonly data: unknown;
}

/** Throw it from a task handler to end the task as `failed`. After any other error, the task runs again. */
export class TaskFailure extends Error {
  constructor(message: string, data?: unknown);
}

export function assert(condition: unknown, message?: string): asserts condition;

/** Compares values deeply. Two references are equal if they have the same object and the same facet. */
export function assertEqual<Value>(actual: Value, expected: NoInfer<Value>): void;

/** Expects `call` to fail with `code`, and with a message that contains `messagePart`. */
export function assertRejects(call: Promise<unknown>, code: ErrorCode, messagePart?: string): Promise<void>;
