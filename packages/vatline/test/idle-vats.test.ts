// Followers of the record on a cluster whose vats become idle at once.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { appendFileSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import { Client, loadClientConfig, type RecordCursor, type Ref } from "vatline/client";

import type Bank from "./application.js";
import { BINARY, findFreePorts } from "./local-cluster.js";

const ACCOUNT_COUNT = 12;
const directory = mkdtempSync(join(tmpdir(), "vatline-idle-"));
let client: Client;
let bank: Ref<Bank>;

function runVatline(...args: string[]) {
  return JSON.parse(`${execFileSync(BINARY, [...args, "--cluster", directory, "--json"], { stdio: "pipe" })}`);
}

async function waitUntilIdle() {
  const countLeaders = () => runVatline("status").nodes.reduce((sum: number, node: any) => sum + node.leader_count, 0);
  for (const deadline = Date.now() + 60_000; countLeaders() !== 1; await sleep(100)) assert.ok(Date.now() < deadline, "a vat stays active");
}

before(async () => {
  runVatline("cluster", "init", "--hosts=127.0.0.1", "--nodes-per-host=3", `--base-port=${await findFreePorts(6)}`);
  for (const node of [1, 2, 3]) appendFileSync(join(directory, `nodes/${node}/node.toml`), "\n[replication]\nmax_active_replica_count = 0\n");
  runVatline("cluster", "start");
  const operatorCredential = readFileSync(join(directory, "operator.credential"), "utf8");
  client = new Client(await loadClientConfig(directory), { operatorCredential, timeoutMs: 60_000 });
  bank = client.getRef<Bank>(runVatline("deploy", "test/application.ts").root);
});

after(async () => {
  await client?.close();
  runVatline("cluster", "stop");
  rmSync(directory, { recursive: true });
});

test("a follower gets the turns of idle vats, and leaves those idle that it has read", async () => {
  const accounts = await Promise.all(Array.from({ length: ACCOUNT_COUNT }, () => bank.openAccount("ada")));
  await Promise.all(accounts.map((account) => account.deposit(1)));
  await waitUntilIdle();
  let [depositCount, cursor] = [0, undefined as RecordCursor | undefined];
  for await (const batch of client.followRecord()) {
    [depositCount, cursor] = [depositCount + batch.turns.filter((turn) => turn.method === "deposit").length, batch.cursor];
    if (depositCount >= ACCOUNT_COUNT) break;
  }
  assert.equal(depositCount, ACCOUNT_COUNT);

  await waitUntilIdle();
  const end = await client.findRecordEnd();
  assert.deepEqual({ ...end.positions, ...cursor!.positions }, end.positions);
  const batches = client.followRecord({ cursor: end });
  const nextBatch = batches.next();
  await waitUntilIdle();
  await accounts[0]!.deposit(1);
  assert.deepEqual((await nextBatch).value!.turns.map((turn) => turn.method), ["deposit"]);
  await batches.return!();
});
