export type { CallOptions, CallPreparer, ClientOptions, Outcome, PreparedCall, WatchOptions } from "../api.js";
export { AbortedError, RefusedError, ResultExpiredError, TimeoutError, UnresolvedError, VatlineError } from "../errors.js";
export { BrowserClient, type BrowserClientOptions } from "./client.js";
export { getToken } from "./json.js";
export type { ErrorCode, Ref, WatchedRef } from "../../types/index.js";
export { TaskFailure, type ConsumeOptions, type TaskContext, type TaskHandler } from "../task-worker.js";
