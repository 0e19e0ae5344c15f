// The text of a transaction id: a caller's key as it is, or `vts1_<session in hexadecimal>_<number>`.

import { RefusedError } from "./errors.js";

const MAX_KEY_BYTES = 512;
const NUMBERED_PREFIX = "vts1_";
const SEALED_PREFIX = "vth1_";

export type TransactionId = { session: Buffer; number: number } | { key: string };

export function formatTransactionId(id: TransactionId): string {
  return "key" in id ? id.key : `${NUMBERED_PREFIX}${id.session.toString("hex")}_${id.number}`;
}

/** Returns whether a client or the HTTP API has assigned `id` to a call. */
export function isAssignedId(id: TransactionId): boolean {
  return "session" in id || id.key.startsWith(SEALED_PREFIX);
}

export function parseTransactionId(text: string): TransactionId {
  const [, session, number] = /^vts1_([0-9a-f]{32})_(0|[1-9]\d{0,14})$/.exec(text) ?? [];
  if (session !== undefined) return { session: Buffer.from(session, "hex"), number: Number(number) };
  const byteCount = Buffer.byteLength(text);
  let message;
  if (byteCount < 1 || byteCount > MAX_KEY_BYTES) {
    message = `id must have 1 to ${MAX_KEY_BYTES} bytes, got byte_count=${byteCount}`;
  } else if (text.startsWith(NUMBERED_PREFIX)) {
    message = `id prefix "${NUMBERED_PREFIX}" is reserved for the ids that Vatline assigns`;
  } else if (!text.isWellFormed()) {
    message = "id must not contain a lone surrogate";
  } else {
    return { key: text };
  }
  throw new RefusedError({ code: "invalid_request", message });
}
