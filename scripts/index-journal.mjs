#!/usr/bin/env node
// Writes the indexes of journal/decisions and journal/bugs from the entries' titles.
// With --check it writes nothing, and fails if an index is out of date.
import { readFileSync, readdirSync, writeFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";

const INDEX_TITLES = { decisions: "Design decisions", bugs: "Bugs" };
const ENTRY_PATH = /^(decisions|bugs)\/([a-z-]+)\/[^/]+\.md$/;
const INDEX_PATH = /^((decisions|bugs)\/)?README\.md$/;

/** @param {string} path */
function readEntry(path) {
  const [, kind, subsystem] = ENTRY_PATH.exec(path) ?? [];
  const title = /^# (.+)/.exec(readFileSync(path, "utf8"))?.[1];
  if (!kind || !title) {
    console.error(`journal/${path} must be in decisions/SUBSYSTEM or bugs/SUBSYSTEM, and start with a level-1 heading`);
    process.exitCode = 1;
    return [];
  }
  return [{ kind, subsystem, listItem: `- [${title}](${path.slice(kind.length + 1)})\n` }];
}

const { values: options } = parseArgs({ options: { check: { type: "boolean" } } });
process.chdir(fileURLToPath(new URL("../journal", import.meta.url)));
const entries = readdirSync(".", { recursive: true, encoding: "utf8" })
  .filter((path) => path.endsWith(".md") && !INDEX_PATH.test(path))
  .toSorted()
  .flatMap(readEntry);

for (const [kind, title] of Object.entries(INDEX_TITLES)) {
  let index = `# ${title}\n\n\`scripts/index-journal.mjs\` generates this index.\n`;
  let previousSubsystem;
  for (const { subsystem, listItem } of entries.filter((entry) => entry.kind === kind)) {
    if (subsystem !== previousSubsystem) index += `\n## ${subsystem}\n\n`;
    index += listItem;
    previousSubsystem = subsystem;
  }
  const indexPath = `${kind}/README.md`;
  if (!options.check) {
    writeFileSync(indexPath, index);
  } else if (readFileSync(indexPath, "utf8") !== index) {
    console.error(`journal/${indexPath} is out of date; run scripts/index-journal.mjs`);
    process.exitCode = 1;
  }
}
