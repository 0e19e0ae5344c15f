// A worker against a mock of its client.

import assert from "node:assert/strict";
import { test } from "node:test";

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
