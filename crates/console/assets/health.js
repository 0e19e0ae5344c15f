// The health of all nodes and timelines, each as a grid that fits on one screen at any size.

/** @import { NodeSummary, Overview } from "./types.js" */
/** @import { Severity } from "./widgets.js" */
import { h } from "./dom.js";
import { formatCompactNumber, formatCount, formatNumber } from "./format.js";
import { linkIds, linkNode, linkTimeline, renderBanner, renderCard, renderLegend } from "./widgets.js";

/** A prepare normally lasts milliseconds, and recovery resolves an orphaned one in about a second. */
export const SLOW_PREPARE_AGE_MS = 5000;
const MAX_LABELED_NODE_COUNT = 30;
/** Beyond this, one cell stands for several timelines and shows the worst of them. */
const MAX_TIMELINE_CELL_COUNT = 16_000;
const MIN_COLUMN_COUNT = 32;
const GRID_ASPECT_RATIO = 3.2;
/** @type {[Severity, string][]} */
const TIMELINE_STATES = [
  ["good", "healthy"],
  ["warning", "under-replicated"],
  ["critical", "unavailable"],
];

/** @param {NodeSummary} node @returns {[Severity, string]} */
export function describeNodeState({ state, is_reachable, degradation, withheld_timeline_count }) {
  if (state === "joining") return ["info", "joining"];
  if (!is_reachable) return ["critical", state === "dead" ? "dead" : "unreachable"];
  if (withheld_timeline_count > 0) return ["warning", "withholding votes"];
  if (degradation) return ["warning", degradation.replace("_", " ")];
  return state === "draining" ? ["info", "draining"] : ["good", "up"];
}

/** @param {Severity} severity @param {string} title @param {import("./dom.js").Content[]} explanation */
function renderProblem(severity, title, ...explanation) {
  return renderBanner(severity, h("b", {}, `${title} `), explanation);
}

/** @param {string} command */
function renderCommand(command) {
  return h("code", {}, command);
}

/** Returns a banner for each problem, the worst first. @param {Overview} overview */
export function renderProblems(overview) {
  const { unavailable_timelines: unavailable, under_replicated_timelines: underReplicated } = overview;
  const lostNodes = overview.nodes.filter((node) => describeNodeState(node)[0] === "critical").map((node) => node.id);
  const degradedNodes = overview.nodes.filter((node) => node.degradation).map((node) => node.id);
  const { count, is_partial } = overview.dead_letters;
  const degradedCount = underReplicated.length - unavailable.length;
  const withholdingNodes = overview.nodes.filter((node) => node.withheld_timeline_count > 0).map((node) => node.id);
  const refusalRate = overview.history.at(-1)?.rates.refusals ?? 0;
  return [
    overview.lost_timelines.length > 0 &&
      renderProblem(
        "critical",
        "Lost timelines:",
        linkIds(overview.lost_timelines, linkTimeline, 8),
        ". The data of most of their replicas is missing or not trusted. ",
        renderCommand("vatline status"),
        " names the remedies.",
      ),
    overview.is_closed &&
      renderProblem(
        "critical",
        "The cluster is closed after a restore.",
        "It refuses tokens, and holds messages and timers, until ",
        renderCommand("vatline cluster open"),
        ".",
      ),
    unavailable.length > 0 &&
      renderBanner(
        "critical",
        h("b", {}, `${formatCount(unavailable.length, "timeline")} unavailable: `),
        linkIds(unavailable, linkTimeline, 8),
        ". Without a majority of its replicas, a timeline refuses work.",
      ),
    overview.oldest_prepare_age_ms >= SLOW_PREPARE_AGE_MS &&
      renderBanner(
        "warning",
        h("b", {}, `A transaction has held its locks for ${Math.floor(overview.oldest_prepare_age_ms / 1000)} s. `),
        h("a", { href: "#/transactions" }, "Show prepared transactions"),
      ),
    lostNodes.length > 0 &&
      renderBanner(
        "warning",
        h(
          "b",
          {},
          lostNodes.length === 1 ? "Node " : "Nodes ",
          linkIds(lostNodes, linkNode, 8),
          lostNodes.length === 1 ? " is" : " are",
          " unreachable.",
        ),
        degradedCount > 0 && ` Under-replicated and still committing: ${formatCount(degradedCount, "timeline")}.`,
      ),
    degradedNodes.length > 0 &&
      renderBanner(
        "warning",
        h("b", {}, `${formatCount(degradedNodes.length, "node")} degraded: `),
        linkIds(degradedNodes, linkNode, 8),
        ". Other replicas lead the timelines of a degraded node until it recovers.",
      ),
    withholdingNodes.length > 0 &&
      renderProblem(
        "warning",
        "Nodes that withhold votes:",
        linkIds(withholdingNodes, linkNode, 8),
        ". ",
        renderCommand("vatline status"),
        " names the cause.",
      ),
    overview.cut_links.length > 0 &&
      renderProblem(
        "warning",
        `${formatCount(overview.cut_links.length, "link")} cut:`,
        overview.cut_links.slice(0, 8).map(([first, second], index) => [index > 0 && ", ", linkNode(first), " to ", linkNode(second)]),
        ". These nodes run, but do not reach each other.",
      ),
    refusalRate > 0 && renderProblem("warning", "Overloaded.", `Refusals per second: ${formatNumber(Math.ceil(refusalRate))}.`),
    overview.is_archive_failing && renderProblem("warning", "Uploads to the archive fail.", "The nodes' logs name the cause."),
    !["stable", "checking"].includes(overview.migration_state) &&
      renderProblem(
        "info",
        `A backfill is ${overview.migration_state === "backfilling" ? "unfinished" : "paused"}.`,
        "An object whose upgrade fails refuses its calls. ",
        renderCommand("vatline migration status"),
        " lists such objects.",
      ),
    count > 0 &&
      renderBanner(
        "warning",
        h("b", {}, `${is_partial ? "At least " : ""}${formatCount(count, "message")} failed. `),
        h("a", { href: "#/dead-letters" }, "Show dead letters"),
      ),
  ].filter(Boolean);
}

/** @param {Overview} overview */
export function renderNodeGrid({ nodes }) {
  const isLabeled = nodes.length <= MAX_LABELED_NODE_COUNT;
  /** @type {Map<string, [Severity, number]>} */
  const counts = new Map([["up", ["good", 0]]]);
  const cells = nodes.map((node) => {
    const [severity, state] = describeNodeState(node);
    counts.set(state, [severity, (counts.get(state)?.[1] ?? 0) + 1]);
    const title = `Node ${node.id} at ${node.address}: ${state}`;
    const detail =
      severity === "good" ? `${formatCompactNumber(Math.round(node.commits_per_second ?? 0))} commits/s` : state;
    const text = isLabeled ? [node.id, h("small", {}, detail)] : severity === "critical" && "×";
    return h(`a.${severity}`, { href: `#/nodes/${node.id}`, title, "aria-label": title }, text);
  });
  const legend = renderLegend(
    [...counts].map(([state, [severity, count]]) => [severity, [state, h("b", {}, formatNumber(count))]]),
  );
  return renderCard("Nodes", legend, h(isLabeled ? "div.node-grid.labeled" : "div.node-grid", {}, cells));
}

/** @param {Overview} overview */
export function renderTimelineGrid({ timeline_count, under_replicated_timelines, unavailable_timelines }) {
  // Each element is an index of TIMELINE_STATES.
  const states = new Uint8Array(timeline_count);
  for (const timeline of under_replicated_timelines) states[timeline] = 1;
  for (const timeline of unavailable_timelines) states[timeline] = 2;
  const groupSize = Math.max(1, Math.ceil(timeline_count / MAX_TIMELINE_CELL_COUNT));
  const cellCount = Math.ceil(timeline_count / groupSize);
  const columnCount = Math.max(MIN_COLUMN_COUNT, Math.ceil(Math.sqrt(cellCount * GRID_ASPECT_RATIO)));
  /** @param {number} cell */
  const findWorstTimeline = (cell) => {
    const group = states.subarray(cell * groupSize, (cell + 1) * groupSize);
    return cell * groupSize + group.indexOf(Math.max(...group));
  };

  const commands = TIMELINE_STATES.map(() => "");
  for (let cell = 0; cell < cellCount; cell++) {
    commands[states[findWorstTimeline(cell)]] +=
      `M${cell % columnCount} ${Math.floor(cell / columnCount)}h.84v.84h-.84z`;
  }
  /** @param {MouseEvent & { currentTarget: HTMLElement }} event */
  const handlePointer = ({ type, clientX, clientY, currentTarget }) => {
    const { left, top, width } = currentTarget.getBoundingClientRect();
    const [column, row] = [clientX - left, clientY - top].map((offset) => Math.floor((offset / width) * columnCount));
    const cell = row * columnCount + column;
    const timeline = cell >= 0 && cell < cellCount ? findWorstTimeline(cell) : undefined;
    currentTarget.title = timeline === undefined ? "" : `Timeline ${timeline}: ${TIMELINE_STATES[states[timeline]][1]}`;
    if (type === "click" && timeline !== undefined) location.hash = `#/timelines/${timeline}`;
  };

  const legend = renderLegend(
    TIMELINE_STATES.map(([severity, label], index) => [
      severity,
      [label, h("b", {}, formatNumber(states.filter((state) => state === index).length))],
    ]),
  );
  const paths = TIMELINE_STATES.map(([severity], index) =>
    h(`path.${severity}`, { d: commands[index], "vector-effect": "non-scaling-stroke" }),
  );
  const viewBox = `0 0 ${columnCount} ${Math.ceil(cellCount / columnCount)}`;
  return renderCard(
    "Timelines",
    legend,
    h(
      "div.timeline-grid",
      { onclick: handlePointer, onmousemove: handlePointer },
      h("svg", { viewBox, role: "img", "aria-label": "Health of each timeline" }, paths),
    ),
    groupSize > 1 && h("p.note", {}, `Each cell shows the worst of ${groupSize} timelines.`),
  );
}
