// The held requests of the Node.js client's watches, against a mock connection.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { rootCertificates } from "node:tls";

import { Client } from "vatline/client";

import { Connection } from "../dist/connection.js";
import type { Response } from "../dist/protocol.js";
import { formatToken } from "../dist/token.js";
import type { Account } from "./application.js";

const TOKEN = formatToken({ timeline: 1, object: Buffer.alloc(12), classId: 1, facet: undefined, mac: Buffer.alloc(16) });
const [TOPOLOGY_REQUEST_TYPE, WATCH_REQUEST_TYPE] = [4, 11];
const NODES = [{ id: 1, address: "127.0.0.1:1" }];

// The timeout is below that of a held request.
test("a watch repeats its held request when the path to the leader changes", { timeout: 30_000 }, async (context) => {
  let [balance, heldCount, relay] = [1, 0, { node: 2 } as Connection | undefined];
  const digests: Buffer[] = [];
  context.mock.method(Connection.prototype, "connect", async () => true);
  context.mock.getter(Connection.prototype, "isReady", () => true);
  context.mock.getter(Connection.prototype, "firstHop", function (this: Connection) {
    return relay ?? this;
  });
  const sendRequest: Connection["sendRequest"] = (body, handleResponse) => {
    const digest = Buffer.alloc(16, balance);
    let response: Response = { type: "done" };
    if (body[0] === TOPOLOGY_REQUEST_TYPE) response = { type: "topology", topology: { nodes: NODES, firstTimeline: 1, replicas: [[1]] } };
    if (body[0] === WATCH_REQUEST_TYPE) {
      digests.push(body.subarray(-17));
      // The answer to a held request is lost.
      if (body.subarray(-16).equals(digest)) return ++heldCount > 0;
      response = { type: "watch_result", digest, result: Buffer.of(0x80 + balance) };
    }
    setImmediate(handleResponse, response);
    return true;
  };
  context.mock.method(Connection.prototype, "sendRequest", sendRequest);
  const client = new Client({ seeds: NODES, ca_certificate: rootCertificates[0]! }, { timeoutMs: 60_000 });
  context.after(() => client.close());
  const values = client.watch(client.getRef<Account>(TOKEN), { signal: context.signal }).getBalance();
  assert.equal((await values.next()).value, 1);
  const nextValue = values.next();
  while (heldCount === 0) await sleep(10);
  [balance, relay] = [2, undefined];
  assert.equal((await nextValue).value, 2);
  // A full leader does not take the repeat for a new watch.
  assert.deepEqual(digests.at(-1), Buffer.concat([Buffer.of(1), Buffer.alloc(16)]));
});

function createResult(balance: number, digestByte = balance): Response {
  return { type: "watch_result", digest: Buffer.alloc(16, digestByte), result: Buffer.of(0x80 + balance) };
}

/** The requests of the watch get `answers` in order, each after its delay. Further ones get none. */
function createWatch(context: TestContext, timeoutMs: number, answers: [response: Response, delayMs: number][]) {
  context.mock.method(Connection.prototype, "connect", async () => true);
  context.mock.getter(Connection.prototype, "isReady", () => true);
  const sendRequest: Connection["sendRequest"] = (body, handleResponse) => {
    const topology = { nodes: NODES, firstTimeline: 1, replicas: [[1]] };
    if (body[0] === TOPOLOGY_REQUEST_TYPE) setImmediate(handleResponse, { type: "topology", topology });
    else if (body[0] !== WATCH_REQUEST_TYPE) setImmediate(handleResponse, { type: "done" });
    else for (const [response, delayMs] of answers.splice(0, 1)) setTimeout(handleResponse, delayMs, response);
    return true;
  };
  context.mock.method(Connection.prototype, "sendRequest", sendRequest);
  const client = new Client({ seeds: NODES, ca_certificate: rootCertificates[0]! }, { timeoutMs });
  context.after(() => client.close());
  return client.watch(client.getRef<Account>(TOKEN), { signal: context.signal }).getBalance();
}

test("a watch that has had a value takes an answer that arrives after its timeout", { timeout: 30_000 }, async (context) => {
  const values = createWatch(context, 3000, [[createResult(1), 0], [{ type: "interrupted", leader: undefined }, 0], [createResult(2), 4000]]);
  assert.deepEqual([(await values.next()).value, (await values.next()).value], [1, 2]);
});

test("a watch omits an equal result with another digest", { timeout: 30_000 }, async (context) => {
  const values = createWatch(context, 20_000, [[createResult(1), 0], [createResult(1, 9), 0], [createResult(2), 0]]);
  assert.deepEqual([(await values.next()).value, (await values.next()).value], [1, 2]);
});
