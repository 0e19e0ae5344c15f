/** @import { Content } from "../dom.js" */
/** @import { Change, Overview, RecordPage, RecordedTransaction, RenderPage } from "../types.js" */
/** @import { Column } from "../widgets.js" */
import { fetchDocument } from "../api.js";
import { h } from "../dom.js";
import { formatDateTime, formatNumber } from "../format.js";
import { renderValue } from "../value.js";
import {
  describeOmittedNodes,
  linkIds,
  linkObject,
  linkTimeline,
  renderBanner,
  renderCard,
  renderHeading,
  renderOutcome,
  renderPageLink,
  renderTable,
} from "../widgets.js";

const ACTION_TEXTS = {
  create: "created",
  destroy: "destroyed",
  set: "too large for the record",
  delete: "deleted",
  new_map: "new PersistentMap",
  new_list: "new PersistentList",
  create_facet: "facet created",
  revoke_facet: "facet revoked",
  move: "the collection of ",
  replace_reference: "reference replaced",
  revoke_all_facets: "all facets revoked",
};

/** @type {Column<Change>[]} */
const CHANGE_COLUMNS = [
  { title: "Object", render: linkObject },
  { title: "Field", render: ({ field, key }) => h("div.value", {}, field, key !== undefined && ["[", renderValue(key), "]"]) },
  { title: "Before", render: ({ previous }) => previous !== undefined && h("div.value", {}, renderValue(previous)) },
  {
    title: "After",
    render: ({ action, value, source_field }) =>
      value === undefined ? h("span.muted", {}, ACTION_TEXTS[action], source_field) : h("div.value", {}, renderValue(value)),
  },
];

/**
 * A search can ask every node, so the periodic refresh does not repeat it.
 * @type {{ parameters: string, page: Promise<RecordPage> } | undefined}
 */
let lastSearch;
addEventListener("hashchange", () => (lastSearch = undefined));

/** @type {RenderPage} */
export async function renderRecord({ overview, query, reloadPage }) {
  const heading = renderHeading("Record", "Past transactions, by the id of their call or by object and time.");
  const form = renderForm(query, reloadPage);
  if (!["id", "object", "timeline"].some((name) => query.has(name))) return [heading, form];
  const parameters = convertQuery(query).toString();
  if (lastSearch?.parameters !== parameters) lastSearch = { parameters, page: fetchDocument(`record?${parameters}`) };
  const results = await lastSearch.page.then(
    (page) => renderResults(page, query, overview),
    (error) => renderBanner("critical", error.message),
  );
  return [heading, form, results];
}

/** Returns the parameters of the endpoint. @param {URLSearchParams} query */
function convertQuery(query) {
  const parameters = new URLSearchParams(query);
  const [timeline, object] = query.get("object")?.split("/") ?? [];
  if (object) parameters.set("timeline", timeline);
  if (object) parameters.set("object", object);
  for (const name of ["since", "until"].filter((name) => query.has(name))) {
    parameters.set(`${name}_ms`, String(Math.max(0, Date.parse(`${query.get(name)}Z`))));
  }
  return parameters;
}

/** @param {URLSearchParams} query @param {(notice: Content) => void} reloadPage */
function renderForm(query, reloadPage) {
  /** @param {SubmitEvent & { target: HTMLFormElement }} event */
  const onsubmit = (event) => {
    event.preventDefault();
    const fields = [...new FormData(event.target)].map(([name, text]) => [name, name === "id" ? String(text) : String(text).trim()]);
    const hash = `#/record?${new URLSearchParams(fields.filter(([, text]) => text.trim()))}`;
    lastSearch = undefined;
    if (location.hash === hash) reloadPage(undefined);
    else location.hash = hash;
  };
  /** @param {string} label @param {string} name @param {import("../dom.js").Attributes} attributes */
  const renderInput = (label, name, attributes) =>
    h("label", {}, label, h("input", { name, value: query.get(name) ?? "", autocomplete: "off", ...attributes }));
  return h(
    "form.card.filters",
    { onsubmit },
    renderInput("Call id", "id", {}),
    renderInput("Object", "object", { placeholder: "Timeline/object id", pattern: "\\s*\\d+/[0-9a-f]{24}\\s*" }),
    renderInput("Since, UTC", "since", { type: "datetime-local", step: "1" }),
    renderInput("Until, UTC", "until", { type: "datetime-local", step: "1" }),
    h("button.primary", {}, "Search"),
  );
}

/** @param {RecordPage} page @param {URLSearchParams} query @param {Overview} overview */
function renderResults({ transactions, next, gaps, unreachable_nodes, error }, query, overview) {
  const ranges = gaps.map((gap) => gap.map(formatNumber).join(" to ")).join(", ");
  const nextQuery = new URLSearchParams({ ...Object.fromEntries(query), from: String(next) });
  return [
    h(
      "div.notices",
      {},
      ranges && renderBanner("info", `No reachable node or archive has the turns ${ranges} of this timeline.`),
      error !== null && renderBanner("warning", `The list may be incomplete: ${error}`),
      unreachable_nodes.length > 0 && renderBanner("warning", describeOmittedNodes(unreachable_nodes, overview)),
    ),
    transactions.length === 0 && error === null ? h("p.empty", {}, "The record has no such transaction.") : transactions.map(renderTransaction),
    next !== null && h("div.actions", {}, renderPageLink("Later", `#/record?${nextQuery}`)),
  ];
}

/** @param {RecordedTransaction} transaction */
function renderTransaction(transaction) {
  const { root, object, method, kind, id, source, participants, missing_timelines } = transaction;
  /** @param {import("../types.js").Json | undefined} value */
  const renderOptionalValue = (value) => value !== undefined && renderValue(value);
  /** @type {[string, Content][]} */
  const facts = [
    ["Target", linkObject({ timeline: root, object })],
    ["Call id", id],
    ["Message from", source !== undefined && linkTimeline(source)],
    ["Arguments", renderOptionalValue(transaction.arguments)],
    ["Result", renderOptionalValue(transaction.result)],
    ["Error", renderOptionalValue(transaction.failure)],
    ["Participants", participants && linkIds(participants, linkTimeline)],
    ["Not readable", missing_timelines && linkIds(missing_timelines, linkTimeline)],
  ];
  return renderCard(
    [h("code", {}, method || kind), " ", renderOutcome(transaction)],
    `${formatDateTime(transaction.timestamp / 1e6)} UTC`,
    h(
      "dl.facts",
      {},
      facts.filter(([, content]) => content).map(([name, content]) => [h("dt", {}, name), h("dd.value", {}, content)]),
    ),
    renderTable(CHANGE_COLUMNS, transaction.changes, "No change is recorded."),
    transaction.is_truncated && h("p.note", {}, "The record does not have all values of this transaction."),
  );
}
