// `console`, and the formatting of values for it and for error messages.

import { Counter, PersistentList, PersistentMap } from "vatline";
import { host } from "vatline:host";

const MAX_DEPTH = 4;
const MAX_ITEM_COUNT = 50;
/** Their instances cannot be enumerated. */
const OPAQUE_CLASSES = [Counter, PersistentList, PersistentMap];
/** The index is the level that the host receives. */
const LEVELS = [["debug", "trace"], ["log", "info", "dir", "table"], ["warn"], ["error"]];

export const referencePrototype = Object.create(null, {
  [Symbol.toPrimitive]: { value: host.describeReference },
  [Symbol.toStringTag]: { value: "Ref" },
  toJSON: { value: host.refuseConversion },
});

export function describeType(value) {
  if (typeof value !== "object") return typeof value;
  const prototype = Object.getPrototypeOf(value);
  return prototype === referencePrototype ? "Ref" : prototype?.constructor?.name || "object";
}

function formatItems(items, format) {
  const parts = [];
  for (const item of items) {
    if (parts.length === MAX_ITEM_COUNT) return `${parts.join(", ")}, ...`;
    parts.push(format(item));
  }
  return parts.join(", ");
}

export function formatValue(value, depth = 0) {
  if (typeof value === "string") return depth === 0 ? value : JSON.stringify(value);
  if (typeof value === "bigint") return `${value}n`;
  if (typeof value === "function") return `[Function ${value.name}]`;
  if (typeof value !== "object" || value === null) return String(value);
  const type = describeType(value);
  if (type === "Ref" || value instanceof Error || value instanceof RegExp) return `${value}`;
  if (value instanceof Date) return value.toJSON() ?? "Invalid Date";
  if (depth === MAX_DEPTH || OPAQUE_CLASSES.some((opaqueClass) => value instanceof opaqueClass)) return `[${type}]`;
  const format = (item) => formatValue(item, depth + 1);
  if (Array.isArray(value)) return `[${formatItems(value, format)}]`;
  if (value instanceof Set || value instanceof Uint8Array) return `${type} [${formatItems(value, format)}]`;
  if (value instanceof Map) return `Map { ${formatItems(value, ([key, item]) => `${format(key)} => ${format(item)}`)} }`;
  const properties = formatItems(Object.keys(value), (key) => `${key}: ${format(value[key])}`);
  return `${type === "Object" || type === "object" ? "" : `${type} `}${properties ? `{ ${properties} }` : "{}"}`;
}

globalThis.console = {};
LEVELS.forEach((names, level) => {
  for (const name of names) {
    console[name] = (...values) => {
      if (host.hasConsole()) host.writeConsole(level, values.map((value) => formatValue(value)).join(" "));
    };
  }
});
