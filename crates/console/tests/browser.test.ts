// Drives the console in headless Chromium, against three real nodes under load. `CHROMIUM` overrides the browser's
// path, and `SCREENSHOT_DIRECTORY` asks for a screenshot after each test.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { get } from "node:https";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { chromium, type Browser, type Page } from "playwright-core";
import { BINARY, findFreePorts } from "../../../packages/vatline/test/local-cluster.js";

const BROWSER_ARGUMENTS = ["--disable-background-networking", "--disable-component-update", "--disable-quic"];
const PAYER_COUNT = 8;

const directory = mkdtempSync(join(tmpdir(), "vatline-console-"));
const requestUrls: string[] = [];
const responseBodies: Promise<string>[] = [];
const pageErrors: string[] = [];
let nodes: { id: number; pid: number; http_address: string }[];
let origin: string, credential: string, root: string, account: string;
let browser: Browser, page: Page;

function runCommand(...words: string[]): any {
  return runCommandIn(directory, words);
}

function runCommandIn(clusterDirectory: string, words: string[]): any {
  return JSON.parse(
    execFileSync(BINARY, [...words, "--cluster", clusterDirectory, "--json"], { encoding: "utf8", stdio: "pipe" }),
  );
}

async function callMethod(ref: string, method: string, ...args: unknown[]): Promise<any> {
  const response = await fetch(`${origin}/v1/call`, { method: "POST", body: JSON.stringify({ ref, method, args }) });
  const body = await response.json();
  assert.equal(body.outcome, "committed", JSON.stringify(body));
  return body.result;
}

function waitForText(text: string | RegExp, selector = "main", target = page) {
  return target.locator(selector).filter({ hasText: text }).first().waitFor();
}

function followLink(name: string | RegExp) {
  return page.getByRole("link", { name }).first().click();
}

async function submitSearch(label: string, text: string) {
  await page.getByLabel(label).fill(text);
  await page.keyboard.press("Enter");
}

async function submitCredential(text: string, target = page) {
  await target.getByLabel("Operator credential").fill(text);
  await target.getByRole("button", { name: "Sign in" }).click();
}

before(async () => {
  runCommand("cluster", "init", "--hosts=127.0.0.1", "--nodes-per-host=3", `--base-port=${await findFreePorts(6)}`);
  const configPath = join(directory, "nodes/2/node.toml");
  writeFileSync(configPath, readFileSync(configPath, "utf8").replace("[http]", "[http]\ntls = true"));
  runCommand("cluster", "start");
  nodes = JSON.parse(readFileSync(join(directory, "cluster.json"), "utf8")).nodes;
  origin = `http://${nodes[0].http_address}`;
  credential = readFileSync(join(directory, "operator.credential"), "utf8").trim();
  root = runCommand("deploy", "tests/application.ts").root;
  account = (await callMethod(root, "openAccount", "ada")).$ref;
  await callMethod(root, "fillScores", 120);
  await callMethod(root, "setNote", `the token is ${account}`);

  const executablePath = process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim();
  browser = await chromium.launch({ executablePath, args: BROWSER_ARGUMENTS });
  page = await browser.newPage();
  page.on("request", (request) => requestUrls.push(request.url()));
  page.on("response", (response) => responseBodies.push(response.text().catch(() => "")));
  page.on("pageerror", (error) => pageErrors.push(error.message));
  page.on("console", (message) => /Content Security|Trusted/.test(message.text()) && pageErrors.push(message.text()));
  page.on("dialog", (dialog) => dialog.accept());
});

afterEach(async ({ name }) => {
  const outputDirectory = process.env.SCREENSHOT_DIRECTORY;
  if (outputDirectory) await page.screenshot({ path: join(outputDirectory, `${name}.png`), fullPage: true });
});

after(async () => {
  await browser?.close();
  runCommand("cluster", "stop");
  rmSync(directory, { recursive: true });
});

test("every endpoint needs the credential", async () => {
  const paths = [
    "overview",
    "nodes/1",
    "timelines/1",
    "prepared",
    "dead-letters",
    "root",
    `objects/1/${"0".repeat(24)}`,
  ];
  for (const [method, path] of [...paths.map((path) => ["GET", path]), ["POST", "dead-letters/1/0/discard"]]) {
    for (const headers of [undefined, { authorization: `Bearer ${root}` }]) {
      assert.equal((await fetch(`${origin}/console/api/${path}`, { method, headers })).status, 401, path);
    }
  }
  const response = await page.goto(origin);
  assert.match(response!.headers()["content-security-policy"], /^default-src 'none'; script-src 'self';/);
  await submitCredential("mistyped ✓");
  await waitForText("not the cluster's operator credential", "form");
  await submitCredential(credential);
  await waitForText("Healthy.");
});

test("load appears in the charts and among the hot objects", async () => {
  let isLoading = true;
  const payers = Array.from({ length: PAYER_COUNT }, async () => {
    while (isLoading) await callMethod(root, "pay", { $ref: account });
  });
  try {
    await waitForText(/cross-timeline[1-9]/, ".chart .legend");
    await waitForText(/p99[\d.]+ m?s/, ".chart .legend");
    await followLink("Transactions");
    await waitForText(/Bank 1\/.*paymentCount/, "tr");
    await waitForText(/Locks held in.*\d ms/, "table");
  } finally {
    isLoading = false;
    await Promise.all(payers);
  }
});

test("methods are ranked, and a slow one shows its phases", async () => {
  await followLink("Methods");
  await followLink("Conflicts");
  await waitForText(/^Bank\.pay/, "tbody tr:first-child");
  await page.getByRole("button", { name: "Measure from now" }).click();
  await waitForText("No call has been answered in this period");
  await callMethod(root, "sumNumbers", 300_000);
  assert.throws(() => runCommand("call", account, "receiveStatement", "May", account), /onerror/);
  await followLink("Failures");
  await waitForText(/^Account\.receiveStatement.*s110[a-z]/, "tbody tr:first-child");
  await followLink("Bank.sumNumbers");
  await waitForText(/Phases of Bank\.sumNumbers.*executionIts own code(?!0 ms)\d/, ".card");
  assert.equal(await page.getByRole("link", { name: "Bank.pay" }).count(), 0);
});

test("fields are text, and collections have pages", async () => {
  await followLink("Objects");
  await waitForText("Bank (root)", "h1");
  for (const text of ["<img src=x onerror=", "1180591620717411303424n", "01 ab", "NaN", "the token is vt1_(hidden)"]) {
    await waitForText(text);
  }
  assert.equal(await page.locator("main img, main script, main a:not([href^='#/'])").count(), 0);
  await followLink("PersistentMap(120)");
  await waitForText(/^492401$/, "tr");
  await followLink("Next");
  await waitForText(/^502500$/, "tbody tr:first-child");
  await submitSearch("Key or index", "119");
  await waitForText(/^11914161$/, "tbody");
  assert.equal(await page.getByRole("link", { name: "Next" }).count(), 0);
  await submitSearch("Key or index", "1e2");
  await waitForText(/^10010000$/, "tbody tr:first-child");
  await callMethod(root, "fillGenres");
  await followLink("Objects");
  await followLink("PersistentMap(6)");
  await submitSearch("Key or index", '["pop",2]');
  await waitForText(/pop/, "tbody tr:only-child");
});

test("keys that look like numbers or contain tokens are found, and plain data is not a counter", async () => {
  await callMethod(root, "fillCodes", account);
  await followLink("Objects");
  await waitForText(/^plainDataObject\(2\)/, "tr");
  await followLink("PersistentMap(180)");
  for (const key of ["007", "142"]) {
    await submitSearch("Key or index", key);
    await waitForText(`"${key}"`, "tbody tr:first-child");
  }
  await followLink("Next");
  await waitForText('"vt1_(hidden) 38"', "tbody tr:first-child");
});

test("references lead from the root to an object and its turns", async () => {
  await followLink("Objects");
  await followLink("PersistentMap(1)");
  await followLink(/^Account /);
  await waitForText(/name"ada"/, "tr");
  await page.locator(".heading a").first().click();
  await waitForText(/Target.*paycommitted/);
  const getTopIndex = async () =>
    Number((await page.locator("td.numeric:first-child").first().innerText()).replaceAll(",", ""));
  const latestIndex = await getTopIndex();
  await followLink("Older");
  await page.getByRole("link", { name: "Latest" }).waitFor();
  assert.equal(await getTopIndex(), latestIndex - 25);
});

test("the record shows a transaction by its turn, its id and its object", async () => {
  await page.locator("td.numeric:first-child a").first().click();
  await waitForText(/pay committed.*Arguments.*Participants.*Account /);
  const id = await page.locator("dd", { hasText: "vts1_" }).innerText();
  await page.getByLabel("Call id").fill(id);
  await page.getByRole("button", { name: "Search" }).click();
  await page.waitForURL(/id=vts1_/);
  await waitForText(id, "dd");
  // The target of the call is the root, in another vat.
  const accountId = (await page.getByRole("link", { name: /^Account / }).first().innerText()).split(" ")[1];
  await submitSearch("Object", accountId.replace(/\/.*/, `/${"0".repeat(24)}`));
  await waitForText("The record has no such transaction.");
  await submitSearch("Object", accountId);
  await waitForText(id, "dd");
  await followLink(/^Account /);
  await followLink("History");
  await waitForText("created", "td");
  await followLink("Later");
  await page.locator("td", { hasText: "created" }).first().waitFor({ state: "detached" });
  await waitForText(/pay committed/);
});

test("dead letters are retried and discarded", async () => {
  await callMethod(root, "sendStatements", { $ref: account }, 52);
  await followLink("Overview");
  await waitForText("52 messages failed");
  await followLink("Show dead letters");
  await waitForText("50 dead letters on this page");
  await followLink("Next");
  await waitForText(/receiveStatement\("period 50", \d+\/[0-9a-f]{24}\).*id [0-9a-f]{32}/, "tbody tr:first-child");
  await submitSearch("Id, method", "Period 5");
  await waitForText("3 dead letters");
  await waitForText("<img src=x onerror=", "td");
  await callMethod(account, "open");
  await page.getByRole("button", { name: "Retry" }).first().click();
  await waitForText("2 dead letters");
  await page.getByRole("button", { name: "Discard" }).first().click();
  await waitForText("1 dead letter");
  const objectId = await page.locator("td a.reference").first().innerText();
  await followLink("Objects");
  await submitSearch("Timeline/object id", objectId);
  await waitForText(/^deliveryCount1$/, "tr");
  await followLink("Overview");
  await waitForText("50 messages failed");
  await followLink("Dead letters");
  await waitForText("50 dead letters");
  await page.goto(`${origin}/console/#/dead-letters?after=${"f".repeat(32)}`);
  await waitForText("No dead letter follows the previous page");
});

test("failed messages and calls that a limit aborts count for their methods", async () => {
  assert.throws(() => runCommand("call", account, "withdraw", "1e9"), /counter/i);
  await page.goto(`${origin}/console/#/methods`);
  await page.reload();
  await waitForText("Account.withdraw", "tr");
  const headers = { authorization: `Bearer ${credential}` };
  const { methods } = await (await fetch(`${origin}/console/api/methods`, { headers })).json();
  assert.equal(methods["Account.receiveStatement"].failure_count, 53);
});

test("the record ends with a full page, and finds an id with a space around it", async () => {
  const other = runCommand("call", root, "openAccount", "alan").result.$ref;
  for (let index = 0; index < 24; index++) runCommand("call", other, "deposit", "1", "--id", ` key ${index}`);
  const { timeline } = runCommand("locate", other);
  await page.goto(`${origin}/console/#/record?timeline=${timeline}`);
  await page.locator("section.card").nth(24).waitFor();
  assert.equal(await page.getByRole("link", { name: "Later" }).count(), 0);
  runCommand("call", other, "deposit", "1", "--id", "bare");
  for (const [text, expected] of [[" key 7", "key 7"], [" bare ", "bare"]]) {
    await submitSearch("Call id", text);
    await page.locator("section.card").nth(1).waitFor({ state: "detached" });
    await waitForText(expected, "dd");
  }
});

test("a mistyped id is no destroyed object", async () => {
  await page.goto(`${origin}/console/#/objects/1/${"0".repeat(24)}`);
  await waitForText("timeline=1 has no object=");
});

test("the console works over HTTPS", async () => {
  const url = `https://${nodes[1].http_address}/console/`;
  const [response] = await once(get(url, { ca: readFileSync(join(directory, "ca.pem")), agent: false }), "response");
  assert.equal(response.resume().statusCode, 200);
  // The browser has no option for another certificate authority.
  const securePage = await browser.newPage({ ignoreHTTPSErrors: true });
  await securePage.goto(url);
  await submitCredential(credential, securePage);
  await securePage.getByText("50 messages failed").waitFor();
  await securePage.close();
});

test("600 nodes and 12,000 timelines fit on one screen", async () => {
  const headers = { authorization: `Bearer ${credential}` };
  const json = await (await fetch(`${origin}/console/api/overview`, { headers })).json();
  json.nodes = Array.from({ length: 600 }, (_, index) => ({ ...json.nodes[0], id: index + 1, is_reachable: index % 20 > 0 }));
  json.under_replicated_timelines = Array.from({ length: 1700 }, (_, index) => 7 * index);
  Object.assign(json, { timeline_count: 12_000, unavailable_timelines: json.under_replicated_timelines.slice(0, 80) });
  json.hot_objects = [{ timeline: 98, object: "", fields: ["(messages)"], transaction_count: 5, transactions_per_second: 1 }];
  await page.route("**/api/overview", (route) => route.fulfill({ json }));
  for (const name of ["Nodes", "Overview"]) {
    await followLink(name);
    await waitForText(name === "Nodes" ? "600 nodes" : "80 timelines unavailable");
    assert.equal(await page.locator(".node-grid a").count(), 600);
    const { width, height } = page.viewportSize()!;
    assert.equal(await page.evaluate("document.documentElement.scrollWidth"), width);
    for (const grid of await page.locator(".node-grid, .timeline-grid").all()) {
      assert.ok((await grid.boundingBox())!.height <= height / 2);
    }
  }
  assert.equal(await page.locator("tr", { hasText: "(messages)" }).getByRole("link").getAttribute("href"), "#/timelines/98");
});

test("the dead letters of an unavailable vat are reported as missing", async (context) => {
  const largeDirectory = join(directory, "five-nodes");
  const run = (...words: string[]) => runCommandIn(largeDirectory, words);
  const basePort = await findFreePorts(10);
  run("cluster", "init", "--hosts=127.0.0.1", "--nodes-per-host=5", `--base-port=${basePort}`);
  context.after(() => run("cluster", "stop"));
  run("cluster", "start");
  run("deploy", "tests/application.ts");
  const receiver = run("call", "root", "openAccount", "grace").result.$ref;
  const timeline = String(run("locate", receiver).timeline);
  run("timeline", "move", "0", "--to", "1,2,3,4,5");
  run("timeline", "move", timeline, "--to", "3,4,5");
  run("call", "root", "sendStatements", receiver, "1");

  const otherPage = await browser.newPage();
  await otherPage.goto(`http://127.0.0.1:${basePort + 1}/console/#/dead-letters`);
  await submitCredential(readFileSync(join(largeDirectory, "operator.credential"), "utf8"), otherPage);
  await waitForText(/^1 dead letter$/, "h2", otherPage);
  for (const node of ["4", "5"]) run("cluster", "stop", "--node", node);
  await waitForText(/have none for this page.*no leader of timeline \d+ answers.*No answer from nodes 4, 5\./, "main", otherPage);
  await otherPage.close();
});

test("the error of a retry is on the screen", async () => {
  await page.unrouteAll();
  await followLink("Dead letters");
  await page.route("**/retry", (route) => route.abort());
  await page.getByRole("button", { name: "Retry" }).last().click();
  const { y } = (await page.getByRole("alert").boundingBox())!;
  assert.ok(y >= 0 && y < page.viewportSize()!.height, `y=${y}`);
});

test("a closed cluster and lost timelines are named", async (context) => {
  const [backupPath, restoredDirectory] = [join(directory, "backup"), join(directory, "restored")];
  const run = (...words: string[]) => runCommandIn(restoredDirectory, words);
  const basePort = await findFreePorts(6);
  runCommand("backup", backupPath);
  run("restore", backupPath, "--nodes=3", `--base-port=${basePort}`, "--cluster-key", join(directory, "cluster.key"));
  context.after(() => run("cluster", "stop"));
  run("cluster", "start");
  const otherPage = await browser.newPage();
  await otherPage.goto(`http://127.0.0.1:${basePort + 1}/console/`);
  await submitCredential(readFileSync(join(restoredDirectory, "operator.credential"), "utf8"), otherPage);
  await waitForText("The cluster is closed", ".banner.critical", otherPage);
  await otherPage.getByRole("link", { name: "Show dead letters" }).click();
  await otherPage.getByRole("button", { name: "Retry" }).first().click();
  await waitForText("It is held until the cluster is opened", ".banner", otherPage);

  for (const node of ["2", "3"]) run("cluster", "stop", "--node", node);
  for (const node of ["2", "3"]) rmSync(join(restoredDirectory, "nodes", node, "data"), { recursive: true });
  assert.throws(() => run("cluster", "start"), /lost timelines/);
  await otherPage.getByRole("link", { name: "Overview" }).click();
  await waitForText(/Lost timelines: 0/, ".banner.critical", otherPage);
  await otherPage.close();
});

test("lost nodes and timelines are reported", async () => {
  await page.unrouteAll();
  await followLink("Overview");
  process.kill(nodes[2].pid, "SIGKILL");
  await waitForText(/Node 3 is unreachable\. Under-replicated and still committing: \d+ timelines/);
  await followLink("Nodes");
  await waitForText(/^3unreachable/, "tbody tr:first-child");
  await page.locator("tbody").getByRole("link", { name: "2" }).click();
  await waitForText("log_syncs_total");
  process.kill(nodes[1].pid, "SIGKILL");
  await followLink("Overview");
  await waitForText(/\d+ timelines unavailable: 0, 1/);
  await page.locator(".banner.warning").getByRole("link", { name: "3", exact: true }).click();
  await waitForText(/timelines unavailable without it0, 1, 2/, ".card");
  await page.goBack();
  await page.locator(".banner.critical").getByRole("link", { name: "1", exact: true }).click();
  // The other nodes could have retired this credential, so a node without any majority shows no turns.
  await waitForText("has reached no timeline's majority", "p.empty");
  for (const row of [/^1follower/, /^2no answer/, /^3no answer/]) await waitForText(row, "tr");
  assert.doesNotMatch(await page.locator("main").innerText(), /sendStatement/);
  await followLink("Methods");
  await waitForText(/^No answer from nodes 2, 3\. /, "p.note");
});

test("no secret and no other origin was involved", async () => {
  assert.deepEqual(pageErrors, []);
  assert.deepEqual(
    requestUrls.filter((url) => !url.startsWith(origin) || url.includes(credential)),
    [],
  );
  const bodies = await Promise.all(responseBodies);
  assert.ok(bodies.some((body) => body.includes("vt1_(hidden)")));
  assert.deepEqual(
    bodies.filter((body) => /vt1_[\w-]/.test(body) || body.includes(credential)),
    [],
  );
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.reload();
  await page.getByLabel("Operator credential").waitFor();
});
