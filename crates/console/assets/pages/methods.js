/** @import { MethodReport, MethodSums, PhaseTotals, RenderPage } from "../types.js" */
/** @import { Column } from "../widgets.js" */
import { fetchDocument } from "../api.js";
import { h } from "../dom.js";
import { formatCount, formatDuration, formatNumber, formatPercentage, formatTime } from "../format.js";
import { describeOmittedNodes, renderCard, renderHeading, renderTable } from "../widgets.js";

/** In the order of `CallPhase`. */
const PHASES = [
  ["queue", "Its turn on the node, or admission"],
  ["execution", "Its own code"],
  ["fetch", "Rows of other nodes, spare vats, or the validation of a query"],
  ["locks", "Conflicting calls, or an earlier copy of itself"],
  ["votes", "The logged votes of its timelines"],
  ["decision", "The acceptances of its commit, or its batch on a hot object"],
  ["sync", "The replication of a commit in one timeline"],
  ["backoff", "A timeline that does not answer, a deploy or an upgrade"],
];

/** @typedef {ReturnType<typeof summarizeMethod>} Method */

/** @type {[field: "callCount" | "failureCount" | "conflictCount" | "p50Ms" | "p99Ms" | "totalMs", title: string, format: (value: number) => string][]} */
const RANKINGS = [
  ["p99Ms", "p99", formatDuration],
  ["p50Ms", "p50", formatDuration],
  ["totalMs", "Total time", formatDuration],
  ["callCount", "Calls", formatNumber],
  ["failureCount", "Failures", formatNumber],
  ["conflictCount", "Conflicts", formatNumber],
];

/** The counters at which the measurement began. @type {{ report: MethodReport, timeMs: number } | undefined} */
let baseline;
let needsBaseline = false;

/** @param {number[]} values */
function sumValues(values) {
  return values.reduce((sum, value) => sum + value, 0);
}

/** @param {PhaseTotals[]} buckets */
function averageBuckets(buckets) {
  const callCount = sumValues(buckets.map((bucket) => bucket.call_count));
  const phasesMs = PHASES.map((_, index) => sumValues(buckets.map((bucket) => bucket.phase_ns[index])) / callCount / 1e6);
  return { callCount, phasesMs, durationMs: sumValues(phasesMs) };
}

/** Covers the calls in `sums` that are not in `earlier`. @param {string} name @param {MethodSums} sums @param {MethodSums} [earlier] */
function summarizeMethod(name, sums, earlier) {
  const buckets = Object.entries(sums.buckets)
    .sort(([first], [second]) => Number(first) - Number(second))
    .map(([bound, { call_count, phase_ns }]) => ({
      call_count: call_count - (earlier?.buckets[bound]?.call_count ?? 0),
      phase_ns: phase_ns.map((timeNs, index) => timeNs - (earlier?.buckets[bound]?.phase_ns[index] ?? 0)),
    }))
    .filter((bucket) => bucket.call_count > 0);
  const all = averageBuckets(buckets);
  /** Returns the bucket of `quantile` and all slower ones. @param {number} quantile */
  const selectTail = (quantile) => {
    let rank = 0;
    return buckets.filter((bucket) => (rank += bucket.call_count) > quantile * all.callCount);
  };
  const [p50Ms, p99Ms] = [0.5, 0.99].map((quantile) => averageBuckets(selectTail(quantile).slice(0, 1)).durationMs);
  return {
    name,
    all,
    slowest: averageBuckets(selectTail(0.99)),
    callCount: all.callCount,
    failureCount: sums.failure_count - (earlier?.failure_count ?? 0),
    conflictCount: sums.conflict_count - (earlier?.conflict_count ?? 0),
    p50Ms,
    p99Ms,
    totalMs: all.durationMs * all.callCount,
  };
}

/** @param {Method} method */
function describeLongestPhase({ slowest: { phasesMs, durationMs } }) {
  const longestMs = Math.max(...phasesMs);
  return `${PHASES[phasesMs.indexOf(longestMs)][0]} ${formatPercentage(durationMs && longestMs / durationMs)}`;
}

/** @param {Method} method */
function renderPhases({ name, all, slowest }) {
  /** @type {Column<number>[]} */
  const columns = [
    { title: "Phase", render: (index) => PHASES[index][0] },
    { title: "The call waits for", render: (index) => h("span.muted", {}, PHASES[index][1]) },
    { title: "All calls", render: (index) => formatDuration(all.phasesMs[index]), isNumeric: true },
    { title: "Slowest calls", render: (index) => formatDuration(slowest.phasesMs[index]), isNumeric: true },
    { title: "", render: (index) => h("progress", { value: slowest.phasesMs[index], max: slowest.durationMs }) },
  ];
  const aside = `Mean times. Slowest: ${formatCount(slowest.callCount, "call")} at or above the p99`;
  return renderCard(["Phases of ", h("code", {}, name)], aside, renderTable(columns, [...PHASES.keys()], ""));
}

/** @type {RenderPage} */
export async function renderMethods({ overview, query, reloadPage }) {
  /** @type {MethodReport} */
  const report = await fetchDocument("methods");
  if (needsBaseline) [baseline, needsBaseline] = [{ report, timeMs: Date.now() }, false];
  // Only the counters of the same processes can be subtracted.
  const start = baseline?.report.processes === report.processes ? baseline : undefined;
  const [sortField] = RANKINGS.find(([field]) => field === query.get("sort")) ?? RANKINGS[0];
  const methods = Object.entries(report.methods)
    .map(([name, sums]) => summarizeMethod(name, sums, start?.report.methods[name]))
    .filter((method) => method.callCount > 0)
    .sort((first, second) => second[sortField] - first[sortField]);
  const selected = methods.find(({ name }) => name === query.get("method")) ?? methods.at(0);
  /** @param {Record<string, string>} changes */
  const getLocation = (changes) => `#/methods?${new URLSearchParams({ sort: sortField, ...changes })}`;
  /** @type {Column<Method>[]} */
  const columns = [
    { title: "Method", render: ({ name }) => h("a", { href: getLocation({ method: name }) }, h("code", {}, name)) },
    ...RANKINGS.map(([field, title, format]) => ({
      title: h("a", { href: getLocation({ sort: field }) }, title, field === sortField && " ↓"),
      render: (/** @type {Method} */ method) => format(method[field]),
      isNumeric: true,
    })),
    { title: "Longest phase of the slowest", render: describeLongestPhase },
  ];
  const restartMeasurement = () => {
    needsBaseline = true;
    reloadPage(undefined);
  };
  return [
    renderHeading(
      "Methods",
      `Answered calls, queries and handlers since ${start ? `${formatTime(start.timeMs)} UTC` : "the start of each node"}.`,
      h("button", { onclick: restartMeasurement }, "Measure from now"),
    ),
    selected && renderPhases(selected),
    renderCard(
      "Ranking",
      "Select a method for its phases",
      renderTable(columns, methods, "No call has been answered in this period."),
      report.unreachable_nodes.length > 0 &&
        h("p.note", {}, describeOmittedNodes(report.unreachable_nodes, overview), "Their calls are omitted."),
    ),
  ];
}
