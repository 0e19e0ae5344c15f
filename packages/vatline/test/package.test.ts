// The package as a user installs it.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cpSync, mkdtempSync, readFileSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { test } from "node:test";

import { ERROR_CODES } from "../dist/protocol.js";
import { BINARY, findFreePorts } from "./local-cluster.js";

const TSC = resolve("../../node_modules/.bin/tsc");
const TSX = resolve("../../node_modules/.bin/tsx");

test("a new project passes tsc, and runs the tutorial's client with the packed package", async () => {
  const directory = mkdtempSync(join(tmpdir(), "vatline projet é "));
  const env = { ...process.env, VATLINE_CLUSTER: undefined };
  const run = (command: string, ...args: string[]) =>
    execFileSync(command, args, { cwd: directory, env, encoding: "utf8", stdio: "pipe" });
  run(BINARY, "init");
  const script = 'import Root from "./app.ts"; console.log(typeof Root, crypto.randomUUID().length.toString());';
  writeFileSync(join(directory, "script.ts"), script);
  run(TSC, "--strict");
  assert.equal(run(TSX, "script.ts"), "function 36\n");

  const archive = run("npm", "pack", "--silent", "--ignore-scripts", resolve(".")).trim();
  for (const name of ["tutorial.md", "typescript-client.md"]) {
    assert.ok(readFileSync(`../../docs/${name}`, "utf8").includes(`npm install PATH/${archive}`), name);
  }
  // The project's only other dependency is TypeScript, which this workspace provides.
  writeFileSync(join(directory, "package.json"), '{ "type": "module" }');
  run("npm", "install", "--offline", "--no-audit", "--prefix", directory, `./${archive}`);
  symlinkSync(resolve("../../node_modules/@types"), join(directory, "node_modules/@types"));
  cpSync("../../examples/tutorial", directory, { recursive: true });
  const readDocument = (name: string) => readFileSync(`../../docs/${name}`, "utf8");
  writeFileSync(join(directory, "market.ts"), /```ts\n(.*?)```/s.exec(readDocument("indexes.md"))![1]!);
  const timer = /^.*= sendLater\(.*$/m.exec(readDocument("api.md"))![0];
  const session = `import { Persistent, getRef, sendLater } from "vatline"; export { TaskQueue } from "vatline/tasks";
    export class Session extends Persistent { expiry = ""; expire() {} renew() { ${timer}\n} }`;
  writeFileSync(join(directory, "session.ts"), session);
  run(TSC, "--noEmit", "false", "--rewriteRelativeImportExtensions", "--outDir", "build");
  assert.equal(run(TSX, "script.ts"), "function 36\n");

  // Node.js before 20.19, and Jest, cannot `require` an ES module.
  const program = `import { Client, type Ref } from "vatline/client"; import { BrowserClient } from "vatline/browser";
    import { Persistent } from "vatline"; export type Root = Ref<Persistent>; console.log(Client.name, BrowserClient.name, typeof Persistent);`;
  writeFileSync(join(directory, "program.cts"), program);
  run(TSC, "--ignoreConfig", "--strict", "--module", "node16", "--types", "node", "program.cts");
  const flags = ["--no-experimental-require-module"].filter((flag) => process.allowedNodeEnvironmentFlags.has(flag));
  assert.equal(run(process.execPath, ...flags, "program.cjs"), "Client BrowserClient function\n");

  run(BINARY, "cluster", "start", "--nodes", "1", "--base-port", `${await findFreePorts(2)}`);
  try {
    run(BINARY, "deploy", "app.ts");
    assert.equal(run(process.execPath, "build/main.js"), "films/nosferatu.mp4 2\n");
    const importConstant = 'import { RENTAL_MS } from "./build/app.js"; console.log(`${RENTAL_MS}`)';
    assert.equal(run(process.execPath, "--input-type=module", "--eval", importConstant), "172800000\n");
  } finally {
    run(BINARY, "cluster", "stop");
    rmSync(directory, { recursive: true });
  }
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
