// The browser client, bundled and run in headless Chromium against three node processes.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";

import { buildSync } from "esbuild";
import type { Browser, Page } from "playwright-core";
import type { BrowserClient, Ref } from "vatline/browser";

import type Bank from "./application.js";
import { launchChromium } from "./chromium.js";
import { BINARY, findFreePorts } from "./local-cluster.js";

// The globals of the page.
declare const vatline: typeof import("vatline/browser");
declare const client: BrowserClient;
declare const bank: Ref<Bank>;
declare function signalGateway(signal: string): Promise<void>;

const directory = mkdtempSync(join(tmpdir(), "vatline-browser-"));
const pageServer = createServer((_, response) => response.setHeader("content-type", "text/html").end("<!doctype html>"));
const watchUrls: string[] = [];
let nodes: { pid: number; http_address: string }[];
let root: string, browser: Browser, page: Page;

function runVatline(...args: string[]) {
  return JSON.parse(execFileSync(BINARY, [...args, "--cluster", directory, "--json"], { stdio: "pipe" }).toString());
}

function getOrigin(host: string): string {
  return `http://${host}:${(pageServer.address() as AddressInfo).port}`;
}

async function openPage(host: string): Promise<Page> {
  const contents = `
    import * as vatline from "vatline/browser";
    const client = new vatline.BrowserClient({ urls: ${JSON.stringify(nodes.map((node) => `http://${node.http_address}`))}, timeoutMs: 60_000 });
    Object.assign(globalThis, { vatline, client, bank: client.getRef("${root}") });`;
  const bundle = buildSync({ stdin: { contents, resolveDir: "." }, bundle: true, minify: true, write: false });
  const page = await browser.newPage();
  await page.goto(getOrigin(host));
  await page.addScriptTag({ content: bundle.outputFiles[0]!.text });
  return page;
}

before(async () => {
  await once(pageServer.listen(0, "127.0.0.1"), "listening");
  runVatline("cluster", "init", "--hosts=127.0.0.1", "--nodes-per-host=3", `--base-port=${await findFreePorts(6)}`);
  for (const path of [1, 2, 3].map((node) => join(directory, `nodes/${node}/node.toml`))) {
    writeFileSync(path, readFileSync(path, "utf8").replace("[http]", `[http]\nallowed_origins = ["${getOrigin("127.0.0.1")}"]`));
  }
  runVatline("cluster", "start");
  ({ nodes } = JSON.parse(readFileSync(join(directory, "cluster.json"), "utf8")));
  ({ root } = runVatline("deploy", "test/application.ts"));
  browser = await launchChromium();
  page = await openPage("127.0.0.1");
  page.on("response", (response) => response.url().includes("/v1/watches") && watchUrls.push(response.url()));
});

after(async () => {
  await browser?.close();
  pageServer.close();
  runVatline("cluster", "stop");
  rmSync(directory, { recursive: true });
});

test("every kind of value survives a round trip", async () => {
  const [actual, expected] = await page.evaluate(async () => {
    const describeValue = (value: any): string => {
      if (typeof value === "string") return JSON.stringify(value);
      if (typeof value !== "object" || value === null) return `${typeof value} ${Object.is(value, -0) ? "-0" : value}`;
      const children = value instanceof Date ? [value.getTime()] : Symbol.iterator in value ? [...value] : Object.entries(value);
      return `${value.constructor.name}(${children.map(describeValue)})`;
    };
    const values = [
      [undefined, null, true, -0, 0.5, 2 ** 53, 2 ** 64, NaN, -Infinity, -(2n ** 200n), "é🎵", "\ud800"],
      [new Date(-8.64e15), new Date(5), new Date(NaN), Uint8Array.of(0, 255), new Map([[{ z: 1, a: 2 }, new Set([1n])]])],
      JSON.parse('{"__proto__": {"$ref": 1}}'),
      undefined,
      null,
    ];
    return [await Promise.all(values.map((value) => bank.echo(value))), values].map(describeValue);
  });
  assert.equal(actual, expected);
});

test("errors have the classes of the Node.js client, and no stack of the application", async () => {
  const errors = await page.evaluate(async () => {
    const account = await bank.openAccount("ada");
    const forgedToken = vatline.getToken(account).replace(/.(?=.{4}$)/, (character) => (character === "A" ? "B" : "A"));
    const cancelled = client.prepareCall(account).deposit(1);
    await client.getOutcome(account, cancelled.id);
    const requests = [
      account.transfer(account, 1),
      client.watch(account).deposit(1).next(),
      client.getRef<Bank>(forgedToken).echo(1),
      bank.echo(new URL("https://shop.example")),
      cancelled.send(),
    ];
    const results = await Promise.allSettled(requests);
    return results.map(({ reason }: any) => [reason.name, reason.code, reason.data, reason.applicationStack].filter(Boolean));
  });
  assert.deepEqual(errors, [
    ["AbortedError", "application_error", { owner: "ada", amount: 1n }],
    ["AbortedError", "read_only"],
    ["RefusedError", "invalid_reference"],
    ["RefusedError", "invalid_value"],
    ["AbortedError", "cancelled"],
  ]);
});

test("a call whose response is lost takes effect once", async () => {
  const account = await page.evaluateHandle(async () => [await bank.openAccount("ada")] as const);
  let lostCount = 0;
  await page.route(/v1\/call/, (route) => route.fetch().then(() => (lostCount++, route.abort())), { times: 2 });
  const balance = await account.evaluate(([account]) => account.deposit(3).then(() => client.query(account).getBalance()));
  await page.unrouteAll({ behavior: "wait" });
  assert.ok(balance === 3 && lostCount > 0, `balance=${balance}, lostCount=${lostCount}`);
});

test("a page of another origin starts no call", async () => {
  const token = await page.evaluate(async () => vatline.getToken(await bank.openAccount("ada")));
  const message = await (await openPage("localhost")).evaluate((token) => {
    const call = client.prepareCall(client.getRef<any>(token), { timeoutMs: 500 }) as any;
    return call.deposit(1).send().catch((error: Error) => error.name);
  }, token);
  assert.deepEqual([message, runVatline("query", token, "getBalance")], ["TimeoutError", { result: 0 }]);
});

test("watches share one request, and outlast a paused and a killed node", async () => {
  let pausedId: number | undefined;
  await page.exposeFunction("signalGateway", (signal: string) => {
    if (pausedId) process.kill(pausedId, "SIGCONT");
    const { pid } = nodes.find((node) => watchUrls.at(-1)!.includes(node.http_address))!;
    process.kill(pid, signal);
    pausedId = signal === "SIGSTOP" ? pid : undefined;
  });
  const summary = await page.evaluate(async () => {
    const accounts = await Promise.all(Array.from({ length: 20 }, () => bank.openAccount("ada")));
    const viewers = await Promise.all(accounts.map((account) => account.replaceViewer()));
    // That is more than the connections that a browser opens to three nodes.
    const watches = viewers.map((viewer) => client.watch(viewer).getBalance());
    const readValues = async () => [...new Set(await Promise.all(watches.map(async (watch) => (await watch.next()).value)))];
    const commitCall = (call: { send(): Promise<unknown> }): Promise<unknown> =>
      call.send().catch((error) => (error.isRetryable ? commitCall(call) : Promise.reject(error)));
    const values = [await readValues()];
    for (const signal of ["SIGSTOP", "SIGKILL"]) {
      await signalGateway(signal);
      await Promise.all(accounts.map((account) => commitCall(client.prepareCall(account).deposit(1))));
      values.push(await readValues());
    }
    const [revoked, returned, closed] = watches.slice(0, 3).map((watch) => watch.next().then(({ done }) => done, ({ code }) => code));
    await commitCall(client.prepareCall(accounts[0]!).replaceViewer());
    await watches[1]!.return!();
    const ends = [await revoked, await returned];
    await client.close();
    return [values, [...ends, await closed]];
  });
  assert.deepEqual(summary, [[[0], [1], [2]], ["reference_revoked", true, true]]);
});
