// Usage: node scripts/measure-clients.mjs VATLINE_BINARY CLUSTER_DIRECTORY
//
// Times the TypeScript client and the command line on the application of `vatline bench width`, which it deploys, and
// checks the results. It needs `npm ci && npm run build -w vatline`.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomBytes } from "node:crypto";
import { fileURLToPath } from "node:url";

import { Client, getToken, loadClientConfig } from "vatline/client";

const CASE_DURATION_MS = 2000;

/** Repeats `operation` in `concurrency` loops, prints its latency, and returns the number of repetitions. */
async function timeCase(name, operation, concurrency = 1) {
  const latencies = [];
  const start = performance.now();
  const runLoop = async () => {
    while (performance.now() - start < CASE_DURATION_MS) {
      const operationStart = performance.now();
      await operation();
      latencies.push(performance.now() - operationStart);
    }
  };
  await Promise.all(Array.from({ length: concurrency }, runLoop));
  const rate = Math.round((1000 * latencies.length) / (performance.now() - start));
  latencies.sort((left, right) => left - right);
  const [p50, p99] = [0.5, 0.99].map((fraction) => latencies[Math.floor(fraction * latencies.length)].toFixed(1));
  console.log(`${name}: count=${latencies.length} p50_ms=${p50} p99_ms=${p99} per_second=${rate}`);
  return latencies.length;
}

const [binary, clusterDirectory] = process.argv.slice(2);
assert(clusterDirectory, "usage: measure-clients.mjs VATLINE_BINARY CLUSTER_DIRECTORY");
const runCommand = (...args) => execFileSync(binary, [...args, "--cluster", clusterDirectory, "--json"]);
const application = fileURLToPath(new URL("../crates/bench/applications/probes/app.ts", import.meta.url));
const rootToken = JSON.parse(runCommand("deploy", application)).root;
const client = new Client(await loadClientConfig(clusterDirectory));
const [shard] = await client.getRef(rootToken).createShards(1);
const [wallet] = await shard.createWallets(1);

let expectedBalance = await timeCase("TypeScript, call", () => wallet.deposit(1));
expectedBalance += await timeCase("TypeScript, 64 calls at a time", () => wallet.deposit(1), 64);
expectedBalance += await timeCase("command line, call", () => runCommand("call", getToken(wallet), "deposit", "1"));
await timeCase("TypeScript, query", async () => {
  assert.deepEqual(await client.query(wallet).getState(), [expectedBalance, 0]);
});

const blob = randomBytes(4000 << 10);
await timeCase("TypeScript, write of 4,000 KiB", () => {
  // A write of an unchanged value could be skipped.
  randomBytes(8).copy(blob);
  return shard.writeBlob(blob);
});
await timeCase("TypeScript, read of 4,000 KiB", async () => assert(blob.equals(await client.query(shard).readBlob())));

const walletCount = 10_000;
await timeCase("TypeScript, creation of 10,000 objects", async () => {
  assert.equal((await shard.createWallets(walletCount)).length, walletCount);
});
await timeCase("command line, query of 10,000 objects", () => {
  assert.equal(JSON.parse(runCommand("query", getToken(shard), "readWallets")).result.length, walletCount);
});
await client.close();
