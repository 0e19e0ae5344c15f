// The client against three node processes.

import assert from "node:assert/strict";
import { execFile, execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { connect, createServer, type AddressInfo, type Server, type Socket } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { pipeline } from "node:stream";
import { after, before, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { inspect, promisify } from "node:util";

import { Client, getToken, loadClientConfig, type Ref } from "vatline/client";

import { Connection } from "../dist/connection.js";
import { deliverRequest } from "../dist/delivery.js";
import { PING, encodeOutcomeRequest } from "../dist/protocol.js";
import { Router } from "../dist/router.js";
import { Session } from "../dist/session.js";
import { parseToken } from "../dist/token.js";
import type Bank from "./application.js";
import type { Account } from "./application.js";
import { BINARY, findFreePorts } from "./local-cluster.js";

const NODE_COUNT = 3;
const clusterDirectory = mkdtempSync(join(tmpdir(), "vatline-client-"));
let client: Client;
let bank: Ref<Bank>;

function runVatline(...args: string[]) {
  return JSON.parse(
    execFileSync(BINARY, [...args, "--cluster", clusterDirectory, "--json"], { stdio: "pipe" }).toString(),
  );
}

function getProcessId(nodeId: number): number {
  const manifest = JSON.parse(readFileSync(join(clusterDirectory, "cluster.json"), "utf8"));
  return manifest.nodes.find((node: { id: number }) => node.id === nodeId).pid;
}

function findLeader(reference: Ref): number {
  for (;;) {
    const { leader } = runVatline("locate", getToken(reference));
    if (leader !== null) return leader;
  }
}

async function openFundedAccount(amount: number): Promise<Ref<Account>> {
  const account = await bank.openAccount("ada");
  await account.deposit(amount);
  return account;
}

before(async () => {
  runVatline("cluster", "start", "--nodes", `${NODE_COUNT}`, "--base-port", `${await findFreePorts(2 * NODE_COUNT)}`);
  const { root } = runVatline("deploy", "test/application.ts");
  client = new Client(await loadClientConfig(clusterDirectory));
  bank = client.getRef<Bank>(root);
});

after(async () => {
  await client?.close();
  runVatline("cluster", "stop");
  rmSync(clusterDirectory, { recursive: true });
});

test("every kind of value survives a round trip", async () => {
  const integers = [0, 63, 64, 127, 128, -1, -64, -65, Number.MAX_SAFE_INTEGER, Number.MIN_SAFE_INTEGER];
  const values = [
    [undefined, null, true, false, ...integers, -0, 0.5, 2 ** 53, NaN, -Infinity],
    [0n, 255n, 256n, -1n, -(2n ** 200n), new Date(-8.64e15), new Date(1_700_000_000_000)],
    ["", "é🎵한", "\ufeffmark", "x".repeat(63), "x".repeat(64), "\ud800a\udfff", "y".repeat(3 << 20)],
    [new Uint8Array([1, 2]), new Map([[{ key: 1 }, new Set([1n])]]), JSON.parse('{"__proto__": {"$ref": 1}}')],
    Object.fromEntries(Array.from({ length: 16 }, (_, index) => [`key${index}`, Array(index + 1).fill(index)])),
  ];
  assert.deepEqual(await bank.echo(values), values);
  assert.ok(Number.isNaN(((await bank.echo(new Date(NaN))) as Date).getTime()));
});

test("references pass as arguments and results, and print no token", async () => {
  const [payer, payee] = await Promise.all([openFundedAccount(10), bank.openAccount("bob")]);
  assert.equal(await payer.transfer(payee, 4), 4);
  const viewer = await payee.replaceViewer();
  assert.equal(await client.query(client.getRef<Account>(getToken(viewer))).getBalance(), 4);
  assert.equal(getToken((await bank.echo(viewer)) as Ref), getToken(viewer));
  assert.doesNotMatch(`${inspect(viewer, { showProxy: true })} ${JSON.stringify(viewer)} ${viewer}`, /vt1_/);

  await assert.rejects(viewer.deposit(1), { name: "AbortedError", code: "method_not_allowed" });
  await payee.replaceViewer();
  await assert.rejects(viewer.getBalance(), { name: "AbortedError", code: "reference_revoked" });
});

test("a replaced reference works as a target, an argument and a text", async () => {
  const [payer, oldPayee] = await Promise.all([openFundedAccount(10), bank.openAccount("bob")]);
  const payee = await oldPayee.resetAccess();
  assert.notEqual(parseToken(getToken(payee)).facet! >> 64n, 0n);
  assert.equal(await payer.transfer(payee, 4), 4);
  assert.equal(await client.query(client.getRef<Account>(getToken(payee))).getBalance(), 4);
  assert.equal(getToken((await bank.echo(payee)) as Ref), getToken(payee));
  await assert.rejects(oldPayee.getBalance(), { name: "AbortedError", code: "reference_revoked" });
});

test("client.json can have a byte order mark, and its errors name the file", async () => {
  const [config, directory] = [await loadClientConfig(clusterDirectory), join(clusterDirectory, "copie éditée")];
  await assert.rejects(loadClientConfig(directory), /copie éditée.client\.json: ENOENT/);
  mkdirSync(directory);
  writeFileSync(join(directory, "client.json"), `\ufeff${JSON.stringify(config)}\r\n`);
  assert.deepEqual(await loadClientConfig(directory), config);
  assert.throws(() => new Client({ ...config, seeds: [] }), /at least one node/);
});

test("a node with another node's certificate is not used", async () => {
  const config = await loadClientConfig(clusterDirectory);
  const other = new Client({ ...config, seeds: [{ id: 2, address: config.seeds[0]!.address }] });
  const expected = { code: "timeline_unavailable", message: /node-2\.vatline/ };
  await assert.rejects(other.getRef<Bank>(getToken(bank)).echo(1), expected);
  await other.close();
});

test("a seed with an invalid port is refused", async () => {
  const config = await loadClientConfig(clusterDirectory);
  assert.throws(() => new Client({ ...config, seeds: [{ id: 1, address: "127.0.0.1:74000" }] }), /1 to 65535/);
});

/** Returns a router whose seed is a forwarded port of node 1, and a function that resets the forwarded connections. */
async function connectThroughProxy(context: TestContext) {
  const config = await loadClientConfig(clusterDirectory);
  const sockets: Socket[] = [];
  const proxy = createServer((socket) => {
    sockets.push(socket);
    pipeline(socket, connect(Number(config.seeds[0]!.address.split(":")[1]), "127.0.0.1"), socket, () => {});
  });
  const seeds = [{ id: 1, address: await listenOnFreePort(context, proxy) }];
  const router = new Router({ ...config, seeds }, Buffer.alloc(16), undefined);
  context.after(() => router.close());
  const connection = router.getConnection(1)!;
  while (connection.advertisedAddress === undefined) await router.fetchNodes();
  const resetConnections = async () => {
    for (const socket of sockets.splice(0)) socket.destroy();
    await sleep(100);
  };
  const dropRequests = () => sockets.forEach((socket) => socket.unpipe().resume());
  return { connection, resetConnections, dropRequests };
}

async function listenOnFreePort(context: TestContext, server: Server): Promise<string> {
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => void server.close());
  return `127.0.0.1:${(server.address() as AddressInfo).port}`;
}

test("a silent connection is replaced as soon as a new one works", async (context) => {
  const { connection, dropRequests } = await connectThroughProxy(context);
  dropRequests();
  assert.equal(await connection.exchange(PING), undefined);
  assert.match(connection.error!, /answers only on a new connection/);
});

test("the address of a seed is used again if the advertised one is unreachable", async (context) => {
  const { connection, resetConnections } = await connectThroughProxy(context);
  const unreachableAddress = await listenOnFreePort(context, createServer((socket) => socket.destroy()));
  Object.defineProperty(connection, "address", { get: () => unreachableAddress, set() {} });
  await resetConnections();
  for (let attemptCount = 1; !((await connection.connect()) && (await connection.exchange(PING))); attemptCount++) {
    assert.ok(attemptCount < 50, connection.error);
    await sleep(100);
  }
});

test("an idle client makes one attempt to connect at a time, so that its process can exit between them", async (context) => {
  const { resetConnections } = await connectThroughProxy(context);
  const { mock } = context.mock.method(Connection.prototype, "connect", () => new Promise<boolean>(() => {}));
  while (mock.callCount() === 0) await resetConnections();
  await sleep(1000);
  assert.equal(mock.callCount(), 1);
});

test("an idle client repeats a failed acknowledgement only on a ready connection, so that its process can exit", async (context) => {
  context.mock.timers.enable({ apis: ["setInterval"] });
  const idleClient = new Client(await loadClientConfig(clusterDirectory), { timeoutMs: 60_000 });
  context.after(() => idleClient.close());
  const { mock: routeMock } = context.mock.method(Router.prototype, "getRoute");
  const call = idleClient.getRef<Bank>(getToken(bank)).echo(1);
  const [router, route] = [routeMock.calls[0]!.this as Router, routeMock.calls[0]!.result!];
  await call;
  const connections = Array.from({ length: NODE_COUNT }, (_, index) => router.getConnection(index + 1)!);
  const outageMocks = connections.flatMap((connection) => [
    context.mock.getter(connection, "isReady", () => false),
    context.mock.method(connection, "sendRequest", () => false),
  ]);
  const { mock: searchMock } = context.mock.method(router, "joinSearch");
  const { mock: queueMock } = context.mock.method(Session.prototype, "queueAcknowledgements");
  context.mock.timers.tick(10_000);
  assert.equal(searchMock.callCount(), 1);
  while (queueMock.callCount() === 0) await sleep(50);

  searchMock.resetCalls();
  context.mock.timers.tick(10_000);
  assert.equal(searchMock.callCount(), 0);

  for (const { mock } of outageMocks) mock.restore();
  const leader = connections[0]!;
  while (!(await leader.connect())) await sleep(50);
  route.leader = leader;
  const { mock: requestMock } = context.mock.method(leader, "sendRequest");
  context.mock.timers.tick(10_000);
  assert.equal(requestMock.callCount(), 1);
});

test("the slow handshake of a distant client is no outage", async (context) => {
  const config = await loadClientConfig(clusterDirectory);
  async function* delayChunks(chunks: AsyncIterable<Buffer>) {
    for await (const chunk of chunks) yield await sleep(500, chunk);
  }
  const proxy = createServer((socket) => {
    pipeline(socket, connect(Number(config.seeds[0]!.address.split(":")[1]), "127.0.0.1"), delayChunks, socket, () => {});
  });
  const seeds = [{ id: 1, address: await listenOnFreePort(context, proxy) }];
  const router = new Router({ ...config, seeds }, Buffer.alloc(16), undefined);
  context.after(() => router.close());
  const isUnavailableAfter = (durationMs: number) => {
    return router.isUnavailable(Object.assign(router.getRoute(1), { outage: { durationMs, lastSearchTime: 0 } }), 0);
  };
  assert.equal(isUnavailableAfter(1500), true);
  await router.getConnection(1)!.connect();
  assert.deepEqual([3000, 60_000].map(isUnavailableAfter), [false, true]);
});

test("a stall in the first handshake does not make a client distant", async (context) => {
  const router = new Router(await loadClientConfig(clusterDirectory), Buffer.alloc(16), undefined);
  context.after(() => router.close());
  const handshake = router.getConnection(1)!.connect();
  const readClock = performance.now.bind(performance);
  context.mock.method(performance, "now", () => readClock() + 60_000);
  assert.equal(await handshake, true);
  assert.equal(router.isUnavailable(Object.assign(router.getRoute(1), { outage: { durationMs: 100_000, lastSearchTime: 0 } }), 0), true);
});

test("an argument keeps its holes and missing prototypes", async () => {
  const sparse = Object.assign(Array(5), { 1: Object.create(null), 4: Object.assign(Array(2), { 1: bank }) });
  assert.deepEqual(await bank.describeShapes(bank, [sparse, sparse[4], sparse[1], {}]), ["1,4", "1", "no prototype", ""]);
});

test("an object that an argument holds twice stays one object", async () => {
  const list = [{ bank }, new Date(0), Uint8Array.of(1), new Map()];
  assert.deepEqual(await bank.findFirstIndexes(bank, [list, list, { bank }, ...list]), [0, 1, 2, 3, 0, 1, 2, 3, 8, 0, 1, 2, 3]);
});

test("an argument with data that is not enumerable is refused", async () => {
  for (const value of [{}, [1], new Map(), new Set(), new Date(0), Uint8Array.of(1), new Uint8Array(5000), Buffer.alloc(5000)]) {
    const expected = { code: "invalid_value", message: /arguments\[0\]\.unit is a property that is not enumerable/ };
    await assert.rejects(bank.echo(Object.defineProperty(value, "unit", { value: 1 })), expected);
  }
  assert.deepEqual(await bank.echo(Object.defineProperty({ cents: 1 }, "format", { value: String })), { cents: 1 });
});

test("a request passes around a cut link", async (context) => {
  const silentServer = createServer((socket) => socket.on("error", () => {}).unref()).listen(0, "127.0.0.1");
  context.after(() => void silentServer.close());
  await once(silentServer, "listening");
  const [account, config] = [await openFundedAccount(0), await loadClientConfig(clusterDirectory)];
  // Each node is cut off in turn, so one of them is the leader.
  for (const { id } of config.seeds) {
    const address = `127.0.0.1:${(silentServer.address() as AddressInfo).port}`;
    const router = new Router(config, Buffer.alloc(16), undefined);
    context.after(() => router.close());
    const connection = Object.assign(router.getConnection(id)!, { seedAddress: address });
    Object.defineProperty(connection, "address", { get: () => address, set() {} });
    const target = parseToken(getToken(account));
    const request = { timeline: target.timeline, body: encodeOutcomeRequest(target, { key: "unsent" }) };
    let response;
    for (let attemptCount = 0; response === undefined && attemptCount < 10; attemptCount++) {
      response = await deliverRequest(router, request, 10_000).catch(() => sleep(500));
    }
    assert.deepEqual(response, { type: "outcome", isCommitted: false });
  }
});

test("a request passes through a node that is no replica", async (context) => {
  const [account, config] = [await openFundedAccount(0), await loadClientConfig(clusterDirectory)];
  const target = parseToken(getToken(account));
  const request = { timeline: target.timeline, body: encodeOutcomeRequest(target, { key: "unsent" }) };
  let response;
  for (let attemptCount = 0; response === undefined && attemptCount < 10; attemptCount++) {
    const [router, leader] = [new Router(config, Buffer.alloc(16), undefined), findLeader(account)];
    context.after(() => router.close());
    // The certificate at that address is not the leader's.
    const { address } = config.seeds.find(({ id }) => id !== leader)!;
    const connection = Object.assign(router.getConnection(leader)!, { seedAddress: address });
    Object.defineProperty(connection, "address", { get: () => address, set() {} });
    Object.defineProperty(router.getRoute(target.timeline), "replicas", { get: () => [connection], set() {} });
    const sendRequest = () => deliverRequest(router, request, 10_000);
    response = await sendRequest().catch(() => sleep(1000).then(sendRequest)).catch(() => undefined);
  }
  assert.deepEqual(response, { type: "outcome", isCommitted: false });
});

test("an argument with a property that would be lost is refused", async () => {
  const values = [[1], new Map(), new Set(), new Date(0), Uint8Array.of(1)].map((value) => Object.assign(value, { unit: 1 }));
  for (const value of [...values, Object.defineProperty({}, "unit", { get: () => 1, enumerable: true })]) {
    await assert.rejects(bank.echo(value), { name: "RefusedError", code: "invalid_value", message: /arguments\[0\]\.unit/ });
  }
  await assert.rejects(bank.echo(new (class Cache extends Map {})()), { code: "invalid_value", message: /Cache/ });
  assert.deepEqual(await bank.echo(Buffer.of(1)), Uint8Array.of(1));
});

test("a watch skips to the latest value, follows a paused leader, and ends with its facet or its signal", async () => {
  const account = await openFundedAccount(1);
  const controller = new AbortController();
  const values = client.watch(await account.replaceViewer()).getBalance();
  const aborted = client.watch(account, { signal: controller.signal }).getBalance();
  assert.deepEqual([(await values.next()).value, (await aborted.next()).value], [1, 1]);
  const end = aborted.next();
  controller.abort();
  assert.equal((await end).done, true);

  await Promise.all([account.deposit(1), account.deposit(1)]);
  assert.equal((await values.next()).value, 3);
  const [nextValue, leaderId] = [values.next(), await account.getBalance().then(() => getProcessId(findLeader(account)))];
  process.kill(leaderId, "SIGSTOP");
  try {
    const call = client.prepareCall(account).deposit(1);
    while (await call.send().then(() => false, (error) => error.isRetryable));
    assert.equal((await nextValue).value, 4);
  } finally {
    process.kill(leaderId, "SIGCONT");
  }
  await Promise.all([assert.rejects(values.next(), { code: "reference_revoked" }), account.replaceViewer()]);
});

test("a late reader of a watch gets the result that the others have, without causing another", async () => {
  // The repetition of the query, every 20 to 30 s, can separate one pair.
  const pairs = [];
  for (let index = 0; index < 3; index++) {
    const [late, joined] = [client.watch(bank).readAmbientInputs(), client.watch(bank).readAmbientInputs()];
    await late.next();
    pairs.push([(await joined.next()).value, (await late.next()).value]);
  }
  assert.ok(pairs.some(([first, second]) => first === second), inspect(pairs));
});

test("errors name their cause", async () => {
  const account = await openFundedAccount(1);
  const applicationError = {
    code: "application_error",
    message: /ada cannot pay/,
    applicationName: "SelfPaymentError",
    data: { owner: "ada", amount: 1n },
    applicationStack: /application\.ts:\d+/,
  };
  const operatorCredential = readFileSync(join(clusterDirectory, "operator.credential"), "utf8");
  const operator = new Client(await loadClientConfig(clusterDirectory), { operatorCredential });
  await assert.rejects(operator.prepareCall(account).transfer(account, 1).send(), applicationError);
  await operator.close();
  await assert.rejects(account.transfer(account, 1), { ...applicationError, applicationStack: undefined });
  await assert.rejects(account.deposit(-2), { code: "counter_out_of_bounds", isRetryable: false });
  await assert.rejects(account.deposit("5" as never), { code: "invalid_argument" });
  await assert.rejects(client.query(account).deposit(1), { code: "read_only" });
  await assert.rejects(bank.echo({ hooks: [() => {}] }), {
    code: "invalid_value",
    message: /arguments\[0\].hooks\[0\]/,
  });
  const cycle: unknown[] = [];
  cycle.push(cycle);
  await assert.rejects(bank.echo(cycle), { name: "RefusedError", code: "limit_exceeded" });

  const token = getToken(account);
  assert.throws(() => client.getRef(token.slice(0, -3)), { code: "invalid_reference" });
  const mistyped = client.getRef<Account>(`${token.slice(0, -5)}${token.at(-5) === "A" ? "B" : "A"}${token.slice(-4)}`);
  await assert.rejects(mistyped.deposit(1), { name: "RefusedError", code: "invalid_reference" });
  assert.equal(await account.getBalance(), 1);
});

test("another client learns an outcome from the id", async () => {
  const account = await openFundedAccount(0);
  const [sent, unsent] = [client.prepareCall(account).deposit(1), client.prepareCall(account).deposit(10)];
  await Promise.all([sent.send(), sent.send()]);

  const other = new Client(await loadClientConfig(clusterDirectory));
  assert.equal(await other.getOutcome(account, sent.id), "committed");
  assert.equal(await other.getOutcome(account, unsent.id), "aborted");
  await other.close();
  await assert.rejects(unsent.send(), { name: "AbortedError" });
  assert.equal(await account.getBalance(), 1);
});

test("a repeated key returns the first result", async () => {
  const [payer, payee] = await Promise.all([openFundedAccount(10), openFundedAccount(0)]);
  const transfer = (amount: number) => client.prepareCall(payer, { id: "order-1" }).transfer(payee, amount).send();
  assert.deepEqual([await transfer(3), await transfer(3)], [3, 3]);
  await assert.rejects(transfer(4), { name: "RefusedError", code: "id_reused" });
  assert.equal(await payee.getBalance(), 3);
});

for (const signal of ["SIGKILL", "SIGSTOP"] as const) {
  test(`pipelined calls commit exactly once when the leader gets ${signal}`, async () => {
    const [workerCount, callCount] = [32, 20];
    const [payer, payee] = await Promise.all([openFundedAccount(workerCount * callCount), openFundedAccount(0)]);
    const processId = getProcessId(findLeader(payer));
    let commitCount = 0;
    const transferRepeatedly = async () => {
      for (let index = 0; index < callCount; index++) {
        assert.equal(await payer.transfer(payee, 1), 1);
        if (++commitCount === 100) process.kill(processId, signal);
      }
    };
    try {
      await Promise.all(Array.from({ length: workerCount }, transferRepeatedly));
      assert.deepEqual([await payer.getBalance(), await payee.getBalance()], [0, workerCount * callCount]);
    } finally {
      if (signal === "SIGSTOP") process.kill(processId, "SIGCONT");
      runVatline("cluster", "start");
    }
  });
}

test("a call that reaches its leader after its timeout does not run", async () => {
  const [payer, payee] = await Promise.all([openFundedAccount(10), openFundedAccount(0)]);
  const call = client.prepareCall(payer, { timeoutMs: 100 }).transfer(payee, 3);
  const answer = assert.rejects(call.send(), { name: "TimeoutError" });
  // The request is queued, and is written only after this stall.
  Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 200);
  await answer;
  await payer.transfer(payee, 1);
  assert.equal(await payee.getBalance(), 1);
});

test("a call that was refused during an outage can be sent again", async () => {
  const account = await openFundedAccount(0);
  runVatline("cluster", "stop");
  const other = new Client(await loadClientConfig(clusterDirectory));
  const call = other.prepareCall(account).deposit(1);
  await assert.rejects(call.send(), { name: "RefusedError", code: "timeline_unavailable", isRetryable: true });
  runVatline("cluster", "start");
  // A refusal is immediate while the last failed search is recent, so attempts without a delay can all precede the next one.
  for (let attemptCount = 1; ; attemptCount++, await sleep(100)) {
    const error = await call.send().catch((error) => error);
    if (error === undefined) break;
    assert.ok(error.isRetryable && attemptCount < 100, error);
  }
  assert.equal(await other.query(account).getBalance(), 1);
  await other.close();
});

test("an idle client outlives all nodes that it has used", async () => {
  const account = await openFundedAccount(7);
  // The event loop must run meanwhile, as in an idle server.
  const runCommand = (...args: string[]) => promisify(execFile)(BINARY, [...args, "--cluster", clusterDirectory]);
  for (let nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
    await runCommand("node", "add", "--port", String(await findFreePorts(2)));
    await runCommand("node", "drain", String(nodeId));
  }
  assert.equal(await account.getBalance(), 7);
});
