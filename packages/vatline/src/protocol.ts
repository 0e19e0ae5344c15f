// The messages of the binary protocol in postcard. `crates/model/src/client.rs` specifies them.

import type { ErrorCode } from "../types/index.js";
import { ByteReader, ByteWriter } from "./bytes.js";
import type { Failure } from "./errors.js";
import type { Token } from "./token.js";
import type { TransactionId } from "./transaction-id.js";
import { decodeValue } from "./value.js";

const PROTOCOL_VERSION = 2;
const FORWARDING_FEATURE = 1;
export const MAX_FRAME_BYTES = 32 << 20;

/** In the order of the wire format. */
export const ERROR_CODES: readonly ErrorCode[] = [
  "application_error",
  "counter_out_of_bounds",
  "invalid_argument",
  "invalid_value",
  "method_not_allowed",
  "permission_denied",
  "reference_revoked",
  "object_destroyed",
  "unawaited_call",
  "limit_exceeded",
  "read_only",
  "cancelled",
  "timeline_unavailable",
  "invalid_request",
  "id_reused",
  "invalid_reference",
  "overloaded",
  "timeout",
  "error_expired",
  "record_expired",
];

const enum RequestType {
  Query = 1,
  Outcome,
  Acknowledge,
  Topology,
  Ping,
  Admin,
  TimedCall,
  Forward,
  ReadClock,
  DeadlineCall,
  Watch,
}

/** `deadlineMs` is in the node's clock. `timeoutMs` counts from the arrival, for a node of release 0.2.0. */
export type CallExpiry = { deadlineMs: number } | { timeoutMs: number };

export interface Invocation {
  target: Token;
  method: string;
  encodedArguments: Buffer;
}

export interface Topology {
  nodes: { id: number; address: string }[];
  firstTimeline: number;
  /** The replicas of consecutive timelines, with the preferred leader first. */
  replicas: number[][];
}

export type Response =
  | { type: "committed"; result: Buffer | undefined; isRetained: boolean }
  | { type: "aborted"; failure: Failure; isRetained: boolean }
  | { type: "query_result"; result: Buffer }
  | { type: "outcome"; isCommitted: boolean }
  | { type: "refused"; failure: Failure }
  | { type: "not_leader" | "interrupted"; leader: number | undefined }
  | { type: "topology"; topology: Topology }
  | { type: "done" }
  | { type: "admin"; json: string }
  | { type: "clock"; timeMs: number }
  | { type: "watch_result"; digest: Buffer; result: Buffer };

export const PING = Buffer.of(RequestType.Ping);
export const READ_CLOCK = Buffer.of(RequestType.ReadClock);

export function encodeHello(operatorCredential: string | undefined): Buffer {
  const writer = new ByteWriter().writeVarint(PROTOCOL_VERSION);
  return (operatorCredential ? writer.writeByte(1).writeString(operatorCredential.trim()) : writer.writeByte(0)).finish();
}

export function encodeAdminRequest(request: object): Buffer {
  return new ByteWriter().writeByte(RequestType.Admin).writeString(JSON.stringify(request)).finish();
}

export function encodeCall(
  invocation: Invocation,
  id: TransactionId,
  isRetained: boolean,
  acknowledged: number[],
  expiry: CallExpiry,
): Buffer {
  const [type, timeMs] =
    "deadlineMs" in expiry ? [RequestType.DeadlineCall, expiry.deadlineMs] : [RequestType.TimedCall, expiry.timeoutMs];
  const writer = new ByteWriter().writeByte(type).writeByte(Number(isRetained));
  writeNumbers(writeInvocation(writeId(writer, id), invocation), acknowledged);
  return writer.writeVarint(Math.ceil(timeMs)).finish();
}

export function encodeQuery(invocation: Invocation, timeoutMs: number): Buffer {
  const writer = writeInvocation(new ByteWriter().writeByte(RequestType.Query), invocation);
  return writer.writeVarint(Math.ceil(timeoutMs)).finish();
}

export function encodeWatch(invocation: Invocation, timeoutMs: number, knownDigest?: Buffer): Buffer {
  const writer = writeInvocation(new ByteWriter().writeByte(RequestType.Watch), invocation).writeVarint(Math.ceil(timeoutMs));
  return (knownDigest ? writer.writeByte(1).writeBytes(knownDigest) : writer.writeByte(0)).finish();
}

export function encodeOutcomeRequest(target: Token, id: TransactionId): Buffer {
  return writeId(writeTarget(new ByteWriter().writeByte(RequestType.Outcome), target), id).finish();
}

export function encodeAcknowledgement(timeline: number, session: Buffer, numbers: number[]): Buffer {
  const writer = new ByteWriter().writeByte(RequestType.Acknowledge).writeVarint(timeline).writeBytes(session);
  return writeNumbers(writer, numbers).finish();
}

export function encodeTopologyRequest(firstTimeline: number, timelineCount: number): Buffer {
  const writer = new ByteWriter().writeByte(RequestType.Topology);
  return writer.writeVarint(firstTimeline).writeVarint(timelineCount).finish();
}

export function encodeForwardRequest(node: number, body: Buffer): Buffer {
  return new ByteWriter().writeByte(RequestType.Forward).writeVarint(node).writeSizedBytes(body).finish();
}

function writeTarget(writer: ByteWriter, { timeline, object, classId, facet, mac }: Token): ByteWriter {
  writer.writeVarint(timeline).writeBytes(object).writeVarint(classId);
  if (facet === undefined) writer.writeByte(0);
  else writer.writeByte(1).writeBigVarint(facet);
  return writer.writeBytes(mac);
}

function writeInvocation(writer: ByteWriter, { target, method, encodedArguments }: Invocation): ByteWriter {
  return writeTarget(writer, target).writeString(method).writeSizedBytes(encodedArguments);
}

function writeId(writer: ByteWriter, id: TransactionId): ByteWriter {
  if ("key" in id) return writer.writeByte(1).writeString(id.key);
  return writer.writeByte(0).writeBytes(id.session).writeVarint(id.number);
}

function writeNumbers(writer: ByteWriter, numbers: number[]): ByteWriter {
  writer.writeVarint(numbers.length);
  for (const number of numbers) writer.writeVarint(number);
  return writer;
}

/** `rejection` is the reason why the node closes the connection, if it does. */
export function decodeWelcome(frame: Buffer): { rejection?: Failure; canForward: boolean; timeMs?: number | undefined } {
  const reader = new ByteReader(frame);
  const rejection = reader.readOption(() => readFailure(reader));
  if (rejection) return { rejection, canForward: false };
  const featuresOffset = 1 + new ByteWriter().writeVarint(reader.readVarint()).length;
  const clockBytes = frame.subarray(featuresOffset + 1);
  const timeMs = clockBytes.length > 0 ? new ByteReader(clockBytes).readVarint() : undefined;
  return { canForward: ((frame[featuresOffset] ?? 0) & FORWARDING_FEATURE) !== 0, timeMs };
}

export function decodeResponse(frame: Buffer): { requestId: number; response: Response } {
  const reader = new ByteReader(frame);
  const decoded = { requestId: reader.readVarint(), response: readResponseBody(reader) };
  reader.finish();
  return decoded;
}

function readResponseBody(reader: ByteReader): Response {
  const readId = () => reader.readVarint();
  const variant = reader.readVarint();
  switch (variant) {
    case 0:
      return {
        type: "committed",
        result: reader.readOption(() => reader.readSizedBytes()),
        isRetained: reader.readBoolean(),
      };
    case 1:
      return { type: "aborted", failure: readFailure(reader), isRetained: reader.readBoolean() };
    case 2:
      return { type: "query_result", result: reader.readSizedBytes() };
    case 3:
      return { type: "outcome", isCommitted: reader.readBoolean() };
    case 4:
      return { type: "refused", failure: readFailure(reader) };
    case 5:
      return { type: "not_leader", leader: reader.readOption(readId) };
    case 6:
      return { type: "interrupted", leader: reader.readOption(readId) };
    case 7: {
      const nodes = reader.readSequence(() => ({ id: readId(), address: reader.readString() }));
      const firstTimeline = readId();
      const replicas = reader.readSequence(() => reader.readSequence(readId));
      return { type: "topology", topology: { nodes, firstTimeline, replicas } };
    }
    case 8:
      return { type: "done" };
    case 9:
      return { type: "admin", json: reader.readString() };
    case 10:
      return { type: "clock", timeMs: reader.readVarint() };
    case 11:
      return { type: "watch_result", digest: reader.readBytes(16), result: reader.readSizedBytes() };
    default:
      throw new RangeError(`response has the unknown variant=${variant}`);
  }
}

function readFailure(reader: ByteReader): Failure {
  const index = reader.readVarint();
  const code = ERROR_CODES[index];
  if (code === undefined) throw new RangeError(`response has the unknown error code=${index}`);
  const message = reader.readString();
  const variant = reader.readVarint();
  switch (variant) {
    case 0:
      return { code, message };
    case 1:
      return { code, message, stack: reader.readString() };
    case 2: {
      const [stack, name] = [reader.readOption(() => reader.readString()), reader.readString()];
      // The data of an error has no references.
      const data = reader.readOption(() => decodeValue(reader.readSizedBytes(), () => undefined));
      return { code, message, stack, name, data };
    }
    default:
      throw new RangeError(`failure has the unknown variant=${variant}`);
  }
}

