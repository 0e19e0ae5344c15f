// Draws an application's value from its tagged JSON, in the syntax of JavaScript, with links for references.

/** @import { Content } from "./dom.js" */
/** @import { Json } from "./types.js" */
import { h } from "./dom.js";
import { formatBytes, formatCount, formatNumber } from "./format.js";
import { linkObject } from "./widgets.js";

const MAX_STRING_LENGTH = 2000;
/** For all containers of one value together. */
const MAX_ELEMENT_COUNT = 1000;
/** A container with at most this many elements starts expanded. */
const MAX_EXPANDED_COUNT = 8;

/** Returns the tag and the contents of a tagged value. @param {Json} value @returns {[string, any] | []} */
function getTag(value) {
  const entries = typeof value === "object" && value !== null && !Array.isArray(value) ? Object.entries(value) : [];
  return entries.length === 1 ? entries[0] : [];
}

/** Returns the string of a value that is one. @param {Json} value */
function decodeString(value) {
  const [tag, /** @type {number[]} */ units] = getTag(value);
  if (tag === "$utf16") return units.map((/** @type {number} */ unit) => String.fromCharCode(unit)).join("");
  return typeof value === "string" ? value : undefined;
}

/** Returns the properties of a plain object. @param {Json} value @returns {[string, Json][]} */
export function listProperties(value) {
  const [tag, pairs] = getTag(value);
  if (tag !== "$object") return Object.entries(value ?? {});
  return pairs.map((/** @type {[Json, Json]} */ [key, element]) => [decodeString(key), element]);
}

/** @param {Json} value @param {{ remainingCount: number }} budget @returns {Content} */
export function renderValue(value, budget = { remainingCount: MAX_ELEMENT_COUNT }) {
  const text = decodeString(value);
  if (text !== undefined) {
    const rest = text.length > MAX_STRING_LENGTH && h("span.muted", {}, ` … ${formatCount(text.length, "character")}`);
    return [h("bdi.string", {}, JSON.stringify(text.slice(0, MAX_STRING_LENGTH))), rest];
  }
  if (typeof value !== "object" || value === null) return h("span.scalar", {}, String(value));

  /** @param {Json} element */
  const renderElement = (element) => renderValue(element, budget);
  /** @template Element @param {string} type @param {Element[]} elements @param {(element: Element) => Content} renderItem */
  const renderContainer = (type, elements, renderItem) => {
    const summary = `${type}(${formatNumber(elements.length)})`;
    if (elements.length === 0) return h("span.muted", {}, summary);
    const shown = elements.slice(0, budget.remainingCount);
    budget.remainingCount -= shown.length;
    const items = shown.map((element) => h("li", {}, renderItem(element)));
    const rest =
      shown.length < elements.length && h("li.muted", {}, `… ${formatNumber(elements.length - shown.length)} more`);
    return h(
      "details",
      { open: elements.length <= MAX_EXPANDED_COUNT },
      h("summary", {}, summary),
      h("ul", {}, items, rest),
    );
  };
  if (Array.isArray(value)) return renderContainer("Array", value, renderElement);
  const [tag, contents] = getTag(value);
  switch (tag) {
    case "$ref":
      return linkObject({ is_facet: "facet" in contents, ...contents });
    case "$undefined":
      return h("span.muted", {}, "undefined");
    case "$number":
      return h("span.scalar", {}, contents);
    case "$bigint":
      return h("span.scalar", {}, `${contents}n`);
    case "$date":
      return h("span.scalar", {}, `Date(${contents ?? "invalid"})`);
    case "$bytes": {
      const bytes = atob(contents);
      const digits = Array.from(bytes.slice(0, 32), (byte) => byte.charCodeAt(0).toString(16).padStart(2, "0"));
      return [
        h("span.muted", {}, `Uint8Array(${formatBytes(bytes.length)}) `),
        digits.join(" "),
        bytes.length > 32 && " …",
      ];
    }
    case "$set":
      return renderContainer("Set", contents, renderElement);
    case "$map":
      return renderContainer("Map", contents, (/** @type {Json[]} */ [key, element]) => [
        renderElement(key),
        " => ",
        renderElement(element),
      ]);
    default:
      return renderContainer("Object", listProperties(value), ([key, element]) => [
        h("bdi", {}, key),
        ": ",
        renderElement(element),
      ]);
  }
}
