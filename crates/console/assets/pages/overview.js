/** @import { Chart } from "../chart.js" */
/** @import { RenderPage } from "../types.js" */
import { renderChart } from "../chart.js";
import { h } from "../dom.js";
import { formatCompactNumber, formatDuration, formatNumber, formatPercentage } from "../format.js";
import { SLOW_PREPARE_AGE_MS, renderNodeGrid, renderProblems, renderTimelineGrid } from "../health.js";
import { renderBanner, renderTile } from "../widgets.js";
import { renderHotObjects } from "./transactions.js";

const HOT_OBJECT_COUNT = 5;

/** @type {Chart} */
const RATE_CHART = {
  title: "Requests per second",
  formatValue: formatCompactNumber,
  series: [
    { label: "one timeline", color: "blue", getValue: (point) => point.rates.single_timeline_commits },
    { label: "cross-timeline", color: "teal", getValue: (point) => point.rates.cross_timeline_commits },
    { label: "queries", color: "gray", getValue: (point) => point.rates.queries },
    { label: "aborts", color: "orange", getValue: (point) => point.rates.aborts },
  ],
};
/** @type {Chart} */
const LATENCY_CHART = {
  title: "Latency of calls and queries",
  formatValue: formatDuration,
  series: [
    { label: "p50", color: "blue", getValue: (point) => point.p50_ms },
    { label: "p99", color: "orange", getValue: (point) => point.p99_ms },
  ],
};
/** @type {Chart} */
const DISRUPTION_CHART = {
  title: "Disruptions per second",
  formatValue: formatCompactNumber,
  series: [
    { label: "leader changes", color: "blue", getValue: (point) => point.rates.elections },
    { label: "refused as overloaded", color: "orange", getValue: (point) => point.rates.refusals },
  ],
};

/** @type {RenderPage} */
export function renderOverview({ overview }) {
  const { nodes, history, unavailable_timelines, under_replicated_timelines, oldest_prepare_age_ms, deploy } = overview;
  const latest = history.at(-1);
  const commitRate = latest && latest.rates.single_timeline_commits + latest.rates.cross_timeline_commits;
  const crossShare = latest && commitRate ? latest.rates.cross_timeline_commits / commitRate : null;
  const reachable = nodes.filter((node) => node.is_reachable);
  const outdatedCount = reachable.filter((node) => (node.deploy ?? 0) < deploy).length;
  const problems = renderProblems(overview);
  const verdict =
    under_replicated_timelines.length > 0
      ? renderBanner(
          "info",
          h("b", {}, "Replicas are catching up. "),
          `Under-replicated timelines: ${formatNumber(under_replicated_timelines.length)}.`,
        )
      : renderBanner("good", h("b", {}, "Healthy. "), "Every timeline has all of its replicas.");

  return [
    h("div.notices", {}, problems.length > 0 ? problems : verdict),
    h(
      "div.tiles",
      {},
      renderTile("Commits per second", formatNumber(commitRate), `${formatPercentage(crossShare ?? 0)} cross-timeline`),
      renderTile("Latency, p99", formatDuration(latest?.p99_ms), `p50 ${formatDuration(latest?.p50_ms)}`),
      renderTile(
        "Nodes up",
        formatNumber(reachable.length),
        `of ${formatNumber(nodes.length)}`,
        reachable.length < nodes.length && "warning",
      ),
      renderTile(
        "Timelines",
        formatNumber(overview.timeline_count),
        `${formatNumber(unavailable_timelines.length)} unavailable`,
        unavailable_timelines.length > 0 && "critical",
      ),
      renderTile(
        "Prepared",
        formatNumber(overview.prepared_count),
        `oldest ${formatDuration(oldest_prepare_age_ms)}`,
        oldest_prepare_age_ms >= SLOW_PREPARE_AGE_MS && "warning",
      ),
      deploy === 0
        ? renderTile("Deploy", "–", "nothing is deployed")
        : renderTile(
            "Deploy",
            String(deploy),
            outdatedCount > 0 ? `missing on ${outdatedCount} of the nodes` : "on every node that is up",
            outdatedCount > 0 && "warning",
          ),
    ),
    h(
      "div.columns",
      {},
      renderChart(RATE_CHART, history),
      renderChart(LATENCY_CHART, history),
      renderNodeGrid(overview),
      renderTimelineGrid(overview),
      renderHotObjects(overview.hot_objects.slice(0, HOT_OBJECT_COUNT)),
      renderChart(DISRUPTION_CHART, history),
    ),
  ];
}
