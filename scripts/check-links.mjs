#!/usr/bin/env node
// Fails if a relative link or an anchor in a Markdown file does not resolve, or if a file outside
// the journal names a page of docs/ or journal/ that does not exist.
import { execFileSync } from "node:child_process";
import { existsSync, readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { fileURLToPath } from "node:url";
import GithubSlugger from "github-slugger";
import MarkdownIt from "markdown-it";

const PAGE_MENTION = /\b(?:docs|journal)\/[a-z0-9/-]+\.md(?:#[\w-]+)?/g;
const markdown = new MarkdownIt();

/** @param {string} path */
function parsePage(path) {
  const slugger = new GithubSlugger();
  const blocks = markdown.parse(readFileSync(path, "utf8"), {});
  const anchors = blocks
    .filter((_, index) => blocks[index - 1]?.type === "heading_open")
    .map((heading) => slugger.slug(heading.children.map((token) => token.content).join("")));
  const links = blocks
    .flatMap((block) => block.children ?? [])
    .map((token) => token.attrGet("href") ?? token.attrGet("src"))
    .filter((link) => link !== null && !URL.canParse(link))
    .map((link) => decodeURI(link.startsWith("#") ? path + link : join(dirname(path), link)));
  return { anchors, links };
}

process.chdir(fileURLToPath(new URL("..", import.meta.url)));
const textPaths = execFileSync("git", ["grep", "--untracked", "-Ilz", ""], { encoding: "utf8" }).split("\0").filter(Boolean);
const pages = new Map(textPaths.filter((path) => path.endsWith(".md")).map((path) => [path, parsePage(path)]));

for (const path of textPaths) {
  const mentions = path.startsWith("journal/") ? [] : (readFileSync(path, "utf8").match(PAGE_MENTION) ?? []);
  for (const link of new Set([...(pages.get(path)?.links ?? []), ...mentions])) {
    const [targetPath, anchor] = link.split("#");
    if (existsSync(targetPath) && (!anchor || pages.get(targetPath)?.anchors.includes(anchor))) continue;
    console.error(`${path}: ${link} does not exist`);
    process.exitCode = 1;
  }
}
