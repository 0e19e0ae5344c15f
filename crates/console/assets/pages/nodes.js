/** @import { NodeSummary, PageContext, RenderPage } from "../types.js" */
import { fetchDocument } from "../api.js";
import { h } from "../dom.js";
import { formatBytes, formatCount, formatDuration, formatNumber, formatPercentage } from "../format.js";
import { describeNodeState, renderNodeGrid } from "../health.js";
import {
  linkIds,
  linkNode,
  linkTimeline,
  renderBadge,
  renderBanner,
  renderCard,
  renderHeading,
  renderPageLink,
  renderSearch,
  renderTable,
  renderTile,
} from "../widgets.js";

const PAGE_SIZE = 50;
const REPORT_SECTIONS = ["transactions", "replication", "server", "directory", "frames"];

/** @type {[field: keyof NodeSummary, title: string, format: (value: number | null) => string][]} */
const MEASUREMENTS = [
  ["commits_per_second", "Commits/s", formatNumber],
  ["p99_ms", "Latency, p99", formatDuration],
  ["cpu_core_count", "CPU", formatPercentage],
  ["memory_bytes", "Memory", formatBytes],
  ["leader_count", "Leaders", formatNumber],
  ["replica_count", "Replicas", formatNumber],
];

/** @param {NodeSummary} node @param {keyof NodeSummary} field */
function getMeasurement(node, field) {
  const value = node[field];
  return typeof value === "number" ? value : null;
}

/** @type {RenderPage} */
export function renderNodes(context) {
  return context.path.length === 0 ? renderNodeList(context) : renderNode(context);
}

/** @param {PageContext} context */
function renderNodeList({ overview, query }) {
  const filter = query.get("filter") ?? "";
  const sortField = MEASUREMENTS.find(([field]) => field === query.get("sort"))?.[0];
  /** @param {Record<string, string>} changes */
  const getLocation = (changes) => `#/nodes?${new URLSearchParams({ filter, sort: sortField ?? "", ...changes })}`;
  /** @param {NodeSummary} node */
  const getRank = (node) =>
    sortField ? (getMeasurement(node, sortField) ?? -1) : Number(describeNodeState(node)[0] !== "good");
  /** @param {NodeSummary} node */
  const isMatch = (node) =>
    /^\d+$/.test(filter)
      ? node.id === Number(filter)
      : [node.address, node.failure_domain, describeNodeState(node)[1]].some((text) => text.includes(filter));
  const nodes = overview.nodes.filter(isMatch).sort((first, second) => getRank(second) - getRank(first));
  const start = Math.max(0, Number(query.get("start")) || 0);
  const end = Math.min(nodes.length, start + PAGE_SIZE);

  /** @param {string} title @param {string | undefined} field */
  const renderSortLink = (title, field) =>
    h("a", { href: getLocation({ sort: field ?? "" }) }, title, field === sortField && " ↓");
  /** @type {import("../widgets.js").Column<NodeSummary>[]} */
  const columns = [
    { title: "Node", render: (node) => linkNode(node.id) },
    { title: renderSortLink("State", undefined), render: (node) => renderBadge(...describeNodeState(node)) },
    { title: "Address", render: (node) => h("code", {}, node.address) },
    { title: "Failure domain", render: (node) => node.failure_domain || "–" },
    { title: "Version", render: (node) => node.version ?? "–" },
    ...MEASUREMENTS.map(([field, title, format]) => ({
      title: renderSortLink(title, field),
      render: (/** @type {NodeSummary} */ node) => format(getMeasurement(node, field)),
      isNumeric: true,
    })),
  ];
  const pager = nodes.length > PAGE_SIZE && [
    `${start + 1}–${end}`,
    renderPageLink("Previous", start > 0 && getLocation({ start: String(Math.max(0, start - PAGE_SIZE)) })),
    renderPageLink("Next", end < nodes.length && getLocation({ start: String(end) })),
  ];
  const search = renderSearch("Filter", { placeholder: "Id, address, domain or state", value: filter }, (filter) =>
    getLocation({ filter }),
  );
  return [
    renderHeading(
      "Nodes",
      "Nodes that need attention come first. Select a column to find the busiest or the slowest.",
      search,
    ),
    renderNodeGrid(overview),
    renderCard(
      formatCount(nodes.length, "node"),
      pager,
      renderTable(columns, nodes.slice(start, end), "No node matches."),
    ),
  ];
}

/** @param {PageContext} context */
async function renderNode({ overview, path }) {
  const node = overview.nodes.find(({ id }) => String(id) === path[0]);
  if (!node) throw new Error(`Node ${path[0]} is not a member of the cluster.`);
  const heading = renderHeading(
    [`Node ${node.id} `, renderBadge(...describeNodeState(node))],
    [h("code", {}, node.address), node.failure_domain && ` in ${node.failure_domain}`],
  );
  if (!node.is_reachable) {
    const advice = "Restart its process, or retire it with ";
    const replicas = `It does not answer node ${overview.serving_node}, and has ${formatCount(node.replica_count, "replica")}. `;
    const unavailable = new Set(overview.unavailable_timelines);
    const cards = [true, false].map((isUnavailable) => {
      const timelines = node.affected_timelines.filter((timeline) => unavailable.has(timeline) === isUnavailable);
      const title = `${formatCount(timelines.length, "timeline")} ${isUnavailable ? "unavailable" : "still committing"}`;
      return renderCard(`${title} without it`, null, h("p.note", {}, linkIds(timelines, linkTimeline, Infinity)));
    });
    const banner = renderBanner("warning", replicas, advice, h("code", {}, `vatline node drain ${node.id}`), ".");
    return [heading, banner, cards];
  }
  const report = await fetchDocument(`nodes/${node.id}`);
  const sections = REPORT_SECTIONS.map((section) => {
    const metrics = Object.entries(report[section]).filter(([, value]) => typeof value === "number");
    const rows = metrics.map(([name, value]) => [
      h("dt", {}, name),
      h("dd", {}, (name.includes("bytes") ? formatBytes : formatNumber)(value)),
    ]);
    return renderCard(section[0].toUpperCase() + section.slice(1), null, h("dl", {}, rows));
  });
  const tiles = MEASUREMENTS.map(([field, title, format]) =>
    renderTile(title, format(getMeasurement(node, field)), ""),
  );
  return [heading, h("div.tiles", {}, tiles), h("div.columns.narrow", {}, sections)];
}
