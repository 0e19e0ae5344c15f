// What the items of a value cannot express. `crates/value/src/annotation.rs` specifies its encoding.

import { ByteWriter } from "./bytes.js";

const ANNOTATION_TAG = 0x1e;

export interface IndexRange {
  start: number;
  end: number;
}

/** Offsets count bytes from the start of the encoded value. */
export interface Annotation {
  /** For each occurrence of an object that several paths lead to, the offset of the first. */
  sharedOffsets: Map<number, number>;
  prototypelessOffsets: number[];
  /** The missing indexes, by the offset of their array. */
  holes: Map<number, IndexRange[]>;
}

export function prependAnnotation({ sharedOffsets, prototypelessOffsets, holes }: Annotation, encoded: Buffer): Buffer {
  if (sharedOffsets.size === 0 && prototypelessOffsets.length === 0 && holes.size === 0) return encoded;
  const writer = new ByteWriter().writeByte(0).writeVarint(sharedOffsets.size);
  for (const [offset, firstOffset] of sortByOffset(sharedOffsets)) writer.writeVarint(offset).writeByte(0).writeVarint(firstOffset);
  writer.writeVarint(prototypelessOffsets.length);
  for (const offset of prototypelessOffsets) writer.writeVarint(offset);
  writer.writeVarint(holes.size);
  for (const [offset, ranges] of sortByOffset(holes)) {
    writer.writeVarint(offset).writeVarint(ranges.length);
    for (const { start, end } of ranges) writer.writeVarint(start).writeVarint(end);
  }
  const [header, annotation] = [Buffer.of(ANNOTATION_TAG, 0, 0, 0, 0), writer.writeByte(0).finish()];
  header.writeUInt32LE(annotation.length, 1);
  return Buffer.concat([header, annotation, encoded]);
}

function sortByOffset<Value>(values: Map<number, Value>): [number, Value][] {
  return [...values].toSorted(([first], [second]) => first - second);
}
