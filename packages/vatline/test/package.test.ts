// The package as a user installs it.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { copyFileSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { test } from "node:test";

import { ERROR_CODES } from "../dist/protocol.js";

const PROGRAM = `
import { Client, loadClientConfig } from "vatline/client";
import Bank from "./application.js";

export const getBalance = async (client: Client): Promise<number> =>
  client.query(await client.getRef<Bank>("").openAccount("ada")).getBalance();
console.log(Bank.name, JSON.stringify((await loadClientConfig(".")).seeds));
`;

test("the packed package works in a fresh project", (context) => {
  const directory = mkdtempSync(join(tmpdir(), "vatline projet é "));
  context.after(() => rmSync(directory, { recursive: true }));
  const run = (command: string, ...args: string[]) => execFileSync(command, args, { cwd: directory, encoding: "utf8" });
  const config = { seeds: [{ id: 1, address: "127.0.0.1:1" }], ca_certificate: "-----BEGIN CERTIFICATE-----" };
  writeFileSync(join(directory, "client.json"), `\ufeff${JSON.stringify(config)}\r\n`);
  writeFileSync(join(directory, "package.json"), '{ "type": "module" }');
  writeFileSync(join(directory, "main.ts"), PROGRAM);
  copyFileSync("test/application.ts", join(directory, "application.ts"));

  const archive = run("npm", "pack", "--silent", "--ignore-scripts", resolve(".")).trim();
  run("npm", "install", "--offline", "--no-audit", "--prefix", directory, `./${archive}`);
  const typeRoots = resolve("../../node_modules/@types");
  run(
    resolve("../../node_modules/.bin/tsc"),
    "--strict",
    "--module",
    "nodenext",
    "--types",
    "node",
    "--typeRoots",
    typeRoots,
    "main.ts",
  );
  assert.equal(run(process.execPath, "main.js"), `Bank ${JSON.stringify(config.seeds)}\n`);
});

test("the error codes are those of the protocol, in its order", () => {
  const source = readFileSync("../../crates/model/src/failure.rs", "utf8");
  const variants = /enum ErrorCode \{(.*?)\n\}/s.exec(source)![1]!.match(/^ {4}\w+/gm)!;
  assert.deepEqual(
    ERROR_CODES,
    variants.map((variant) =>
      variant
        .trim()
        .replace(/\B[A-Z]/g, "_$&")
        .toLowerCase(),
    ),
  );
});
