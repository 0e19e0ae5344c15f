/** @import { HotObject, List, PreparedAttempt, RenderPage } from "../types.js" */
/** @import { Column } from "../widgets.js" */
import { fetchDocument } from "../api.js";
import { h } from "../dom.js";
import { formatDuration, formatNumber } from "../format.js";
import { SLOW_PREPARE_AGE_MS } from "../health.js";
import {
  linkIds,
  linkObject,
  linkTimeline,
  renderBadge,
  renderCard,
  renderHeading,
  renderListLimits,
  renderTable,
} from "../widgets.js";

const MAX_LISTED_TIMELINES = 5;

/** @type {Column<HotObject>[]} */
const HOT_OBJECT_COLUMNS = [
  { title: "Object", render: (row) => (row.object ? linkObject(row) : ["Outbox of timeline ", linkTimeline(row.timeline)]) },
  { title: "Fields", render: (object) => h("code", {}, object.fields.join(", ")) },
  { title: "Conflicts/s", render: (object) => formatNumber(object.transactions_per_second), isNumeric: true },
  { title: "Total", render: (object) => formatNumber(object.transaction_count), isNumeric: true },
];

/** @param {HotObject[]} objects */
export function renderHotObjects(objects) {
  const table = renderTable(HOT_OBJECT_COLUMNS, objects, "No transactions have conflicted in the last minute.");
  return renderCard("Hot objects", "Contended in the last minute, by current rate", table);
}

/** @type {RenderPage} */
export async function renderTransactions({ overview }) {
  /** @type {List<PreparedAttempt>} */
  const prepared = await fetchDocument("prepared");
  const unavailable = new Set(overview.unavailable_timelines);
  /** @param {number} timeline */
  const linkWithHealth = (timeline) =>
    unavailable.has(timeline)
      ? h("a.badge.critical", { href: `#/timelines/${timeline}` }, `${timeline} unavailable`)
      : linkTimeline(timeline);
  /** Unavailable timelines come first, because they are why an attempt waits. @param {number[]} timelines */
  const linkTimelines = (timelines) =>
    linkIds(
      timelines.toSorted((first, second) => Number(unavailable.has(second)) - Number(unavailable.has(first))),
      linkWithHealth,
      MAX_LISTED_TIMELINES,
    );
  /** @type {Column<PreparedAttempt>[]} */
  const columns = [
    {
      title: "Age",
      render: ({ age_ms }) =>
        age_ms >= SLOW_PREPARE_AGE_MS ? renderBadge("warning", formatDuration(age_ms)) : formatDuration(age_ms),
    },
    { title: "Locks held in", render: (attempt) => linkTimelines(attempt.prepared_timelines) },
    { title: "Participants", render: (attempt) => linkTimelines(attempt.participants) },
    { title: "Acceptors", render: (attempt) => linkTimelines(attempt.acceptors) },
  ];
  return [
    renderHeading(
      "Transactions",
      "A prepared transaction holds its locks until all its participants, or one of them and the directory, have decided it.",
    ),
    renderHotObjects(overview.hot_objects),
    renderCard(
      "Prepared transactions",
      "Oldest first",
      renderTable(columns, prepared.items, "No transaction is prepared."),
      renderListLimits(prepared, overview),
    ),
  ];
}
