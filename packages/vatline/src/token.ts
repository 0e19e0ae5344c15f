// Tokens: the form of a reference outside the cluster. A token is a credential, so no message here contains one.

import { ByteReader, ByteWriter } from "./bytes.js";
import { RefusedError } from "./errors.js";

export const TOKEN_TAG = 18;
export const FACET_TOKEN_TAG = 19;
export const REVISION_TOKEN_TAG = 21;
const TEXT_PREFIX = "vt1_";

export interface Token {
  timeline: number;
  object: Uint8Array;
  classId: number;
  /** A facet id or the number of a revision, with the nonce of a revision from bit 64 on. */
  facet: bigint | undefined;
  mac: Uint8Array;
}

/** Writes `token` in the value format. */
export function writeToken(writer: ByteWriter, { timeline, object, classId, facet, mac }: Token): ByteWriter {
  const tag = facet === undefined ? TOKEN_TAG : facet >> 64n === 0n ? FACET_TOKEN_TAG : REVISION_TOKEN_TAG;
  const ids = Buffer.alloc(tag === TOKEN_TAG ? 4 : tag === FACET_TOKEN_TAG ? 12 : 20);
  ids.writeUInt32LE(classId);
  if (facet !== undefined) {
    ids.writeBigUInt64LE(BigInt.asUintN(64, facet), 4);
    if (tag === REVISION_TOKEN_TAG) ids.writeBigUInt64LE(facet >> 64n, 12);
  }
  writer.writeByte(tag).writeVarint(timeline);
  return writer.writeBytes(object).writeBytes(ids).writeBytes(mac);
}

function readFacet(reader: ByteReader, tag: number): bigint | undefined {
  if (tag === TOKEN_TAG) return undefined;
  const number = reader.readBytes(8).readBigUInt64LE();
  if (number === 0n) throw new RangeError("facet id is 0");
  return tag === REVISION_TOKEN_TAG ? number | (reader.readBytes(8).readBigUInt64LE() << 64n) : number;
}

/** Reads what follows `tag`. The result is a copy, so that it does not keep a large response alive. */
export function readToken(reader: ByteReader, tag: number): Token {
  return {
    timeline: reader.readVarint(),
    object: new Uint8Array(reader.readBytes(12)),
    classId: reader.readBytes(4).readUInt32LE(),
    facet: readFacet(reader, tag),
    mac: new Uint8Array(reader.readBytes(16)),
  };
}

export function formatToken(token: Token): string {
  return TEXT_PREFIX + writeToken(new ByteWriter(), token).finish().toString("base64url");
}

export function parseToken(text: string): Token {
  try {
    const reader = new ByteReader(Buffer.from(text.slice(TEXT_PREFIX.length), "base64url"));
    const token = readToken(reader, reader.readByte());
    if (formatToken(token) === text && token.timeline < 2 ** 32) return token;
  } catch {
    // A truncated token is reported like any other malformed one.
  }
  const message = `malformed token: expected the unmodified text of a reference, which starts with "${TEXT_PREFIX}"`;
  throw new RefusedError({ code: "invalid_reference", message });
}
