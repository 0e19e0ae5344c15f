// Usage: TZ=UTC node generate.js SEED CASE_COUNT
//
// Prints a random application, its cases, and the result that each has in Node.js, as JSON.

import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";

import { FUNCTION_RULES, RULES } from "./grammar.js";

const MAX_DEPTH = 11;
const [seed, caseCount] = process.argv.slice(2).map(Number);

const randomWords = (function* () {
  for (let index = 0; ; index++) {
    const bytes = createHash("shake128", { outputLength: 4096 }).update(`${seed}/${index}`).digest();
    for (let offset = 0; offset < bytes.length; offset += 2) yield bytes.readUInt16LE(offset);
  }
})();

function expandRule(name, scope) {
  scope = { ...scope, depth: scope.depth + 1 };
  if (name in FUNCTION_RULES) return expandRule("block", { ...scope, ...FUNCTION_RULES[name], jump: ["throw a;", "return b;"] });
  const label = `loop${scope.depth}`;
  if (name === "loop") scope.jump = [...scope.jump, "break;", "continue;", `break ${label};`, `continue ${label};`];
  const alternatives = RULES[name] ?? scope[name];
  const chooseIndex = (count) => (scope.depth > MAX_DEPTH ? 0 : randomWords.next().value % count);
  const template = alternatives[chooseIndex(alternatives.length)].replace("LABEL", label);
  return template.replace(/<(\w+)(\*?)>/g, (_, rule, isList) =>
    Array.from({ length: isList ? chooseIndex(4) : 1 }, () => expandRule(rule, scope)).join(", "));
}

const cases = Array.from({ length: caseCount }, () => expandRule("case", { depth: 0 }));
const methods = cases.map(
  (body, index) => `async run${index}() {
    const { lines, log, attempt, observeConversion, observeIteration, tasks } = createProbe(), closures = [];
    let a = 0, b = 1, i = 2;
    try { ${body} } catch (error) { log(["thrown", error]); } finally {
      ${/async|tasks/.test(body) ? "await tasks.drainJobs();" : ""}
      closures.forEach(attempt);
      return lines.join(" ");
    }
  }`,
);
const prelude = readFileSync(new URL("prelude.js", import.meta.url), "utf8");
const source = `${prelude}\nexport default class Root extends Persistent {\n${methods.join("\n")}\n}`;
const { default: Root } = await import(`data:text/javascript,${encodeURIComponent(`class Persistent {}\n${source}`)}`);
const results = [];
for (const [index, body] of cases.entries()) results.push([body, await new Root()[`run${index}`]()]);
console.log(JSON.stringify([source, results]));
