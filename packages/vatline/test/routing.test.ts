// Repeats, results and searches for a leader, against mock connections.

import assert from "node:assert/strict";
import { test, type Mock, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { rootCertificates } from "node:tls";

import { Client, TimeoutError } from "vatline/client";

import { SentKeys } from "../dist/call-progress.js";
import { Connection } from "../dist/connection.js";
import type { Response } from "../dist/protocol.js";
import { Router } from "../dist/router.js";
import { formatToken, parseToken } from "../dist/token.js";
import type { Account } from "./application.js";

const TOKEN = formatToken({ timeline: 1, object: Buffer.alloc(12), classId: 1, facet: undefined, mac: Buffer.alloc(16) });
const [TOPOLOGY_REQUEST_TYPE, CALL_REQUEST_TYPE] = [4, 7];
const NODES = [1, 2].map((id) => ({ id, address: `127.0.0.1:${id}` }));
const COMMITTED: Response = { type: "committed", result: Buffer.of(0x87), isRetained: false };
const NO_LEADER: Response = { type: "not_leader", leader: undefined };

interface MockCluster {
  /** The answer to a request for the timeline, or `undefined` for none. */
  answerRequest(node: number, body: Buffer): Response | undefined;
  /** This node has no placement. */
  outdatedNode?: number;
  /** The default is node 2 alone. */
  replicas?: number[];
}

/** Returns a client whose seed is node 1. It opens no socket. */
function createClient(context: TestContext, cluster: MockCluster) {
  const connected = new Set<Connection>();
  context.mock.method(Connection.prototype, "connect", async function (this: Connection) {
    connected.add(this);
    return true;
  });
  context.mock.getter(Connection.prototype, "isReady", function (this: Connection) {
    return connected.has(this);
  });
  const sendRequest: Connection["sendRequest"] = function (this: Connection, body, handleResponse) {
    if (!this.isReady) return false;
    const replicas = this.node === cluster.outdatedNode ? [] : [cluster.replicas ?? [2]];
    const topology = { nodes: NODES, firstTimeline: 1, replicas };
    const response: Response | undefined =
      body[0] === TOPOLOGY_REQUEST_TYPE ? { type: "topology", topology } : cluster.answerRequest(this.node, body);
    if (response) setImmediate(handleResponse, response);
    return true;
  };
  context.mock.method(Connection.prototype, "sendRequest", sendRequest);
  const client = new Client({ seeds: NODES.slice(0, 1), ca_certificate: rootCertificates[0]! }, { timeoutMs: 60_000 });
  context.after(() => client.close());
  return { client, account: client.getRef<Account>(TOKEN) };
}

for (const id of [undefined, "order"]) {
  test(`a repeat is not refused while an earlier copy with id=${id} may commit`, async (context) => {
    let hasCall = false;
    const cluster: MockCluster = { answerRequest: (_, body) => void (hasCall ||= body[0] === CALL_REQUEST_TYPE) };
    const { client, account } = createClient(context, cluster);
    const first = client.prepareCall(account, { id, timeoutMs: 2000 }).deposit(1);
    const firstAnswer = assert.rejects(first.send(), { name: "TimeoutError" });
    for (const deadline = Date.now() + 60_000; !hasCall; await sleep(5)) assert.ok(Date.now() < deadline, "no call has arrived");
    // The first copy is outstanding, and then abandoned.
    for (const precondition of [undefined, firstAnswer]) {
      await precondition;
      for (const code of ["overloaded", "timeline_unavailable", "invalid_reference"] as const) {
        cluster.answerRequest = () => ({ type: "refused", failure: { code, message: "" } });
        const repeat = client.prepareCall(account, { id: first.id, timeoutMs: 200 }).deposit(1);
        await assert.rejects(repeat.send(), { name: "TimeoutError" });
      }
    }
    await assert.rejects(client.prepareCall(account, { id: "new" }).deposit(1).send(), { name: "RefusedError" });
  });
}

test("a repeat with an id that the HTTP API has assigned is not refused", async (context) => {
  const refusal: Response = { type: "refused", failure: { code: "overloaded", message: "" } };
  const { client, account } = createClient(context, { answerRequest: () => refusal });
  const repeat = client.prepareCall(account, { id: `vth1_${"0".repeat(80)}`, timeoutMs: 500 }).deposit(1);
  await assert.rejects(repeat.send(), { name: "TimeoutError" });
});

for (const code of ["timeline_unavailable", "overloaded"] as const) {
  test(`a key is not reported as without effect after a refusal with code=${code}`, async (context) => {
    const refusal: Response = { type: "refused", failure: { code, message: "" } };
    const { client, account } = createClient(context, { answerRequest: () => refusal });
    await assert.rejects(account.deposit(1), { name: "RefusedError", code });
    const call = client.prepareCall(account, { id: "order" }).deposit(1);
    await assert.rejects(call.send(), { name: "TimeoutError", code, id: "order" });
  });
}

for (const failure of [
  { code: "invalid_reference", message: "invalid token; an earlier copy of the call may have committed" },
  { code: "permission_denied", message: "" },
] as const) {
  test(`a key is unresolved after a rotation with code=${failure.code}`, async (context) => {
    const { client, account } = createClient(context, { answerRequest: () => ({ type: "refused", failure }) });
    await assert.rejects(account.deposit(1), { name: "RefusedError", code: failure.code });
    const call = client.prepareCall(account, { id: "order" }).deposit(1);
    await assert.rejects(call.send(), { name: "UnresolvedError", code: failure.code, id: "order", isRetryable: false });
  });
}

test("a call is sent again if a node takes it as expired before its timeout", async (context) => {
  const responses: Response[] = [{ type: "refused", failure: { code: "timeout", message: "" } }];
  const answerRequest = (_: number, body: Buffer) => (body[0] === CALL_REQUEST_TYPE && responses.pop()) || COMMITTED;
  await createClient(context, { answerRequest }).account.deposit(1);
  assert.deepEqual(responses, []);
});

test("a missing result is not undefined", async (context) => {
  const { account } = createClient(context, { answerRequest: () => ({ ...COMMITTED, result: undefined }) });
  await assert.rejects(account.deposit(1), { name: "ResultExpiredError" });
});

test("a repeat of a numbered id asks for the stored result", async (context) => {
  const kinds: number[] = [];
  const { client, account } = createClient(context, { answerRequest: (_, body) => (kinds.push(body[1]!), COMMITTED) });
  await client.prepareCall(account, { id: `vts1_${"0".repeat(32)}_0` }).deposit(1).send();
  assert.deepEqual(kinds, [1]);
});

test("a client leaves a seed that has no placement", async (context) => {
  const refusal: Response = { type: "refused", failure: { code: "timeline_unavailable", message: "" } };
  const { account } = createClient(context, { outdatedNode: 1, answerRequest: (node) => (node === 1 ? refusal : COMMITTED) });
  assert.equal(await account.deposit(1).catch(() => account.deposit(1)), 7);
});

for (const isBlocking of [false, true]) {
  test(`time without searches is no outage, with isBlocking=${isBlocking}`, async (context) => {
    const { client, account } = createClient(context, { answerRequest: () => ({ type: "not_leader", leader: undefined }) });
    const getBalance = (timeoutMs: number) => client.query(account, { timeoutMs }).getBalance();
    await assert.rejects(getBalance(100));
    if (isBlocking) Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 2000);
    else await sleep(2000);
    const startTime = performance.now();
    await assert.rejects(getBalance(300));
    assert.ok(performance.now() - startTime >= 300, "the query was refused before its timeout");
  });
}

test("an idle client notices the end of an outage", { timeout: 30_000 }, async (context) => {
  const cluster: MockCluster = { answerRequest: () => NO_LEADER };
  const { account } = createClient(context, cluster);
  await assert.rejects(account.deposit(1), { code: "timeline_unavailable" });
  // The call's last search ends meanwhile.
  await sleep(500);
  const answerProbe = context.mock.fn((): Response => ({ type: "done" }));
  cluster.answerRequest = answerProbe;
  while (answerProbe.mock.callCount() === 0) await sleep(10, undefined, { signal: context.signal });
  await new Promise(setImmediate);
  let requestCount = 0;
  cluster.answerRequest = (_, body) =>
    ++requestCount <= 3 ? NO_LEADER : body[0] === CALL_REQUEST_TYPE ? COMMITTED : { type: "done" };
  assert.equal(await account.deposit(1), 7);
});

test("an idle client opens no connection to monitor an outage, so that its process can exit", async (context) => {
  const { account } = createClient(context, { answerRequest: () => NO_LEADER });
  await assert.rejects(account.deposit(1), { code: "timeline_unavailable" });
  // The call's last search ends meanwhile.
  await sleep(500);
  const { mock } = context.mock.method(Connection.prototype, "connect");
  await sleep(1000);
  assert.equal(mock.callCount(), 0);
});

test("only an answered key is forgotten", () => {
  const [keys, token] = [new SentKeys(), parseToken(TOKEN)];
  const getProgress = (key: string) => keys.getProgress(token, key);
  const running = Object.assign(getProgress("running"), { senderCount: 1 });
  getProgress("abandoned").mayBeProposed = true;
  Object.assign(getProgress("answered"), { mayBeProposed: true, isAnswered: true });
  for (let index = 0; index < 300_000; index++) getProgress(`${index}`);
  assert.deepEqual([getProgress("abandoned").mayHaveEffect, getProgress("answered").mayHaveEffect], [true, false]);
  assert.equal(getProgress("running"), running);
});

test("a replica without a majority is asked for an outcome", async (context) => {
  const outcomeRequestType = 2;
  const notLeader: Response = { type: "not_leader", leader: undefined };
  const cluster: MockCluster = { answerRequest: () => notLeader };
  const { client, account } = createClient(context, cluster);
  const id = client.prepareCall(account).deposit(1).id;
  await assert.rejects(client.getOutcome(account, id), { code: "timeline_unavailable" });
  cluster.answerRequest = (_, body) => (body[0] === outcomeRequestType ? { type: "outcome", isCommitted: true } : notLeader);
  assert.equal(await client.getOutcome(account, id), "committed");
});

test("a timeout that expires before the first connection does not blame the timeline", async (context) => {
  const { client, account } = createClient(context, { answerRequest: () => COMMITTED });
  const connect = Connection.prototype.connect as Mock<Connection["connect"]>;
  connect.mock.mockImplementation(() => new Promise(() => {}));
  await assert.rejects(client.prepareCall(account, { timeoutMs: 2 }).deposit(1).send(), { name: "TimeoutError" });
});

test("a search does not wait for a connection to a leader that has failed", async (context) => {
  const answerRequest = (_: number, body: Buffer): Response => (body[0] === CALL_REQUEST_TYPE ? COMMITTED : { type: "done" });
  const { account } = createClient(context, { answerRequest, replicas: [2, 1] });
  await account.deposit(1);
  const connect = Connection.prototype.connect;
  let failedConnectCount = 0;
  context.mock.getter(Connection.prototype, "isReady", function (this: Connection) {
    if (this.node === 2) this.error = "no answer to a ping";
    return this.node === 1;
  });
  context.mock.method(Connection.prototype, "connect", function (this: Connection) {
    if (this.node === 1) return connect.call(this);
    failedConnectCount++;
    return new Promise(() => {});
  });
  assert.equal(await account.deposit(1), 7);
  assert.equal(failedConnectCount, 1, "only the probe, which is concurrent with that of node 1, connects");
});

test("searches for unknown timelines leave a bounded number of routes", async (context) => {
  createClient(context, { answerRequest: () => NO_LEADER });
  const router = new Router({ seeds: [NODES[0]!], ca_certificate: rootCertificates[0]! }, Buffer.alloc(16), undefined);
  const routes = Array.from({ length: 5000 }, (_, index) => router.getRoute(1 + index));
  await Promise.all(routes.map((route) => router.joinSearch(route)));
  const keptRoutes = routes.filter((route) => router.getRoute(route.timeline) === route);
  assert.deepEqual([keptRoutes.length, keptRoutes[0]!.timeline], [4097, 1]);
});

test("the message of an error has no session", () => {
  const id = `vts1_${"ab".repeat(16)}_7`;
  const { message, id: actualId } = new TimeoutError("no answer", id);
  assert.deepEqual([message, actualId], ["no answer: the call may commit", id]);
});
