// A worker against a mock of its client.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { RefusedError, TimeoutError } from "../dist/errors.js";
import { TaskWorker } from "../dist/task-worker.js";

test("a worker whose token is replaced during a claim rejects", async () => {
  let claimCount = 0;
  const stop = new AbortController();
  // Once a copy of a call may have arrived, the client reports the refusal of its token as a timeout.
  const sendClaim = async () => {
    if (++claimCount === 3) stop.abort();
    throw new TimeoutError("no answer", "claim");
  };
  async function* getReadyPosition() {
    if (claimCount > 0) throw new RefusedError({ code: "invalid_reference", message: "the token is replaced" });
    yield 1;
  }
  const client = { prepareCall: () => ({ claimTasks: () => ({ send: sendClaim }) }), watch: () => ({ getReadyPosition }) };
  const worker = new TaskWorker(client as never, () => false, undefined as never, () => {}, { signal: stop.signal });
  await assert.rejects(worker.consumeTasks(), { code: "invalid_reference" });
  assert.equal(claimCount, 1);
});

test("a worker gets a claim whose transfer takes longer than the client's timeout", async () => {
  const [stop, inputs] = [new AbortController(), [] as unknown[]];
  let [timeoutMs, claimCount] = [10_000, 0];
  const claim = {
    doubleTimeout: () => (timeoutMs *= 2),
    send: async () => {
      if (++claimCount === 4) stop.abort();
      if (timeoutMs < 30_000) throw new TimeoutError("no answer", "claim");
      return { tasks: [{ id: "1", attempt: 1, input: "large" }], hasMore: false };
    },
  };
  async function* getReadyPosition() {
    yield 1;
  }
  const calls = { claimTasks: () => claim, reportTasks: () => ({ send: async () => {} }) };
  const client = { prepareCall: () => calls, watch: () => ({ getReadyPosition }) };
  const handleTask = (input: unknown) => void inputs.push(input);
  await new TaskWorker(client as never, () => false, undefined as never, handleTask, { signal: stop.signal }).consumeTasks();
  assert.deepEqual({ inputs, claimCount }, { inputs: ["large"], claimCount: 3 });
});

test("a worker that is stopped does not wait for a claim with a longer timeout", async () => {
  const stop = new AbortController();
  let isRepeat = false;
  const claim = {
    doubleTimeout: () => (isRepeat = true),
    send: async () => {
      if (!isRepeat) throw new TimeoutError("no answer", "claim");
      setImmediate(() => stop.abort());
      return new Promise(() => {});
    },
  };
  async function* getReadyPosition() {
    yield 1;
  }
  const client = { prepareCall: () => ({ claimTasks: () => claim }), watch: () => ({ getReadyPosition }) };
  const worker = new TaskWorker(client as never, () => false, undefined as never, () => {}, { signal: stop.signal });
  const result = await Promise.race([worker.consumeTasks(), sleep(30_000, "still running", { ref: false })]);
  assert.deepEqual({ isRepeat, result }, { isRepeat: true, result: undefined });
});
