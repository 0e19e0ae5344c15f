/** @import { PageContext, RenderPage, Replica, Timeline, Turn } from "../types.js" */
/** @import { Column } from "../widgets.js" */
import { fetchDocument } from "../api.js";
import { h } from "../dom.js";
import { formatDateTime, formatNumber } from "../format.js";
import { renderTimelineGrid } from "../health.js";
import {
  isNodeReachable,
  linkIds,
  linkNode,
  linkObject,
  linkTimeline,
  renderBadge,
  renderBanner,
  renderCard,
  renderHeading,
  renderOutcome,
  renderPageLink,
  renderSearch,
  renderTable,
} from "../widgets.js";

const DIRECTORY_TIMELINE = 0;
const MAX_LISTED_TIMELINES = 200;

/** @type {Column<Turn>[]} */
const TURN_COLUMNS = [
  { title: "Turn", render: linkTurn, isNumeric: true },
  { title: "Execution start, UTC", render: (turn) => formatDateTime(turn.timestamp / 1e6) },
  { title: "Target", render: (turn) => linkObject({ timeline: turn.root, object: turn.object }) },
  { title: "Method", render: (turn) => (turn.method ? h("code", {}, turn.method) : "–") },
  { title: "Outcome", render: renderOutcome },
  { title: "Digest", render: (turn) => renderDigest(turn.digest) },
];

/** @param {Turn} turn */
function linkTurn({ timeline, index }) {
  return h("a", { href: `#/record?timeline=${timeline}&from=${index}&limit=1` }, formatNumber(index));
}

/** @param {string} digest */
function renderDigest(digest) {
  return h("code.muted", { title: digest }, digest.slice(0, 16));
}

function renderTimelineSearch() {
  return renderSearch(
    "Open",
    { placeholder: "Timeline id", pattern: "\\s*\\d+\\s*", required: true },
    (id) => `#/timelines/${id}`,
  );
}

/** @type {RenderPage} */
export function renderTimelines(context) {
  return context.path.length === 0 ? renderTimelineList(context) : renderTimeline(context);
}

/** @param {PageContext} context */
function renderTimelineList({ overview }) {
  const unavailable = new Set(overview.unavailable_timelines);
  /** @param {string} title @param {string} explanation @param {number[]} timelines */
  const renderList = (title, explanation, timelines) =>
    renderCard(
      title,
      explanation,
      timelines.length > 0
        ? h("p.ids", {}, linkIds(timelines, linkTimeline, MAX_LISTED_TIMELINES))
        : h("p.empty", {}, "None."),
    );
  const counts = [overview.timeline_count, overview.leaderless_timeline_count, overview.moving_timeline_count].map(
    formatNumber,
  );
  return [
    renderHeading(
      "Timelines",
      `${counts[0]} with the directory and spare vats, ${counts[1]} without a leader, ${counts[2]} moving.`,
      renderTimelineSearch(),
    ),
    renderTimelineGrid(overview),
    h(
      "div.columns",
      {},
      renderList("Unavailable", "No majority: work is refused", [...unavailable]),
      renderList(
        "Under-replicated",
        "Committing with fewer replicas",
        overview.under_replicated_timelines.filter((id) => !unavailable.has(id)),
      ),
    ),
  ];
}

/** @param {PageContext} context */
async function renderTimeline({ overview, path, query }) {
  const timeline = Number(path[0]);
  const until = Number(query.get("until")) || undefined;
  /** @type {Timeline} */
  const { location, replicas, page } = await fetchDocument(`timelines/${timeline}${until ? `?until=${until}` : ""}`);
  const isUnavailable = overview.unavailable_timelines.includes(timeline);
  const health = isUnavailable
    ? renderBadge("critical", overview.lost_timelines.includes(timeline) ? "lost" : "unavailable")
    : overview.under_replicated_timelines.includes(timeline)
      ? renderBadge("warning", "under-replicated")
      : renderBadge("good", "healthy");
  /** @param {Replica} replica */
  const renderRole = ({ node, state, is_missing }) => {
    if (is_missing) return renderBadge("warning", "no replica");
    if (!state) return renderBadge("critical", isNodeReachable(node, overview) ? "up, but not serving" : "no answer");
    if (node === location.leader) return renderBadge("good", "leader");
    return state.learners.includes(node) ? renderBadge("info", "learner") : "follower";
  };
  /** @type {Column<Replica>[]} */
  const replicaColumns = [
    { title: "Node", render: ({ node }) => linkNode(node) },
    { title: "Role", render: renderRole },
    { title: "Term", render: ({ state }) => formatNumber(state?.term), isNumeric: true },
    { title: "Applied entries", render: ({ state }) => formatNumber(state?.applied_index), isNumeric: true },
    { title: "Turns", render: ({ state }) => formatNumber(state?.turn_count), isNumeric: true },
    { title: "Digest", render: ({ state }) => (state ? renderDigest(state.digest) : "–") },
  ];

  const turns = page?.turns ?? [];
  const firstIndex = turns[0]?.index ?? 0;
  const hasOlder = firstIndex > 1;
  const pager = [
    renderPageLink("Older", hasOlder && `#/timelines/${timeline}?until=${firstIndex - 1}`),
    renderPageLink("Latest", until !== undefined && `#/timelines/${timeline}`),
  ];
  const emptyText = !page
    ? "No replica can be read."
    : page.turn_count === 0
      ? "This timeline has had no turn."
      : (page.error ?? "The record no longer has these turns.");
  const role = timeline === DIRECTORY_TIMELINE ? "The directory: members, placement and code. " : "";
  return [
    renderHeading(
      [`Timeline ${timeline} `, health],
      [role, location.leader === null ? "It has no leader." : ["Led by node ", linkNode(location.leader), "."]],
      renderTimelineSearch(),
    ),
    h(
      "div.notices",
      {},
      location.moving_to &&
        renderBanner(
          "info",
          isUnavailable ? "Once a majority of its replicas is back, it moves to nodes " : "Moving to nodes ",
          linkIds(location.moving_to, linkNode),
          ".",
        ),
    ),
    renderCard("Replicas", null, renderTable(replicaColumns, replicas, "")),
    renderCard("Turns", pager, renderTable(TURN_COLUMNS, turns.toReversed(), emptyText)),
  ];
}
