// Grows an index to each RIGHT_COUNT in turn. At each size it times pages of 50 from random keys, and checks their keys.
//
//     vatline deploy app.ts && npx tsx measure.ts CLUSTER_DIRECTORY RIGHT_COUNT...

/// <reference types="node" />
import assert from "node:assert/strict";
import { randomInt } from "node:crypto";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, TimeoutError, VatlineError, loadClientConfig, type PreparedCall } from "vatline/client";

import type { Listing, default as Market } from "./app.ts";

const [LABEL_COUNT, GENRE_COUNT, MAX_PRICE, BATCH_SIZE, WRITER_COUNT] = [200, 40, 100_000, 50, 8];
const [PAGE_SIZE, PAGE_COUNT, RUN_COUNT] = [50, 2000, 3];

const [clusterDirectory, ...rightCounts] = process.argv.slice(2);
const client = new Client(await loadClientConfig(clusterDirectory), { timeoutMs: 60_000 });
const market = client.getRef<Market>(readFileSync(`${clusterDirectory}/root.token`, "utf8").trim());
const index = await market.createIndex();
const reader = client.query(await index.createReaderFacet());
const labels = await Promise.all(Array.from({ length: LABEL_COUNT }, () => sendUntilAnswered(client.prepareCall(market).createLabel())));
const pricesByGenre: number[][] = Array.from({ length: GENRE_COUNT }, () => []);
let rightCount = 0;

async function sendUntilAnswered<Result>(call: PreparedCall<Result>): Promise<Result> {
  for (; ; await sleep(100)) {
    try {
      return await call.send();
    } catch (error) {
      if (!(error instanceof TimeoutError || (error instanceof VatlineError && error.isRetryable))) throw error;
    }
  }
}

/** Low numbers are more frequent. */
function chooseGenre(): number {
  return Math.floor(GENRE_COUNT * Math.random() ** 2);
}

function createListing(): Listing {
  const [genre, price] = [chooseGenre(), randomInt(MAX_PRICE)];
  pricesByGenre[genre].push(price);
  return { title: `Recording number ${rightCount++}`, genre: `genre ${genre}`, price };
}

async function addRights(targetCount: number): Promise<void> {
  while (rightCount < targetCount) {
    const listings = Array.from({ length: Math.min(BATCH_SIZE, targetCount - rightCount) }, createListing);
    await sendUntilAnswered(client.prepareCall(labels[randomInt(LABEL_COUNT)]).addRights(index, listings));
  }
}

/** Returns the latency in milliseconds. */
async function timePage(): Promise<number> {
  const [genre, minPrice, startTime] = [chooseGenre(), randomInt(MAX_PRICE), performance.now()];
  const { items } = await reader.listPage({ prefix: [`genre ${genre}`], start: [`genre ${genre}`, minPrice], limit: PAGE_SIZE });
  const latencyMs = performance.now() - startTime;
  const firstIndex = pricesByGenre[genre].findIndex((price) => price >= minPrice);
  assert.deepEqual(items.map(({ key }) => key[1]), firstIndex < 0 ? [] : pricesByGenre[genre].slice(firstIndex, firstIndex + PAGE_SIZE));
  return latencyMs;
}

for (const targetCount of rightCounts.map(Number)) {
  const [startCount, startTime] = [rightCount, performance.now()];
  await Promise.all(Array.from({ length: WRITER_COUNT }, () => addRights(targetCount)));
  console.log(`${rightCount} rights, added at ${Math.round((1000 * (rightCount - startCount)) / (performance.now() - startTime))}/s`);
  assert.equal(await reader.getEntryCount(), rightCount);
  for (const prices of pricesByGenre) prices.sort((first, second) => first - second);
  for (let run = 0; run < RUN_COUNT; run++) {
    const latencies = new Float64Array(PAGE_COUNT);
    for (const position of latencies.keys()) latencies[position] = await timePage();
    latencies.sort();
    const [p50, p99, max] = [0.5, 0.99, 1].map((quantile) => latencies[Math.ceil(quantile * PAGE_COUNT) - 1].toFixed(2));
    console.log(`  p50=${p50} ms, p99=${p99} ms, max=${max} ms`);
  }
}
await client.close();
