export type { CallOptions, CallPreparer, ClientOptions, Outcome, PreparedCall, WatchOptions } from "./api.js";
export { Client, type SessionOptions } from "./client.js";
export { loadClientConfig, type ClientConfig } from "./config.js";
export { AbortedError, RefusedError, ResultExpiredError, TimeoutError, UnresolvedError, VatlineError } from "./errors.js";
export type { FollowOptions, RecordBatch, RecordCursor, RecordedChange, RecordedTurn, RecordedValue } from "./record.js";
export { getToken } from "./reference.js";
export type { ErrorCode, Ref, WatchedRef } from "../types/index.js";
export { TaskFailure, type ConsumeOptions, type TaskContext, type TaskHandler } from "./task-worker.js";
