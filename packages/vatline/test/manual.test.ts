// Checks every fenced block of README.md and docs/. `crates/cli/src/manual_tests.rs` parses the commands of the `sh`
// blocks, and the `rust` blocks are doc tests of `crates/client`.

import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { copyFileSync, mkdirSync, mkdtempSync, readFileSync, readdirSync, rmSync, symlinkSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { basename, dirname, join, resolve } from "node:path";
import { after, test } from "node:test";

import MarkdownIt from "markdown-it";

import { BINARY, findFreePorts } from "./local-cluster.js";
import { CONTEXTS, SHOP_SOURCE } from "./manual-contexts.js";

const ROOT = resolve("../..");
const TEMPLATE_PATH = join(ROOT, "crates/cli/templates/app.ts");
const CHECKED_LANGUAGES = ["json", "rust", "sh", "toml", "ts"];

const EXEMPT_BLOCKS: [page: string, excerpt: string, reason: string][] = [
  ["api.md", "invalid_value: ", "output"],
  ["api.md", "unawaited_call: ", "output"],
  ["api.md", "at checkAmount", "output"],
  ["http-api.md", "data: {", "output"],
  ["record.md", "transfer  committed", "output"],
  ["record.md", "$ vatline status", "output"],
  ["operations.md", "scrape_configs:", "the configuration of Prometheus"],
  ["tutorial.md", "class Account", "development.rs compares it with examples/tutorial, which is type-checked and run"],
  ["tutorial.md", "class Film", "as above"],
  ["tutorial.md", "class Market", "as above"],
  ["tutorial.md", "a rental is paid", "as above"],
  ["tutorial.md", "loadClientConfig", "as above"],
];

type Block = { page: string; language: string; text: string };

const pagePaths = ["README.md", ...readdirSync(join(ROOT, "docs")).filter((name) => name.endsWith(".md")).map((name) => `docs/${name}`)];
const allBlocks = pagePaths.flatMap((path): Block[] =>
  (new MarkdownIt().parse(readFileSync(join(ROOT, path), "utf8"), {}).filter((token) => token.type === "fence")).map(
    (token) => ({ page: basename(path), language: token.info.split(" ")[0]!, text: token.content }),
  ),
);

function findBlock(page: string, excerpt: string): Block {
  const matches = allBlocks.filter((block) => block.page === page && block.text.includes(excerpt));
  assert.equal(matches.length, 1, `page=${page} must have one block with excerpt=${excerpt}`);
  return matches[0]!;
}

const exemptBlocks = EXEMPT_BLOCKS.map(([page, excerpt]) => findBlock(page, excerpt));
const blocks = allBlocks.filter((block) => !exemptBlocks.includes(block));
const listBlocks = (language: string) => blocks.filter((block) => block.language === language);
const hostsBlock = findBlock("operations.md", "# HOST[:PORT]");

const workDirectory = mkdtempSync(join(tmpdir(), "vatline-manual-"));
after(() => rmSync(workDirectory, { recursive: true }));

function createDirectory(name: string): string {
  const directory = join(workDirectory, name);
  mkdirSync(directory, { recursive: true });
  return directory;
}

/** Returns the standard output of a command that must succeed. */
function runCommand(directory: string, command: string, ...args: string[]): string {
  const env = { ...process.env, VATLINE_CLUSTER: undefined, PATH: `${dirname(BINARY)}:${process.env.PATH}`, no_proxy: "*" };
  const { status, stdout, stderr } = spawnSync(command, args, { cwd: directory, env, encoding: "utf8" });
  assert.equal(status, 0, `${command} ${args.join(" ")}\n${stdout}${stderr}`);
  return stdout;
}

/** Runs `script` on free ports, and stops the cluster that it has started. */
async function runClusterScript(directory: string, script: string): Promise<string> {
  const basePort = await findFreePorts(6);
  script = script.replace("cluster start", `cluster start --base-port ${basePort}`).replaceAll(":7401", `:${basePort + 1}`);
  try {
    return runCommand(directory, "sh", "-ec", script);
  } finally {
    spawnSync(BINARY, ["cluster", "stop", "--cluster", join(directory, ".vatline/cluster")]);
  }
}

test("each block has a check or an exemption", () => {
  assert.deepEqual(blocks.filter((block) => !CHECKED_LANGUAGES.includes(block.language)), [hostsBlock]);
  const crateRoot = readFileSync(join(ROOT, "crates/client/src/lib.rs"), "utf8");
  for (const { page } of listBlocks("rust")) assert.ok(crateRoot.includes(`docs/${page}")]`), `page=${page} has no doc tests`);
  for (const { text } of listBlocks("json")) JSON.parse(text);
});

test("the TypeScript blocks pass tsc, the applications compile, and the tests pass", () => {
  const directory = createDirectory("typescript");
  symlinkSync(join(ROOT, "node_modules"), join(directory, "node_modules"));
  writeFileSync(join(directory, "package.json"), '{ "type": "module" }');
  const compilerOptions = { lib: ["es2023", "dom"], moduleDetection: "force" };
  writeFileSync(join(directory, "tsconfig.json"), JSON.stringify({ extends: join(ROOT, "tsconfig.json"), compilerOptions, include: ["."], exclude: [] }));
  const contexts = new Map(CONTEXTS.map(([page, excerpt, context]) => [findBlock(page, excerpt), context]));
  const projects: string[] = [];
  for (const block of listBlocks("ts")) {
    const source = contexts.get(block)?.(block.text) ?? block.text;
    const pageDirectory = createDirectory(`typescript/${block.page}`);
    const name = `block-${listBlocks("ts").filter(({ page }) => page === block.page).indexOf(block) + 1}`;
    copyFileSync(TEMPLATE_PATH, join(pageDirectory, "app.ts"));
    writeFileSync(join(pageDirectory, "shop.ts"), SHOP_SOURCE);
    writeFileSync(join(pageDirectory, `${name}.ts`), source);

    const isTest = source.includes('"vatline/test"');
    if (!isTest && !source.includes("export default class")) continue;
    const project = createDirectory(`typescript/${block.page}/${name}-project`);
    const deployTest = 'import { test } from "vatline/test"; test("deploys", async () => {});';
    writeFileSync(join(project, "app.ts"), isTest ? readFileSync(TEMPLATE_PATH) : source);
    writeFileSync(join(project, "app.test.ts"), isTest ? source : deployTest);
    projects.push(project);
  }
  runCommand(directory, join(ROOT, "node_modules/.bin/tsc"));
  for (const project of projects) runCommand(directory, BINARY, "test", project);
});

test("the hosts file and the TOML blocks configure a node", () => {
  const directory = createDirectory("configuration");
  writeFileSync(join(directory, "hosts.txt"), hostsBlock.text);
  runCommand(directory, "sh", "-ec", findBlock("operations.md", "vatline cluster init").text);
  const path = join(directory, "production/nodes/1/node.toml");
  const config = readFileSync(path, "utf8");
  for (const { text } of listBlocks("toml")) {
    // A block without `cluster_id` adds keys to one table.
    const header = text.slice(0, text.indexOf("\n") + 1);
    const extendedConfig = config.includes(header) ? config.replace(header, text) : `${config}\n${text}`;
    writeFileSync(path, text.includes("cluster_id") ? text.replace("9a3b...", "9a3b".repeat(16)) : extendedConfig);
    runCommand(directory, BINARY, "node", "--config", path, "--check");
  }
});

test("the README's commands run its application", async () => {
  const directory = createDirectory("readme");
  writeFileSync(join(directory, "app.ts"), findBlock("README.md", "class Bank").text);
  const script = findBlock("README.md", "vatline deploy").text.replace(/^cargo install .*\n/, "");
  assert.match(await runClusterScript(directory, script), /balance.*130/);
});

test("the commands of cli.md and the curl commands run on the application of `vatline init`", async () => {
  const directory = createDirectory("cli");
  runCommand(directory, BINARY, "init");
  const requests = listBlocks("sh").filter(({ text }) => /^curl /m.test(text)).map(({ text }) =>
    (text.replace("curl", "curl --silent --show-error --fail-with-body").replace("CLUSTER/", ".vatline/cluster/"))
      .replace("vt1_...", () => `'"$(cat .vatline/cluster/root.token)"'`)
      .replace('"17": 42', '"1": 1'),
  );
  const script = findBlock("cli.md", "vatline deploy").text.replace("vatline cluster stop", () => requests.join(""));
  const output = await runClusterScript(directory, script);
  const response = findBlock("http-api.md", '"outcome": "committed"').text;
  const actualResponse = /\{"[^\n]*?"vt1_[\w-]+"\}[^\n]*?\}/.exec(output.slice(output.indexOf('{"')))![0];
  assert.deepEqual(JSON.parse(actualResponse.replace(/vt1_[\w-]+/, "vt1_...")), JSON.parse(response));
  assert.match(output, /balance.*500.*"turns":\[\{/s);
});

test("openapi.json lists the statuses of the size limits for each operation", () => {
  type Operations = Record<string, { responses: Record<string, object> }>;
  const document = readFileSync(join(ROOT, "crates/server/src/http/openapi.json"), "utf8");
  for (const [path, operations] of Object.entries<Operations>(JSON.parse(document).paths)) {
    for (const [method, { responses }] of Object.entries(operations)) {
      assert.ok(responses[431] && (method === "get" || responses[413]), `${method} ${path}`);
    }
  }
});
