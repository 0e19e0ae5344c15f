/** @import { Content } from "../dom.js" */
/** @import { EntryPage, Json, ObjectName, RenderPage, StoredObject } from "../types.js" */
import { fetchDocument } from "../api.js";
import { h } from "../dom.js";
import { formatNumber } from "../format.js";
import { listProperties, renderValue } from "../value.js";
import { linkTimeline, renderCard, renderHeading, renderPageLink, renderSearch, renderTable } from "../widgets.js";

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
    { placeholder: "Timeline/object id", pattern: "\\s*\\d+/[0-9a-f]{24}\\s*", required: true },
    (id) => `#/objects/${id}`,
  );
  const subtitle = [
    "Object ",
    h("code", {}, name.object),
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
            listProperties(object.fields).map(([field, value]) => [field, renderField(objectPath, field, value)]),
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

/** @param {string} objectPath @param {string} field @param {Json} value */
function renderField(objectPath, field, value) {
  const properties = typeof value === "object" && !Array.isArray(value) ? value : null;
  const { type, size, value: count, ...bounds } = properties ?? {};
  const isInteger = (/** @type {Json} */ value) => Number.isInteger(value);
  const hasOnlyBounds = Object.entries(bounds).every(
    ([name, bound]) => ["min", "max"].includes(name) && isInteger(bound),
  );
  if (type === "Counter" && isInteger(count) && size === undefined && hasOnlyBounds) {
    return [
      renderValue(count),
      h(
        "span.muted",
        {},
        " Counter",
        Object.entries(bounds).map(([name, bound]) => `, ${name} ${Number(bound)}`),
      ),
    ];
  }
  if (
    (type === "PersistentMap" || type === "PersistentList") &&
    isInteger(size) &&
    Object.keys(properties ?? {}).length === 2
  ) {
    return h(
      "a",
      { href: `#/${objectPath}?${new URLSearchParams({ field })}` },
      `${type}(${formatNumber(Number(size))})`,
    );
  }
  return renderValue(value);
}

/** @param {string} objectPath @param {string} field @param {string | null} start the first key, in JSON */
async function renderEntries(objectPath, field, start) {
  /** @param {string | null} start */
  const getPath = (start) => `${objectPath}?${new URLSearchParams(start === null ? { field } : { field, start })}`;
  /** @type {EntryPage} */
  const { entries, next } = await fetchDocument(getPath(start));
  /** A number or a quoted string is taken as it is. @param {string} text */
  const encodeKey = (text) => (/^(-?\d+(\.\d+)?|".*")$/.test(text) ? text : JSON.stringify(text));
  const pager = [
    renderSearch("Seek", { placeholder: "Key or index", required: true }, (text) => `#/${getPath(encodeKey(text))}`),
    renderPageLink("First", start !== null && `#/${getPath(null)}`),
    renderPageLink("Next", next !== undefined && `#/${getPath(JSON.stringify(next))}`),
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
