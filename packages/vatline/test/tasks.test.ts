// The checkout example with its worker processes and a mock payment provider, on three nodes.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createRequire } from "node:module";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Client, VatlineError, getToken, loadClientConfig, type PreparedCall } from "vatline/client";

import { BINARY, findFreePorts } from "./local-cluster.js";

const ORDER_COUNT = 60;
const directory = mkdtempSync(join(tmpdir(), "vatline-tasks-"));
let client: Client, shop: any, storefront: any, charges: any;

function runVatline(...args: string[]) {
  return JSON.parse(execFileSync(BINARY, [...args, "--cluster", directory, "--json"], { stdio: "pipe" }).toString());
}

function checkOut(card: string, call: PreparedCall<any> = (client.prepareCall(storefront) as any).checkOut(card)): Promise<any> {
  return call.send().catch(async (error) => {
    assert.ok(error.isRetryable || error.code === "timeline_unavailable", error);
    await sleep(100);
    return checkOut(card, error.isRetryable ? call : undefined);
  });
}

async function waitForFinalStatus(order: any): Promise<string | undefined> {
  for await (const status of (client.watch(order) as any).getStatus()) if (status === "paid" || status === "declined") return status;
}

before(async () => {
  runVatline("cluster", "start", "--nodes", "3", "--base-port", `${await findFreePorts(6)}`);
  client = new Client(await loadClientConfig(directory), { timeoutMs: 60_000 });
  shop = client.getRef(runVatline("deploy", "../../examples/checkout/app.ts").root);
  ({ storefront, charges } = await shop.openShop());
});

after(async () => {
  await client?.close();
  runVatline("cluster", "stop");
  rmSync(directory, { recursive: true });
});

test("a result that the application refuses is retried alone, and a stopped worker reports its running task", async () => {
  await shop.addStock(2);
  const [orders, stop, errorCodes] = [[await checkOut("first"), await checkOut("second")], new AbortController(), new Set<string>()];
  const finishedCards = new Set<string>();
  const handleTask = async ({ card }: any) => {
    if (card === "first" && errorCodes.size === 0) return 5;
    if (finishedCards.add(card).size === 2) stop.abort();
    return card === "first" ? sleep(300, "receipt") : "receipt";
  };
  await client.consumeTasks(charges, handleTask, { signal: stop.signal, leaseMs: 200, onError: (error: any) => errorCodes.add(error.code) });
  assert.deepEqual([await Promise.all(orders.map(waitForFinalStatus)), [...errorCodes]], [["paid", "paid"], ["invalid_argument"]]);
});

test("a failure of the CommonJS build ends its task, although its data cannot be sent", async (context) => {
  const commonjs = createRequire(import.meta.url)("vatline/client");
  await shop.addStock(1);
  context.after(() => shop.addStock(-1));
  const [order, stop] = [await checkOut("declined"), new AbortController()];
  const handleTask = () => {
    stop.abort();
    throw new commonjs.TaskFailure("declined", new Error("no funds"));
  };
  await client.consumeTasks(charges, handleTask, { signal: stop.signal, onError: (error) => assert.ifError(error) });
  assert.equal(await waitForFinalStatus(order), "declined");
  assert.equal(commonjs.getToken(order), getToken(order));

  const error = new commonjs.RefusedError({ code: "overloaded", message: "" });
  assert.deepEqual([error instanceof VatlineError, error instanceof class extends commonjs.RefusedError {}], [true, false]);
});

test("every order is charged under one key, while a worker and the queue's leader are killed", async (context) => {
  await shop.addStock(ORDER_COUNT);
  const orders = await Promise.all(Array.from({ length: ORDER_COUNT }, (_, index) => checkOut(`${index}`)));
  const statuses = Promise.all(orders.map(waitForFinalStatus));
  const { leader } = runVatline("locate", getToken(charges));
  const { nodes } = JSON.parse(readFileSync(join(directory, "cluster.json"), "utf8"));

  const cardsByKey = new Map<unknown, number>();
  let requestCount = 0;
  const provider = createServer(async (request, response) => {
    const charge: any = await json(request).catch(() => undefined);
    if (!charge) return;
    cardsByKey.set(request.headers["idempotency-key"], Number(charge.card));
    if (++requestCount === 10) workers.splice(0, 1, startWorker())[0]!.kill("SIGKILL");
    if (requestCount === 40) process.kill(nodes[(leader ?? 1) - 1].pid, "SIGKILL");
    // Some responses are lost after the charge.
    response.writeHead(requestCount % 7 === 0 ? 502 : charge.card % 4 === 0 ? 402 : 200).end("receipt");
  });
  await once(provider.listen(0, "127.0.0.1"), "listening");
  const startWorker = () => {
    const args = ["--import=tsx", "../../examples/checkout/worker.ts", directory, `http://127.0.0.1:${(provider.address() as AddressInfo).port}`];
    return spawn(process.execPath, args, { env: { ...process.env, CHARGES_TOKEN: getToken(charges) }, stdio: "ignore" });
  };
  const workers = [startWorker()];
  context.after(() => void (workers[0]!.kill("SIGKILL"), provider.close()));

  assert.deepEqual(await statuses, orders.map((_, index) => (index % 4 === 0 ? "declined" : "paid")));
  assert.deepEqual([...cardsByKey.values()].sort((first, second) => first - second), [...orders.keys()]);
  assert.equal(await (client.query(storefront) as any).getStock(), ORDER_COUNT / 4);
});
