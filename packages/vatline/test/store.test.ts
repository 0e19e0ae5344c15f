// The store example in Chromium, with the processes that its README starts.

import assert from "node:assert/strict";
import { execFileSync, spawn, type ChildProcess } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, afterEach, before, beforeEach, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import type { Browser, Page } from "playwright-core";

import { launchChromium } from "./chromium.js";
import { BINARY, findFreePorts } from "./local-cluster.js";

const EXAMPLES = "../../examples";
const TIMEOUT_MS = 60_000;

let browser: Browser, directory: string, basePort: number, origin: string;
const children: ChildProcess[] = [];

function runVatline(...args: string[]) {
  return JSON.parse(execFileSync(BINARY, [...args, "--cluster", directory, "--json"], { stdio: "pipe" }).toString());
}

function startProcess(command: string, args: string[], env: Record<string, string> = {}) {
  const child = spawn(command, args, { env: { ...process.env, ...env } });
  children.push(child);
  let output = "";
  for (const stream of [child.stdout, child.stderr]) stream.on("data", (chunk) => (output += chunk));
  return { child, getOutput: () => output };
}

function startScript(path: string, args: string[], env?: Record<string, string>) {
  return startProcess(process.execPath, ["--import=tsx", join(EXAMPLES, path), ...args], env);
}

/** Repeats `check` until it does not throw. */
async function waitUntilPassing<Result>(check: () => Result | Promise<Result>): Promise<Result> {
  for (const deadline = Date.now() + TIMEOUT_MS; ; await sleep(50)) {
    try {
      return await check();
    } catch (error) {
      if (Date.now() > deadline) throw error;
    }
  }
}

function waitForTexts(page: Page, selector: string, expected: string[]): Promise<void> {
  return waitUntilPassing(async () => assert.deepEqual(await page.locator(selector).allTextContents(), expected));
}

async function openStore(nodeUrls: string[]) {
  const { storefront, charges } = runVatline("call", "root", "openStore").result;
  const provider = startScript("outbound/provider.ts", [`${basePort + 7}`]);
  const server = startScript("store/serve.ts", [`${basePort + 6}`, ...nodeUrls], { STOREFRONT_TOKEN: storefront.$ref });
  startScript("checkout/worker.ts", [directory, `http://127.0.0.1:${basePort + 7}`], { CHARGES_TOKEN: charges.$ref });
  runVatline("call", "root", "addProduct", "Blue <b>Train</b>", "1500", "3");
  runVatline("call", "root", "addProduct", "Red Clay", "900", "1");
  for (const { getOutput } of [provider, server]) await waitUntilPassing(() => assert.match(getOutput(), /^http:/m));
  return { provider, chargesToken: charges.$ref as string, listPayments: () => provider.getOutput().match(/^paid .*/gm) };
}

async function signUpAndSearch(name: string, text: string, expectedRow: string): Promise<Page> {
  const page = await browser.newPage();
  await page.goto(origin);
  await page.getByLabel("Name").fill(name);
  await page.getByRole("button", { name: "Sign up" }).click();
  await waitForTexts(page, "#customer", [`Orders of ${name}`]);
  await page.getByLabel("Search").fill(text);
  await waitForTexts(page, "#products li", [expectedRow]);
  return page;
}

async function buyProduct(page: Page, card: string): Promise<void> {
  await page.getByLabel("Card").selectOption(card);
  await page.getByRole("button", { name: "Buy" }).click();
}

before(async () => {
  browser = await launchChromium();
});

after(() => browser?.close());

beforeEach(async () => {
  directory = mkdtempSync(join(tmpdir(), "vatline-store-"));
  basePort = await findFreePorts(8);
  origin = `http://127.0.0.1:${basePort + 6}`;
});

afterEach(async () => {
  await Promise.all(browser.contexts().map((context) => context.close()));
  await Promise.all(children.splice(0).map((child) => child.kill("SIGKILL") && once(child, "exit")));
  runVatline("cluster", "stop");
  rmSync(directory, { recursive: true });
});

test("under vatline dev, a customer buys the last copy and keeps the account after a reload", async () => {
  startProcess(BINARY, ["dev", `${EXAMPLES}/store/app.ts`, "--cluster", directory, `--base-port=${basePort}`]);
  await waitUntilPassing(() => runVatline("call", "root", "openStore"));
  const { listPayments } = await openStore([`http://127.0.0.1:${basePort + 1}`]);
  const page = await signUpAndSearch("Ada", "cl", "Red Clay, $9.00, 1 in stock Buy");
  await buyProduct(page, "tok_valid");
  await waitForTexts(page, "output", ["0 in stock"]);
  await buyProduct(page, "tok_valid");
  await waitForTexts(page, "#error", ["Sold out."]);
  await page.reload();
  await waitForTexts(page, "#orders li", ["Red Clay: paid"]);
  assert.deepEqual(listPayments(), ['paid {"card":"tok_valid","cents":900}']);
});

test("each order is charged once and every page stays live, while leaders are killed", async () => {
  runVatline("cluster", "init", "--hosts=127.0.0.1", "--nodes-per-host=3", `--base-port=${basePort}`);
  for (const path of [1, 2, 3].map((node) => join(directory, `nodes/${node}/node.toml`))) {
    writeFileSync(path, readFileSync(path, "utf8").replace("[http]", `[http]\nallowed_origins = ["${origin}"]`));
  }
  runVatline("cluster", "start");
  runVatline("deploy", `${EXAMPLES}/store/app.ts`);
  const readNodes = (): { pid: number; http_address: string }[] => JSON.parse(readFileSync(join(directory, "cluster.json"), "utf8")).nodes;
  const findLeaderProcessId = (token: string) => waitUntilPassing(() => readNodes()[runVatline("locate", token).leader - 1]!.pid);
  const { provider, chargesToken, listPayments } = await openStore(readNodes().map((node) => `http://${node.http_address}`));
  const title = "Blue <b>Train</b>";
  const [ada, bob] = await Promise.all(["Ada", "Bob"].map((name) => signUpAndSearch(name, "TRA", `${title}, $15.00, 3 in stock Buy`)));

  // The queue's leader fails during a charge.
  provider.child.kill("SIGSTOP");
  await buyProduct(ada!, "tok_valid");
  await waitForTexts(ada!, "#orders li", [`${title}: charging`]);
  await waitForTexts(bob!, "output", ["2 in stock"]);
  process.kill(await findLeaderProcessId(chargesToken), "SIGKILL");
  provider.child.kill("SIGCONT");
  await buyProduct(bob!, "tok_declined");
  await waitForTexts(ada!, "#orders li", [`${title}: paid`]);
  await waitForTexts(bob!, "#orders li", [`${title}: declined`]);

  // The accounts' leader fails during a checkout.
  runVatline("cluster", "start");
  const leaderProcessId = await findLeaderProcessId("root");
  await Promise.all([bob!.waitForRequest(/v1\/call/).then(() => process.kill(leaderProcessId, "SIGKILL")), buyProduct(bob!, "tok_valid")]);
  await waitForTexts(bob!, "#orders li", [`${title}: declined`, `${title}: paid`]);
  for (const page of [ada!, bob!]) await waitForTexts(page, "output, #error", ["", "1 in stock"]);
  assert.deepEqual(listPayments(), Array(2).fill('paid {"card":"tok_valid","cents":1500}'));
});
