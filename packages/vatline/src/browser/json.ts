// The tagged JSON of the HTTP API.

import { shareWeakMap } from "../builds.js";
import type { Ref } from "../../types/index.js";
import { RefusedError } from "../errors.js";

const MAX_DEPTH = 100;

export const tokens = shareWeakMap<string>("browserTokens");

/** Returns the text that `BrowserClient.getRef` accepts. Whoever has it can use the object, so store it as a secret. */
export function getToken(reference: Ref): string {
  const token = tokens.get(reference);
  if (token === undefined) throw new TypeError("expected a reference from BrowserClient.getRef or from a result");
  return token;
}

function countPrototypes(object: object): number {
  const prototype = Object.getPrototypeOf(object);
  return prototype === null ? 0 : 1 + countPrototypes(prototype);
}

function hasLoneSurrogate(text: string): boolean {
  return /\p{Surrogate}/u.test(text);
}

export function encodeJson(value: unknown, path: string, depth = 0): unknown {
  const refuseValue = (description: string) =>
    new RefusedError({ code: "invalid_value", message: `${path} is ${description}, which cannot be passed to an object` });
  if (value === null || typeof value === "boolean") return value;
  if (value === undefined) return { $undefined: true };
  if (Object.is(value, -0)) return { $number: "-0" };
  if (typeof value === "number") return Number.isFinite(value) ? value : { $number: `${value}` };
  if (typeof value === "bigint") return { $bigint: `${value}` };
  if (typeof value === "string") {
    return hasLoneSurrogate(value) ? { $utf16: value.split("").map((unit) => unit.charCodeAt(0)) } : value;
  }
  if (typeof value !== "object") throw refuseValue(`a ${typeof value}`);
  if (tokens.has(value)) return { $ref: tokens.get(value) };
  if (depth === MAX_DEPTH) {
    const message = `the arguments have a cycle, or their nesting exceeds max_depth=${MAX_DEPTH}`;
    throw new RefusedError({ code: "limit_exceeded", message });
  }
  const encodeElement = (element: unknown, index: number) => encodeJson(element, `${path}[${index}]`, depth + 1);
  // The tag and the number of prototypes accept a value from another realm, and refuse an instance of a subclass.
  switch (`${Object.prototype.toString.call(value).slice(8, -1)} ${countPrototypes(value)}`) {
    case "Array 2":
      return Array.from(value as unknown[], encodeElement);
    case "Set 2":
      return { $set: Array.from(value as Set<unknown>, encodeElement) };
    case "Map 2":
      return { $map: Array.from(value as Map<unknown, unknown>, (entry, index) => entry.map((part) => encodeElement(part, index))) };
    case "Date 2":
      return { $date: (value as Date).getTime() };
    case "Uint8Array 3":
    case "Uint8Array 4":
      return { $bytes: btoa(Array.from(value as Uint8Array, (byte) => String.fromCharCode(byte)).join("")) };
    case "Object 0":
    case "Object 1": {
      const keys = Object.keys(value);
      const entries = keys.map((key) => [encodeJson(key, path), encodeJson(Reflect.get(value, key), `${path}.${key}`, depth + 1)]);
      // Such a key could be read as a tag.
      const needsTag = keys.some((key) => key.startsWith("$") || hasLoneSurrogate(key));
      return needsTag ? { $object: entries } : Object.fromEntries(entries);
    }
    default:
      throw refuseValue(`an instance of ${value.constructor?.name}`);
  }
}

export function decodeJson(json: unknown, createReference: (token: string) => unknown): unknown {
  if (typeof json !== "object" || json === null) return json;
  const decodeChild = (child: unknown) => decodeJson(child, createReference);
  if (Array.isArray(json)) return json.map(decodeChild);
  const entries = Object.entries(json);
  const [tag, content] = entries.length === 1 ? entries[0]! : [];
  switch (tag) {
    case "$ref":
      return createReference(content);
    case "$undefined":
      return undefined;
    case "$number":
      return Number(content);
    case "$bigint":
      return BigInt(content);
    case "$utf16":
      return content.map((unit: number) => String.fromCharCode(unit)).join("");
    case "$bytes":
      return Uint8Array.from(atob(content), (character) => character.charCodeAt(0));
    case "$date":
      return new Date(content ?? NaN);
    case "$set":
      return new Set(content.map(decodeChild));
    case "$map":
      return new Map(content.map(decodeChild));
    case "$object":
      return Object.fromEntries(content.map(decodeChild));
    default:
      return Object.fromEntries(entries.map(([key, child]) => [key, decodeChild(child)]));
  }
}
