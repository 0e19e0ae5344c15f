// The binary value format. `crates/value/src/tag.rs` specifies it. Nodes accept only the canonical encoding.

import { inspect, isDeepStrictEqual, types } from "node:util";

import { prependAnnotation, type Annotation, type IndexRange } from "./annotation.js";
import { ByteReader, ByteWriter } from "./bytes.js";
import { RefusedError } from "./errors.js";
import { findToken } from "./reference.js";
import { FACET_TOKEN_TAG, REVISION_TOKEN_TAG, TOKEN_TAG, readToken, writeToken, type Token } from "./token.js";

const MAX_DEPTH = 100;
const MAX_LISTED_BYTES = 4096;
/** Shows every own property of a `Uint8Array` except its bytes. */
const PROPERTY_OPTIONS = { showHidden: true, maxArrayLength: 0, depth: 0, customInspect: false };

const enum Tag {
  Undefined,
  Null,
  False,
  True,
  Integer,
  Float,
  BigInt,
  NegativeBigInt,
  String,
  Bytes,
  Date,
  InvalidDate,
  Array,
  Object,
  Map,
  Set,
  // Each of these starts a range that holds a count, a length or an integer.
  ShortArray = 0x20,
  ShortObject = 0x30,
  ShortString = 0x40,
  SmallInteger = 0x80,
}

const CANONICAL_NAN = Uint8Array.of(0, 0, 0, 0, 0, 0, 0xf8, 0x7f);

/** Encodes `value`. An error names the part that cannot be passed, by its path from `rootName`. */
export function encodeValue(value: unknown, rootName: string): Buffer {
  const writer = new ByteWriter();
  const path: (string | number)[] = [];
  const annotation: Annotation = { sharedOffsets: new Map(), prototypelessOffsets: [], holes: new Map() };
  const firstOffsets = new Map<object, number>();
  let isInLaterOccurrence = false;

  function writeCount(count: number, tag: Tag, shortTag: Tag, shortLimit: number): void {
    if (count < shortLimit) writer.writeByte(shortTag + count);
    else writer.writeByte(tag).writeVarint(count);
  }

  function writeText(text: string): void {
    const bytes = encodeWtf8(text);
    writeCount(bytes.length, Tag.String, Tag.ShortString, 64);
    writer.writeBytes(bytes);
  }

  function writeChild(key: string | number, child: unknown): void {
    path.push(key);
    writeValue(child);
    path.pop();
  }

  function refuseValue(description: string): never {
    const keys = path.map((key) => (typeof key === "number" ? `[${key}]` : `.${key}`));
    const message = `${rootName}${keys.join("")} is ${description}, which cannot be passed to an object`;
    throw new RefusedError({ code: "invalid_value", message });
  }

  function writeProperty(object: object, key: string | number): void {
    const descriptor = Object.getOwnPropertyDescriptor(object, key);
    path.push(key);
    if (descriptor && !("value" in descriptor)) refuseValue("a getter or a setter");
    writeValue(Reflect.get(object, key));
    path.pop();
  }

  /** Refuses an instance of a subclass, and a property that is not part of the contents. */
  function checkBuiltIn(object: object, extraKey: string | symbol | undefined): void {
    // Counting the prototypes also accepts a value from another realm.
    const expectedCount = Buffer.isBuffer(object) ? 4 : types.isUint8Array(object) ? 3 : 2;
    if (countPrototypes(object) !== expectedCount) refuseValue(`an instance of ${object.constructor?.name}`);
    refuseExtraKey(extraKey);
  }

  function refuseExtraKey(key: string | symbol | undefined): void {
    if (key === undefined) return;
    path.push(String(key));
    refuseValue("a property beside the contents of its value");
  }

  function writeArray(array: unknown[]): void {
    checkBuiltIn(array, findNonIndexKey(array));
    const [offset, holes] = [writer.length, [] as IndexRange[]];
    writeCount(array.length, Tag.Array, Tag.ShortArray, 16);
    for (let index = 0; index < array.length; index++) {
      writeProperty(array, index);
      if (Object.hasOwn(array, index)) continue;
      if (holes.at(-1)?.end === index) holes.at(-1)!.end++;
      else holes.push({ start: index, end: index + 1 });
    }
    if (holes.length > 0) annotation.holes.set(offset, holes);
  }

  function writeContainer(container: object): void {
    if (path.length === MAX_DEPTH) {
      const message = `${rootName} has a cycle, or its nesting exceeds max_depth=${MAX_DEPTH}`;
      throw new RefusedError({ code: "limit_exceeded", message });
    }
    const prototype = Object.getPrototypeOf(container);
    if (Array.isArray(container)) {
      writeArray(container);
    } else if (types.isMap(container)) {
      checkBuiltIn(container, findLastKey(container));
      writer.writeByte(Tag.Map).writeVarint(container.size);
      [...container].forEach((entry, index) => entry.forEach((part) => writeChild(index, part)));
    } else if (types.isSet(container)) {
      checkBuiltIn(container, findLastKey(container));
      writer.writeByte(Tag.Set).writeVarint(container.size);
      [...container].forEach((element, index) => writeChild(index, element));
    } else if (prototype === null || Object.getPrototypeOf(prototype) === null) {
      refuseExtraKey(findSymbolKey(container));
      if (prototype === null) annotation.prototypelessOffsets.push(writer.length);
      const keys = Object.keys(container);
      writeCount(keys.length, Tag.Object, Tag.ShortObject, 16);
      for (const key of keys) {
        writeText(key);
        writeProperty(container, key);
      }
    } else {
      refuseValue(`an instance of ${prototype.constructor?.name}`);
    }
  }

  function writeValue(value: unknown): void {
    if (value === undefined) writer.writeByte(Tag.Undefined);
    else if (value === null) writer.writeByte(Tag.Null);
    else if (typeof value === "boolean") writer.writeByte(value ? Tag.True : Tag.False);
    else if (typeof value === "number") writeNumber(writer, value);
    else if (typeof value === "bigint") writeBigInt(writer, value);
    else if (typeof value === "string") writeText(value);
    else if (typeof value !== "object") refuseValue(`a ${typeof value}`);
    else {
      const token = findToken(value);
      if (token === undefined) writeOccurrence(value);
      else writeToken(writer, token);
    }
  }

  function writeOccurrence(object: object): void {
    const [firstOffset, wasInLaterOccurrence] = [firstOffsets.get(object), isInLaterOccurrence];
    if (firstOffset === undefined) firstOffsets.set(object, writer.length);
    else if (!isInLaterOccurrence) annotation.sharedOffsets.set(firstOffset, firstOffset).set(writer.length, firstOffset);
    isInLaterOccurrence ||= firstOffset !== undefined;
    writeObject(object);
    isInLaterOccurrence = wasInLaterOccurrence;
    const hiddenKey = findHiddenData(object);
    if (hiddenKey === undefined) return;
    path.push(String(hiddenKey));
    refuseValue("a property that is not enumerable");
  }

  function writeObject(value: object): void {
    if (types.isUint8Array(value)) {
      // Unlike listing the keys, the comparison creates no string for each byte.
      checkBuiltIn(value, isDeepStrictEqual(value, value.subarray()) ? undefined : findNonIndexKey(value));
      writer.writeByte(Tag.Bytes).writeSizedBytes(value);
    } else if (types.isDate(value)) {
      checkBuiltIn(value, findLastKey(value));
      writeDate(writer, value.getTime());
    } else {
      writeContainer(value);
    }
  }

  writeValue(value);
  return prependAnnotation(annotation, writer.finish());
}

function countPrototypes(object: object): number {
  const prototype = Object.getPrototypeOf(object);
  return prototype === null ? 0 : 1 + countPrototypes(prototype);
}

/** Returns the key of a property that is not enumerable, unless it only attaches a library's methods to the data. */
function findHiddenData(object: object): string | symbol | undefined {
  // Listing the keys would create a string for each byte.
  const isLarge = types.isUint8Array(object) && object.length > MAX_LISTED_BYTES;
  if (isLarge && inspect(object, PROPERTY_OPTIONS) === inspect(object.subarray(), PROPERTY_OPTIONS)) return undefined;
  const keys = Reflect.ownKeys(object);
  // The indexes of an array precede its length.
  return keys.slice(Array.isArray(object) ? keys.lastIndexOf("length") + 1 : 0).find((key) => {
    if (Object.prototype.propertyIsEnumerable.call(object, key)) return false;
    const { value } = Object.getOwnPropertyDescriptor(object, key)!;
    const members = typeof value === "object" && value !== null ? Object.values(Object.getOwnPropertyDescriptors(value)) : [];
    return [{ value }, ...members].every((member) => typeof member.value !== "function");
  });
}

function findSymbolKey(object: object): symbol | undefined {
  return Object.getOwnPropertySymbols(object).find((key) => Object.getOwnPropertyDescriptor(object, key)?.enumerable);
}

function findLastKey(object: object): string | symbol | undefined {
  return findSymbolKey(object) ?? Object.keys(object).at(-1);
}

/** Relies on indexes preceding all other keys. */
function findNonIndexKey(array: unknown[] | Uint8Array): string | symbol | undefined {
  const key = findLastKey(array);
  return typeof key === "string" && /^(0|[1-9]\d*)$/.test(key) && Number(key) < array.length ? undefined : key;
}

function writeNumber(writer: ByteWriter, number: number): void {
  if (Number.isNaN(number)) writer.writeByte(Tag.Float).writeBytes(CANONICAL_NAN);
  else if (!Number.isSafeInteger(number) || Object.is(number, -0)) writer.writeByte(Tag.Float).writeFloat(number);
  else if (number >= 0 && number < 128) writer.writeByte(Tag.SmallInteger + number);
  else writer.writeByte(Tag.Integer).writeSignedVarint(number);
}

function writeBigInt(writer: ByteWriter, integer: bigint): void {
  const digits = integer === 0n ? "" : (integer < 0n ? -integer : integer).toString(16);
  const magnitude = Buffer.from(digits.length % 2 === 0 ? digits : `0${digits}`, "hex").reverse();
  writer.writeByte(integer < 0n ? Tag.NegativeBigInt : Tag.BigInt).writeSizedBytes(magnitude);
}

function writeDate(writer: ByteWriter, timeMs: number): void {
  if (Number.isNaN(timeMs)) writer.writeByte(Tag.InvalidDate);
  else writer.writeByte(Tag.Date).writeSignedVarint(timeMs);
}

/** Decodes a value from a node. Each token becomes the result of `createReference`. */
export function decodeValue(encoded: Buffer, createReference: (token: Token) => unknown): unknown {
  const reader = new ByteReader(encoded);
  const readPair = () => [readValue(), readValue()] as [string, unknown];
  const readMagnitude = () => BigInt(`0x0${Buffer.from(reader.readSizedBytes()).reverse().toString("hex")}`);

  function readValue(): unknown {
    const tag = reader.readByte();
    if (tag >= Tag.SmallInteger) return tag - Tag.SmallInteger;
    if (tag >= Tag.ShortString) return decodeWtf8(reader.readBytes(tag - Tag.ShortString));
    // `fromEntries` defines the key "__proto__" as an ordinary property.
    if (tag >= Tag.ShortObject) return Object.fromEntries(reader.readSequence(readPair, tag - Tag.ShortObject));
    if (tag >= Tag.ShortArray) return reader.readSequence(readValue, tag - Tag.ShortArray);
    switch (tag) {
      case Tag.Undefined:
        return undefined;
      case Tag.Null:
        return null;
      case Tag.False:
      case Tag.True:
        return tag === Tag.True;
      case Tag.Integer:
        return reader.readSignedVarint();
      case Tag.Float:
        return reader.readBytes(8).readDoubleLE();
      case Tag.BigInt:
        return readMagnitude();
      case Tag.NegativeBigInt:
        return -readMagnitude();
      case Tag.String:
        return decodeWtf8(reader.readSizedBytes());
      case Tag.Bytes:
        return new Uint8Array(reader.readSizedBytes());
      case Tag.Date:
        return new Date(reader.readSignedVarint());
      case Tag.InvalidDate:
        return new Date(NaN);
      case Tag.Array:
        return reader.readSequence(readValue);
      case Tag.Object:
        return Object.fromEntries(reader.readSequence(readPair));
      case Tag.Map:
        return new Map(reader.readSequence(readPair));
      case Tag.Set:
        return new Set(reader.readSequence(readValue));
      case TOKEN_TAG:
      case FACET_TOKEN_TAG:
      case REVISION_TOKEN_TAG:
        return createReference(readToken(reader, tag));
      default:
        throw new RangeError(`value has the unknown tag=${tag}`);
    }
  }

  const value = readValue();
  reader.finish();
  return value;
}

/** WTF-8 is UTF-8 in which a lone surrogate takes 3 bytes. */
function encodeWtf8(text: string): Buffer {
  if (text.isWellFormed()) return Buffer.from(text);
  // The parts at odd indexes are the lone surrogates.
  const parts = text.split(/(\p{Surrogate})/u).map((part, index) => {
    const unit = part.charCodeAt(0);
    return index % 2 === 0 ? Buffer.from(part) : Buffer.of(0xed, 0x80 | ((unit >> 6) & 0x3f), 0x80 | (unit & 0x3f));
  });
  return Buffer.concat(parts);
}

function decodeWtf8(bytes: Buffer): string {
  let text = "";
  let start = 0;
  for (let offset = bytes.indexOf(0xed); offset >= 0; offset = bytes.indexOf(0xed, offset + 1)) {
    const [high = 0, low = 0] = bytes.subarray(offset + 1, offset + 3);
    if (high < 0xa0) continue;
    text += bytes.toString("utf8", start, offset) + String.fromCharCode(0xd000 | ((high & 0x3f) << 6) | (low & 0x3f));
    start = offset + 3;
  }
  return text + bytes.toString("utf8", start);
}
