/** @import { Content } from "../dom.js" */
/** @import { EntryPage, ObjectName, RenderPage, StoredObject } from "../types.js" */
import { fetchDocument } from "../api.js";
import { h } from "../dom.js";
import { formatNumber } from "../format.js";
import { listProperties, renderValue } from "../value.js";
import { linkTimeline, renderCard, renderHeading, renderPageLink, renderSearch, renderTable } from "../widgets.js";

const OBJECT_ID = /\d+\/[0-9a-f]{24}/;

/** @type {RenderPage} */
export async function renderObjects({ path, query }) {
  /** @type {ObjectName | null} */
  const name = path.length === 2 ? { timeline: Number(path[0]), object: path[1] } : await fetchDocument("root");
  if (!name)
    return [
      renderHeading("Objects", ["There is no root object yet. Create it with ", h("code", {}, "vatline deploy"), "."]),
    ];
  const objectPath = `objects/${name.timeline}/${name.object}`;
  /** @type {StoredObject} */
  const object = await fetchDocument(objectPath);
  const field = query.get("field");

  const search = renderSearch(
    "Open",
    { placeholder: "Timeline/object id", pattern: `.*${OBJECT_ID.source}\\W*`, required: true },
    (text) => `#/objects/${OBJECT_ID.exec(text)?.[0]}`,
  );
  const subtitle = [
    "Object ",
    h("code", {}, `${name.timeline}/${name.object}`),
    " in timeline ",
    linkTimeline(name.timeline),
    `, stored at version ${object.version} by deploy ${object.deploy}. `,
    h("a", { href: `#/record?object=${name.timeline}/${name.object}` }, "History"),
  ];
  const title =
    field === null
      ? [object.class, path.length < 2 && h("span.muted", {}, " (root)")]
      : [h("a", { href: `#/${objectPath}` }, object.class), `.${field}`];
  const body =
    field === null
      ? renderCard(
          "Fields",
          null,
          renderPairs(
            "Field",
            listProperties(object.fields).map(([field, value]) => [
              field,
              object.attachments.includes(field) ? renderAttachment(objectPath, field, value) : renderValue(value),
            ]),
            "This object has no fields.",
          ),
        )
      : await renderEntries(objectPath, field, query.get("start"));
  return [renderHeading(title, subtitle, search), body];
}

/** @param {string} keyTitle @param {[Content, Content][]} pairs @param {string} emptyText */
function renderPairs(keyTitle, pairs, emptyText) {
  /** @type {import("../widgets.js").Column<[Content, Content]>[]} */
  const columns = [keyTitle, "Value"].map((title, index) => ({
    title,
    render: (pair) => h("div.value", {}, pair[index]),
  }));
  return h("div.pairs", {}, renderTable(columns, pairs, emptyText));
}

/** Draws a Counter or a collection. @param {string} objectPath @param {string} field @param {any} description */
function renderAttachment(objectPath, field, { type, size, value, ...bounds }) {
  if (type !== "Counter")
    return h("a", { href: `#/${objectPath}?${new URLSearchParams({ field })}` }, `${type}(${formatNumber(size)})`);
  const limits = Object.entries(bounds).map(([name, bound]) => `, ${name} ${bound}`);
  return [renderValue(value), h("span.muted", {}, " Counter", limits)];
}

/** Returns `undefined` if `text` is no JSON. @param {string} text @returns {unknown} */
function parseJson(text) {
  try {
    return JSON.parse(text);
  } catch {
    return undefined;
  }
}

/** @param {string} objectPath @param {string} field @param {string | null} start a key in JSON, or a cursor */
async function renderEntries(objectPath, field, start) {
  /** @param {string | null} start */
  const getPath = (start) => `${objectPath}?${new URLSearchParams(start === null ? { field } : { field, start })}`;
  /** @type {EntryPage} */
  const { entries, next } = await fetchDocument(getPath(start));
  // Numbers sort first, so the first page shows whether there are any.
  /** @type {EntryPage} */
  const firstPage = start === null ? { entries } : await fetchDocument(getPath(null));
  const hasNumberKeys = typeof firstPage.entries[0]?.[0] === "number";
  /** Text that is a key in JSON stands for that key, and any other text for itself. @param {string} text */
  const encodeKey = (text) => {
    const key = parseJson(text);
    return typeof key === "string" || Array.isArray(key) || (typeof key === "number" && hasNumberKeys) ? text : JSON.stringify(text);
  };
  const pager = [
    renderSearch("Seek", { placeholder: "Key or index", required: true }, (text) => `#/${getPath(encodeKey(text))}`),
    renderPageLink("First", start !== null && `#/${getPath(null)}`),
    renderPageLink("Next", next !== undefined && `#/${getPath(next)}`),
  ];
  const emptyText = start === null ? "This collection is empty." : "No entry has this key or a later one.";
  return renderCard(
    "Entries",
    pager,
    renderPairs(
      "Key",
      entries.map(([key, value]) => [renderValue(key), renderValue(value)]),
      emptyText,
    ),
  );
}
