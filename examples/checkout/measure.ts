// Measures checkouts with a provider that answers at once, and checks that every order ends up paid.
//
//     vatline deploy app.ts && npx tsx measure.ts CLUSTER_DIRECTORY [ORDER_COUNT]

/// <reference types="node" />
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, RefusedError, loadClientConfig, type Ref, type TaskContext } from "vatline/client";

import type { Order, default as Shop } from "./app.ts";

const CONCURRENCY = 256;

const [clusterDirectory, orderCount] = [process.argv[2], Number(process.argv[3] ?? 50_000)];
const client = new Client(await loadClientConfig(clusterDirectory), { timeoutMs: 60_000 });
const shop = client.getRef<Shop>(readFileSync(`${clusterDirectory}/root.token`, "utf8").trim());
const { storefront, charges } = await shop.openShop();
await shop.addStock(2 * orderCount);

async function runForEachOrder(run: (index: number) => Promise<unknown>) {
  const indexes = Array(orderCount).keys();
  const runUntilAdmitted = (index: number): Promise<unknown> =>
    run(index).catch(async (error) => {
      if (!(error instanceof RefusedError && error.isRetryable)) throw error;
      return sleep(error.retryDelayMs ?? 100).then(() => runUntilAdmitted(index));
    });
  await Promise.all(Array.from({ length: CONCURRENCY }, async () => {
    for (const index of indexes) await runUntilAdmitted(index);
  }));
}

async function chargeOrders() {
  const [keys, stop] = [new Set<string>(), new AbortController()];
  const chargeCard = (_: unknown, { idempotencyKey }: TaskContext) => {
    if (keys.add(idempotencyKey).size === orderCount) stop.abort();
    return "receipt";
  };
  await client.consumeTasks(charges, chargeCard, { concurrency: CONCURRENCY, signal: stop.signal });
}

async function measureRate(name: string, ...steps: (() => Promise<void>)[]) {
  const startTime = performance.now();
  await Promise.all(steps.map((step) => step()));
  console.log(`${name}: ${Math.round((1000 * orderCount) / (performance.now() - startTime))} tasks/s`);
}

const orders: Ref<Order>[] = [];
const placeOrders = () => runForEachOrder(async () => orders.push(await storefront.checkOut("4242")));
await measureRate("checkouts alone", placeOrders);
await measureRate("their backlog", chargeOrders);
await measureRate("both at once", placeOrders, chargeOrders);
for (const batch of [orders.slice(0, orderCount), orders.slice(orderCount)]) {
  await runForEachOrder(async (index) => {
    const signal = AbortSignal.timeout(60_000);
    for await (const status of client.watch(batch[index], { signal }).getStatus()) if (status === "paid") return;
    assert.fail(`the order with index=${index} is not paid`);
  });
}
await client.close();
