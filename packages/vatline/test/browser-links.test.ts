// The browser client on slow links and with nodes that refuse or withhold answers, against a mock `fetch`.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { BrowserClient } from "vatline/browser";

import { formatToken } from "../dist/token.js";
import type { Account } from "./application.js";

const TOKEN = formatToken({ timeline: 1, object: Buffer.alloc(12), classId: 1, facet: undefined, mac: Buffer.alloc(16) });
const OPTIONS = { timeout: 60_000 };

interface MockRequest {
  url: URL;
  body: unknown[];
  signal: AbortSignal;
}

function createClient(context: TestContext, urlCount: number, answerRequest: (request: MockRequest) => Response | Promise<Response>) {
  const requests: MockRequest[] = [];
  context.mock.method(globalThis, "fetch", async (url: string, { body, signal }: { body: string; signal: AbortSignal }) => {
    requests.push({ url: new URL(url), body: JSON.parse(body), signal });
    return answerRequest(requests.at(-1)!);
  });
  const urls = Array.from({ length: urlCount }, (_, index) => `http://node-${index}.invalid`);
  const client = new BrowserClient({ urls, timeoutMs: 50_000 });
  context.after(() => client.close());
  return { client, requests, account: client.getRef<Account>(TOKEN) };
}

/** Returns a response with the chunks of `generate`, which fails when `signal` is aborted. */
function streamChunks(signal: AbortSignal, generate: () => AsyncGenerator<string>): Response {
  const chunks = generate();
  return new Response(
    new ReadableStream({
      start: (controller) => signal.addEventListener("abort", () => controller.error(signal.reason)),
      async pull(controller) {
        const { value, done } = await chunks.next();
        if (done) controller.close();
        else controller.enqueue(Buffer.from(value));
      },
    }),
  );
}

/** Sends the value of `getResult` for each watch after `delayMs`, unless it is undefined, and then heartbeats until `isEnded`. */
function streamEvents({ body, signal }: MockRequest, getResult: () => unknown, delayMs = 0, isEnded = () => false): Response {
  return streamChunks(signal, async function* () {
    await sleep(delayMs);
    const result = getResult();
    if (result !== undefined) yield body.map((_, index) => `id: ${index}\ndata: ${JSON.stringify({ result })}\n\n`).join("");
    for (; !isEnded(); await sleep(20)) yield ":\n\n";
  });
}

test("values arrive on a slow link while the page keeps starting watches", OPTIONS, async (context) => {
  let balance = 1;
  const { client, account } = createClient(context, 1, (request) => streamEvents(request, () => balance, 600));
  const values = client.watch(account).getBalance();
  assert.equal((await values.next()).value, 1);
  const timer = setInterval(() => void client.watch(account, { signal: AbortSignal.timeout(300) }).getBalance().next(), 100);
  context.after(() => clearInterval(timer));
  balance = 2;
  assert.equal((await values.next()).value, 2);
});

test("an established watch gets values while the node refuses its request", OPTIONS, async (context) => {
  let balance = 1;
  const { client, account } = createClient(context, 1, (request) => {
    if (request.url.pathname === "/v1/query") return Response.json({ result: balance });
    if (request.body.length === 1) return streamEvents(request, () => balance);
    return Response.json({ error: { code: "overloaded", message: "" } }, { status: 429 });
  });
  const values = client.watch(account).getBalance();
  assert.equal((await values.next()).value, 1);
  const refused = client.watch(account, { timeoutMs: 3_600_000 }).getBalance().next();
  for (balance = 2; balance <= 3; balance++) assert.equal((await values.next()).value, balance);
  await client.close();
  assert.equal((await refused).done, true);
});

test("watches leave a node that sends only heartbeats", OPTIONS, async (context) => {
  let balance = 1;
  const { client, account, requests } = createClient(context, 3, (request) => {
    const hasLeader = requests.length !== 2 && request.url.host !== requests[1]?.url.host;
    return streamEvents(request, () => (hasLeader ? balance : undefined), 0, () => request === requests[0] && balance === 2);
  });
  const values = client.watch(account).getBalance();
  assert.equal((await values.next()).value, 1);
  balance = 2;
  assert.equal((await values.next()).value, 2);
  assert.ok(new Set(requests.map(({ url }) => url.host)).size === 3);
});

for (const method of ["signal", "close"]) {
  test(`a watch whose reader is not waiting ends with method=${method}`, OPTIONS, async (context) => {
    const { client, account, requests } = createClient(context, 1, (request) => streamEvents(request, () => 1));
    const controller = new AbortController();
    await client.watch(account, { signal: controller.signal }).getBalance().next();
    if (method === "close") await client.close();
    else controller.abort();
    while (!requests[0]!.signal.aborted) await sleep(10, undefined, { signal: context.signal });
    await sleep(100);
    assert.equal(requests.length, 1);
  });
}

test("no copy of a request is sent while its response is arriving", OPTIONS, async (context) => {
  let time = 0;
  context.mock.method(performance, "now", () => time);
  const { client, account, requests } = createClient(context, 3, ({ signal }) =>
    streamChunks(signal, async function* () {
      for (let index = 0; index < 30; index++, time += 100, await sleep(50)) yield " ";
      yield '{"result":1}';
    }),
  );
  assert.equal(await client.query(account).getBalance(), 1);
  assert.equal(requests.length, 1);
});

test("a watch without answers does not make new watches time out", OPTIONS, async (context) => {
  const { client, account, requests } = createClient(context, 1, (request) =>
    streamChunks(request.signal, async function* () {
      // Only the first request has an answer for the first watch.
      const indexes = [...request.body.keys()].slice(request === requests[0] ? 0 : 1);
      yield indexes.map((index) => `id: ${index}\ndata: {"result":1}\n\n`).join("");
      for (; ; await sleep(20)) yield ":\n\n";
    }),
  );
  assert.equal((await client.watch(account).getBalance().next()).value, 1);
  // From the second of these watches on, each replaces a request that lacks an answer.
  for (let index = 0; index < 3; index++) assert.equal((await client.watch(account, { timeoutMs: 3500 }).getBalance().next()).value, 1);
});

/** Makes the process a page in a secure context, whose `navigator.locks.request` is `request`. */
function mockLocks(context: TestContext, request: (name: string, options: object, callback: (lock: null) => unknown) => Promise<unknown>): void {
  for (const [name, value] of Object.entries({ origin: "https://shop.invalid", navigator: { locks: { request } } })) {
    const original = Object.getOwnPropertyDescriptor(globalThis, name);
    Object.defineProperty(globalThis, name, { value, configurable: true });
    context.after(() => (original ? Object.defineProperty(globalThis, name, original) : Reflect.deleteProperty(globalThis, name)));
  }
}

test("a watch gets values if the site may not use locks", OPTIONS, async (context) => {
  mockLocks(context, () => Promise.reject(new DOMException("The request was denied.", "SecurityError")));
  const { client, account } = createClient(context, 1, (request) => streamEvents(request, () => 1));
  assert.equal((await client.watch(account).getBalance().next()).value, 1);
});

test("a client without a slot polls many watches in one request, and then frees the connection", OPTIONS, async (context) => {
  mockLocks(context, async (_name, _options, callback) => callback(null));
  let balance = 1;
  const { client, account, requests } = createClient(context, 1, (request) =>
    request.url.pathname === "/v1/query" ? Response.json({ result: balance }) : streamEvents(request, () => balance),
  );
  const watches = Array.from({ length: 500 }, () => client.watch(account).getBalance());
  // A stream of the mock has only first values, so the second needs another request.
  for (; balance <= 2; balance++) {
    assert.deepEqual(new Set(await Promise.all(watches.map(async (values) => (await values.next()).value))), new Set([balance]));
  }
  assert.deepEqual(new Set(requests.map(({ url }) => url.pathname)), new Set(["/v1/watches"]));
});

test("a client without a slot queries each watch that its poll has left unanswered", OPTIONS, async (context) => {
  mockLocks(context, async (_name, _options, callback) => callback(null));
  const { client, account } = createClient(context, 1, (request) =>
    request.url.pathname === "/v1/query" ? Response.json({ result: 1 }) : streamEvents(request, () => undefined),
  );
  const results = await Promise.all(Array.from({ length: 12 }, () => client.watch(account).getBalance().next()));
  assert.deepEqual(new Set(results.map(({ value }) => value)), new Set([1]));
});

// A browser has six connections to a host, so none remains for a call.
test("known_issue_six_pages_without_locks_keep_six_event_streams_open", OPTIONS, async (context) => {
  mockLocks(context, () => Promise.reject(new DOMException("The request was denied.", "SecurityError")));
  const { client, requests } = createClient(context, 1, (request) => streamEvents(request, () => 1));
  const pages = [client, ...Array.from({ length: 5 }, () => new BrowserClient({ urls: ["http://node-0.invalid"] }))];
  context.after(() => pages.forEach((page) => page.close()));
  await Promise.all(pages.map((page) => page.watch(page.getRef<Account>(TOKEN)).getBalance().next()));
  assert.equal(requests.filter(({ url, signal }) => url.pathname === "/v1/watches" && !signal.aborted).length, 6);
});

test("known_issue_a_slow_watch_gets_no_value_while_the_page_keeps_starting_watches", OPTIONS, async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  context.mock.method(performance, "now", () => Date.now());
  const waitForTimer = (durationMs: number) => new Promise((resolve) => setTimeout(resolve, durationMs));
  const advanceTime = async (durationMs: number) => {
    for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 50) {
      context.mock.timers.tick(50);
      await new Promise(setImmediate);
    }
  };
  let [balance, lastValue]: [number, unknown] = [1, undefined];
  // The query of the first watch takes 5 s, and the others take no time.
  const { client, account } = createClient(context, 1, ({ body, signal }) =>
    streamChunks(signal, async function* () {
      const formatEvent = (index: number) => `id: ${index}\ndata: {"result":${balance}}\n\n`;
      yield `:\n\n${[...body.keys()].slice(1).map(formatEvent).join("")}`;
      await waitForTimer(5000);
      yield formatEvent(0);
      for (; !signal.aborted; await waitForTimer(1000)) yield ":\n\n";
    }),
  );
  const values = client.watch(account).getBalance();
  const readValue = () => void values.next().then(({ value }) => (lastValue = value));
  readValue();
  await advanceTime(6000);
  assert.equal(lastValue, 1);

  balance = 2;
  readValue();
  for (let second = 0; second < 60; second++) {
    void client.watch(account).getBalance().next().catch(() => {});
    await advanceTime(1000);
  }
  assert.equal(lastValue, 1, "the slow watch has got a value, so this is no known issue");
  await advanceTime(30_000);
  assert.equal(lastValue, 2);
});
