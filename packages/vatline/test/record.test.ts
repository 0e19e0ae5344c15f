// Followers of the record, and the example that uses one, against three node processes.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { appendFileSync, cpSync, existsSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import type { Persistent } from "vatline";
import { Client, getToken, loadClientConfig, type RecordCursor, type RecordedTurn, type Ref } from "vatline/client";

import { RecordFollower } from "../dist/record.js";
import { Router } from "../dist/router.js";
import { BINARY, findFreePorts } from "./local-cluster.js";

interface Shop {
  addArtist(bankAccount: string): Ref<Persistent & { credit(amount: number): void; withdraw(amount: number): void }>;
  addTrack(title: string): Ref<Persistent & { rename(title: string): void }>;
}

const EXAMPLE_DIRECTORY = resolve("../../examples/outbound");
const clusterDirectory = mkdtempSync(join(tmpdir(), "vatline-record-"));
let client: Client;
let shop: Ref<Shop>;

function runVatline(...args: string[]) {
  return JSON.parse(`${execFileSync(BINARY, [...args, "--cluster", clusterDirectory, "--json"], { stdio: "pipe" })}`);
}

function startExample(name: string, ...args: string[]) {
  const command = ["--import", "tsx", join(EXAMPLE_DIRECTORY, name), ...args];
  return spawn(process.execPath, command, { stdio: ["ignore", "pipe", "inherit"] });
}

async function waitUntil(isDone: () => boolean) {
  for (const deadline = Date.now() + 60_000; !isDone(); await sleep(5)) assert.ok(Date.now() < deadline, `${isDone}`);
}

before(async () => {
  runVatline("cluster", "start", "--nodes", "3", "--base-port", `${await findFreePorts(6)}`);
  const operatorCredential = readFileSync(join(clusterDirectory, "operator.credential"), "utf8");
  client = new Client(await loadClientConfig(clusterDirectory), { operatorCredential });
  shop = client.getRef<Shop>(runVatline("deploy", join(EXAMPLE_DIRECTORY, "app.ts")).root);
});

after(async () => {
  await client?.close();
  runVatline("cluster", "stop");
  rmSync(clusterDirectory, { recursive: true });
});

test("a follower reaches a node whose seed has an outdated address", async (context) => {
  const config = await loadClientConfig(clusterDirectory);
  // The certificate at that address is not the node's.
  config.seeds[2]!.address = config.seeds[0]!.address;
  const operatorCredential = readFileSync(join(clusterDirectory, "operator.credential"), "utf8");
  const follower = new Client(config, { operatorCredential });
  context.after(() => follower.close());
  for (const deadline = Date.now() + 20_000; ; await sleep(100)) {
    if (await follower.findRecordEnd().catch((error) => assert.ok(Date.now() < deadline, error))) break;
  }
});

test("a follower finds the end of the record around a cut link", async (context) => {
  const config = await loadClientConfig(clusterDirectory);
  const operatorCredential = readFileSync(join(clusterDirectory, "operator.credential"), "utf8").trim();
  const router = new Router(config, Buffer.alloc(16), operatorCredential);
  context.after(() => router.close());
  // The certificate at that address is not the node's.
  const { address } = config.seeds[0]!;
  const connection = Object.assign(router.getConnection(config.seeds[2]!.id)!, { seedAddress: address });
  Object.defineProperty(connection, "address", { get: () => address, set() {} });
  for (const deadline = Date.now() + 20_000; ; await sleep(100)) {
    if (await new RecordFollower(router, operatorCredential).findEnd(0).catch((error) => assert.ok(Date.now() < deadline, error))) break;
  }
});

test("a follower refuses a timeline that does not exist", async () => {
  const batches = client.followRecord({ timelines: [9_000_000], signal: AbortSignal.timeout(25_000) });
  await assert.rejects(batches.next(), { code: "invalid_request" });
});

test("the example pays once and indexes every title while it and a leader are killed", async (context) => {
  const [provider, lines] = [startExample("provider.ts"), [] as string[]];
  createInterface(provider.stdout).on("line", (line) => lines.push(line));
  await waitUntil(() => lines.length > 0);
  const statePath = join(clusterDirectory, "worker.json");
  const startWorker = () => startExample("worker.ts", clusterDirectory, statePath, lines[0]!);
  const listPayments = () => lines.filter((line) => line.startsWith("paid ")).map((line) => JSON.parse(line.slice(5)));

  const [artist, track] = await Promise.all([shop.addArtist("DE01"), shop.addTrack("Draft")]);
  const amounts = Array.from({ length: 200 }, (_, index) => index + 1);
  await artist.credit(100_000);
  await assert.rejects(artist.withdraw(200_000), { code: "counter_out_of_bounds" });
  for (const amount of amounts.slice(0, 150)) await artist.withdraw(amount);
  let worker = startWorker();
  context.after(() => [provider, worker].forEach((child) => child.kill()));
  await once(provider.stdout, "data");
  worker.kill("SIGKILL");
  await once(worker, "exit");

  worker = startWorker();
  await waitUntil(() => listPayments().length === 150);
  const { nodes } = JSON.parse(readFileSync(join(clusterDirectory, "cluster.json"), "utf8"));
  process.kill(nodes[runVatline("locate", getToken(artist)).leader - 1].pid, "SIGKILL");
  for (const amount of amounts.slice(150)) await artist.withdraw(amount);
  await waitUntil(() => listPayments().length >= amounts.length);
  await track.rename("Amen, Brother");
  await waitUntil(() => existsSync(statePath) && readFileSync(statePath, "utf8").includes("brother"));

  assert.deepEqual(
    listPayments(),
    amounts.map((amount) => ({ amount, bankAccount: "DE01" })),
  );
  assert.ok(lines.some((line) => line.startsWith("repeated ")));
  assert.deepEqual([...new Map(JSON.parse(readFileSync(statePath, "utf8")).index).keys()], ["amen", "brother"]);
});

test("a follower gets the whole of a turn that exceeds a frame, and the example continues after it", async (context) => {
  const statePath = join(clusterDirectory, "worker.json");
  const applicationPath = join(clusterDirectory, "app.ts");
  const source = readFileSync(join(EXAMPLE_DIRECTORY, "app.ts"), "utf8");
  writeFileSync(applicationPath, source.replace("addTrack(title: string", "$&, _notes?: string"));
  runVatline("deploy", applicationPath);
  // In JSON, a control character takes six bytes.
  const [cursor, notes] = [await waitForEndCursor(), "\u0001\u0001é".repeat(3_000_000)];
  await (shop as any).addTrack("Large", notes);
  for await (const { turns } of client.followRecord({ cursor })) {
    const turn = turns.find((turn) => turn.arguments?.[0] === "Large");
    if (!turn) continue;
    assert.ok(turn.arguments![1] === notes && !turn.is_truncated);
    break;
  }

  const provider = startExample("provider.ts");
  context.after(() => provider.kill());
  const [providerUrl] = await once(createInterface(provider.stdout), "line");
  await shop.addTrack("Latest");
  const worker = startExample("worker.ts", clusterDirectory, statePath, providerUrl);
  context.after(() => worker.kill());
  await waitUntil(() => ["large", "latest"].every((word) => readFileSync(statePath, "utf8").includes(word)));
  assert.equal(worker.exitCode, null);
});

function copyDirectories(sourceName: string, destinationName: string): void {
  runVatline("cluster", "stop");
  for (const node of ["1", "2", "3"]) {
    const getPath = (name: string) => join(clusterDirectory, "nodes", node, name);
    rmSync(getPath(destinationName), { recursive: true, force: true });
    cpSync(getPath(sourceName), getPath(destinationName), { recursive: true });
  }
  if (destinationName !== "data") return void runVatline("cluster", "start");
  assert.throws(() => runVatline("cluster", "start"), /accept-rollback/);
  runVatline("node", "accept-rollback");
}

async function waitForEndCursor(): Promise<RecordCursor> {
  for (const deadline = Date.now() + 60_000; ; await sleep(100)) {
    assert.ok(Date.now() < deadline, "findRecordEnd has returned no cursor");
    const cursor = await client.findRecordEnd().catch(() => undefined);
    if (cursor) return cursor;
  }
}

test("a follower of some classes gets only their changes, and learns up to when it is complete", async () => {
  const cursor = await waitForEndCursor();
  await shop.addArtist("DE02");
  await shop.addTrack("Selected");
  const turns: RecordedTurn[] = [];
  for await (const batch of client.followRecord({ cursor, classes: ["Track"] })) {
    turns.push(...batch.turns);
    if (turns.length > 0 && batch.completeUntil !== null && batch.completeUntil > turns[0]!.time) break;
  }
  assert.deepEqual(turns[0]!.arguments, ["Selected"]);
  assert.deepEqual(new Set(turns.flatMap((turn) => turn.changes.map((change) => change.class))), new Set(["Track"]));
  await assert.rejects(client.followRecord({ classes: ["Trak"] }).next(), { code: "invalid_request", message: /class=Trak.*Track/ });
});

test("a follower does not continue its backlog after a rollback", async () => {
  const track = await shop.addTrack("Original");
  const renameTrack = async (title: string) => {
    // A page has at most 10,000 turns.
    for (let round = 0; round < 101; round++) await Promise.all(Array.from({ length: 100 }, () => track.rename(title)));
  };
  copyDirectories("data", "copy");
  const cursor = await waitForEndCursor();
  await renameTrack("Discarded");
  const batches = client.followRecord({ cursor });
  await batches.next();
  copyDirectories("copy", "data");
  await renameTrack("Replacement");
  await assert.rejects(batches.next(), { code: "invalid_request", message: /older data/ });
});

test("a rollback of all nodes invalidates only later cursors", async () => {
  const followNewTrack = async (title: string, start?: RecordCursor) => {
    await shop.addTrack(title);
    for await (const { turns, cursor } of client.followRecord({ cursor: start, signal: AbortSignal.timeout(60_000) })) {
      if (turns.some((turn) => turn.arguments?.[0] === title)) return cursor;
    }
    assert.fail(`the follower has skipped title=${title}`);
  };
  const earlyCursor = await followNewTrack("Kept");
  copyDirectories("data", "copy");
  const lateCursor = await followNewTrack("Discarded", earlyCursor);
  const endCursor = await waitForEndCursor();
  copyDirectories("copy", "data");
  const refusal = { code: "invalid_request", message: /older data/ };
  await assert.rejects(client.followRecord({ cursor: lateCursor, signal: AbortSignal.timeout(60_000) }).next(), refusal);
  // Release 0.3.0 wrote witnesses, and cannot have read a turn that has an epoch.
  const legacyCursor = { positions: earlyCursor.positions, witnesses: { 1: "AA==" } };
  for (const cursor of [lateCursor, endCursor, legacyCursor]) await assert.rejects(followNewTrack("Refused", cursor), refusal);
  await followNewTrack("Adopted", { positions: earlyCursor.positions });

  runVatline("cluster", "stop", "--node", "2");
  try {
    await followNewTrack("Accepted", earlyCursor);
    await assert.rejects(followNewTrack("Refused", lateCursor), refusal);
  } finally {
    runVatline("cluster", "start");
  }
});

test("a follower is refused without the credential, with a foreign cursor, and with one older than the record", async () => {
  const anonymous = new Client(await loadClientConfig(clusterDirectory));
  await assert.rejects(anonymous.followRecord().next(), { code: "permission_denied" });
  await anonymous.close();
  const foreignCursor = { cluster_id: "another", positions: {} };
  await assert.rejects(client.followRecord({ cursor: foreignCursor }).next(), { code: "invalid_request" });

  await shop.addTrack("Expired");
  runVatline("cluster", "start");
  await waitUntil(() => runVatline("status").nodes.every((node: any) => node.record?.stored_bytes > 0));
  const cursor = await waitForEndCursor();
  runVatline("cluster", "stop");
  for (const node of [1, 2, 3]) appendFileSync(join(clusterDirectory, `nodes/${node}/node.toml`), "[record]\nmax_bytes = 0");
  runVatline("cluster", "start");
  await assert.rejects(client.followRecord().next(), { code: "record_expired", message: /last_missing_index=/ });
  await shop.addTrack("Recent");
  for await (const { turns } of client.followRecord({ cursor })) {
    if (turns.some((turn) => turn.arguments?.[0] === "Recent")) break;
  }
});

test("the end of the record is unknown while a node does not answer", async () => {
  runVatline("cluster", "stop", "--node", "3");
  await assert.rejects(client.findRecordEnd(), { code: "timeline_unavailable" });
});

test("a follower fails instead of idling while a timeline has no majority", async () => {
  runVatline("cluster", "start");
  await waitUntil(() => runVatline("status").prepared_count === 0);
  const cursor = await waitForEndCursor();
  for (const node of ["2", "3"]) runVatline("cluster", "stop", "--node", node);
  const batches = client.followRecord({ cursor, signal: AbortSignal.timeout(120_000) });
  const readAll = async () => {
    while (!(await batches.next()).done);
  };
  await assert.rejects(readAll(), { code: "timeline_unavailable", message: /may have further turns/ });
});
