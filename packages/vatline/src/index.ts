export { Client } from "./client.js";
export type { CallOptions, CallPreparer, ClientOptions, Outcome, SessionOptions } from "./client.js";
export { loadClientConfig, type ClientConfig } from "./config.js";
export { AbortedError, RefusedError, TimeoutError, UnresolvedError, VatlineError } from "./errors.js";
export { ResultExpiredError, type PreparedCall } from "./prepared-call.js";
export type { FollowOptions, RecordBatch, RecordCursor, RecordedChange, RecordedTurn, RecordedValue } from "./record.js";
export { getToken } from "./reference.js";
export type { ErrorCode, Ref } from "../types/index.js";
