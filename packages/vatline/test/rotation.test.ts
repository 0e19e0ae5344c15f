// A backend that keeps calling while the operator rotates every secret.

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { promisify } from "node:util";

import { Client, getToken, loadClientConfig } from "vatline/client";

import type Bank from "./application.js";
import type { Account } from "./application.js";
import { BINARY, findFreePorts } from "./local-cluster.js";

const clusterDirectory = mkdtempSync(join(tmpdir(), "vatline-rotation-"));

async function runVatline(commandLine: string, input?: string): Promise<string> {
  const execution = promisify(execFile)(BINARY, [...commandLine.split(" "), "--cluster", clusterDirectory]);
  execution.child.stdin!.end(input);
  return (await execution).stdout.trim();
}

after(async () => {
  await runVatline("cluster stop");
  rmSync(clusterDirectory, { recursive: true });
});

test("no call fails, on lasting and on new connections with the first client.json", async () => {
  await runVatline(`cluster start --base-port ${await findFreePorts(6)}`);
  const config = await loadClientConfig(clusterDirectory);
  const client = new Client(config);
  let token = getToken(await client.getRef<Bank>(await runVatline("deploy test/application.ts")).openAccount("ada"));
  let depositCount = 0;
  const runUnderLoad = async (commandLine: string, input?: string) => {
    let isRunning = true;
    const output = runVatline(commandLine, input).finally(() => (isRunning = false));
    for (let isLast = false; !isLast; depositCount += 2) {
      isLast = !isRunning;
      const newClient = new Client(config);
      await Promise.all([client, newClient].map((caller) => caller.getRef<Account>(token).deposit(1)));
      await newClient.close();
    }
    return output;
  };

  const oldTokens = [token];
  token = await runUnderLoad(`rotate token ${token} --keep-old`);
  await runUnderLoad(`rotate token ${token} --finish`);
  await runUnderLoad("rotate operator-credential");
  for (let count = 0; count < 3; count++) await runUnderLoad("rotate certificates");
  await runUnderLoad("rotate cluster-key");
  oldTokens.push(token);
  token = await runUnderLoad("rotate convert-tokens", token);
  await runUnderLoad("rotate cluster-key --finish");

  for (const oldToken of oldTokens) {
    await assert.rejects(client.getRef<Account>(oldToken).deposit(1), { code: "invalid_reference" });
  }
  assert.equal(await client.getRef<Account>(token).getBalance(), depositCount);
  await client.close();
});
