// The parts that pages share.

/** @import { Content } from "./dom.js" */
/** @import { List, ObjectName, Overview, Turn } from "./types.js" */
import { h } from "./dom.js";
import { formatNumber } from "./format.js";

/** @typedef {"good" | "warning" | "critical" | "info"} Severity */

const MAX_LISTED_IDS = 12;

/** @param {Content} title @param {Content} subtitle @param {Content} [actions] */
export function renderHeading(title, subtitle, actions) {
  return h("header.heading", {}, h("div", {}, h("h1", {}, title), h("p.muted", {}, subtitle)), actions);
}

/** @param {Content} title @param {Content} aside @param {Content[]} body */
export function renderCard(title, aside, ...body) {
  return h("section.card", {}, h("header", {}, h("h2", {}, title), h("div.aside", {}, aside)), body);
}

/** @param {Severity} severity @param {Content[]} content */
export function renderBanner(severity, ...content) {
  return h(`div.banner.${severity}`, { role: severity === "critical" ? "alert" : "status" }, h("div", {}, content));
}

/** @param {Severity} severity @param {string} text */
export function renderBadge(severity, text) {
  return h(`span.badge.${severity}`, {}, text);
}

/** @param {string} label @param {string} value @param {string} detail @param {Severity | false} [severity] */
export function renderTile(label, value, detail, severity) {
  return h(
    "div.tile",
    {},
    h("span.muted", {}, label),
    h("strong", {}, value),
    h(`span.${severity || "muted"}`, {}, detail),
  );
}

/** @param {[className: string, label: Content][]} entries */
export function renderLegend(entries) {
  return h(
    "ul.legend",
    {},
    entries.map(([className, label]) => h("li", {}, h(`i.${className}`), label)),
  );
}

/**
 * @template Row
 * @typedef {{ title: Content, render: (row: Row) => Content, isNumeric?: boolean }} Column
 */

/** @template Row @param {Column<Row>[]} columns @param {Row[]} rows @param {string} emptyText */
export function renderTable(columns, rows, emptyText) {
  if (rows.length === 0) return h("p.empty", {}, emptyText);
  /** @param {string} tag @param {(column: Column<Row>) => Content} renderCell */
  const renderRow = (tag, renderCell) =>
    h(
      "tr",
      {},
      columns.map((column) => h(column.isNumeric ? `${tag}.numeric` : tag, {}, renderCell(column))),
    );
  const head = h(
    "thead",
    {},
    renderRow("th", (column) => column.title),
  );
  const body = h(
    "tbody",
    {},
    rows.map((row) => renderRow("td", (column) => column.render(row))),
  );
  return h("div.scrollable", {}, h("table", {}, head, body));
}

/** A link that looks like a button, and is disabled without `href`. @param {string} label @param {string | false} href */
export function renderPageLink(label, href) {
  return href ? h("a.button", { href }, label) : h("span.button.disabled", {}, label);
}

/**
 * A form with one input that navigates to the location that `getLocation` returns for it.
 * @param {string} label @param {import("./dom.js").Attributes} inputAttributes @param {(text: string) => string} getLocation
 */
export function renderSearch(label, inputAttributes, getLocation) {
  /** @param {SubmitEvent & { target: HTMLFormElement }} event */
  const onsubmit = (event) => {
    event.preventDefault();
    location.hash = getLocation(String(new FormData(event.target).get("text")).trim());
  };
  const input = h("input", {
    name: "text",
    "aria-label": inputAttributes.placeholder,
    autocomplete: "off",
    ...inputAttributes,
  });
  return h("form.search", { onsubmit }, input, h("button", {}, label));
}

/** @param {number} node */
export function linkNode(node) {
  return h("a", { href: `#/nodes/${node}` }, node);
}

/** @param {number} timeline */
export function linkTimeline(timeline) {
  return h("a", { href: `#/timelines/${timeline}` }, timeline);
}

/** @param {Turn} turn */
export function renderOutcome({ error, is_unverified }) {
  if (is_unverified) return renderBadge("warning", "unverified");
  return error ? renderBadge("warning", error) : renderBadge("good", "committed");
}

/** @param {ObjectName} name */
export function linkObject({ timeline, object, class: className, is_facet }) {
  return h(
    "a.reference",
    { href: `#/objects/${timeline}/${object}` },
    className && h("b", {}, className, " "),
    `${timeline}/${object}`,
    is_facet && h("i", {}, " facet"),
  );
}

/** @param {number[]} ids @param {(id: number) => Content} linkId */
export function linkIds(ids, linkId, maxCount = MAX_LISTED_IDS) {
  const links = ids.slice(0, maxCount).map((id, index) => [index > 0 && ", ", linkId(id)]);
  return [links, ids.length > maxCount && ` and ${formatNumber(ids.length - maxCount)} more`];
}

/** @param {number} id @param {Overview} overview */
export function isNodeReachable(id, { nodes }) {
  return nodes.some((node) => node.id === id && node.is_reachable);
}

/** Names the nodes that have not served a request. @param {number[]} ids @param {Overview} overview */
export function describeOmittedNodes(ids, overview) {
  /** @param {string} cause @param {boolean} isReachable */
  const describeNodes = (cause, isReachable) => {
    const selected = ids.filter((id) => isNodeReachable(id, overview) === isReachable);
    return selected.length > 0 && [cause, selected.length === 1 ? " node " : " nodes ", linkIds(selected, linkNode), ". "];
  };
  return [describeNodes("No answer from", false), describeNodes("Up, but too busy or without a majority:", true)];
}

/** Says what a list from all nodes omits. @param {List<unknown>} list @param {Overview} overview */
export function renderListLimits({ items, is_truncated, unreachable_nodes, missing_timeline }, overview) {
  return [
    is_truncated && h("p.note", {}, `Only ${items.length} are listed.`),
    missing_timeline != null &&
      h("p.note", {}, "The list is incomplete: no leader of timeline ", linkTimeline(missing_timeline), " answers."),
    unreachable_nodes.length > 0 &&
      h("p.note", {}, describeOmittedNodes(unreachable_nodes, overview), "The list omits any timeline that has no other leader."),
  ];
}
