export { Client, type CallOptions, type CallPreparer, type ClientOptions, type Outcome } from "./client.js";
export { loadClientConfig, type ClientConfig } from "./config.js";
export { AbortedError, RefusedError, TimeoutError, VatlineError } from "./errors.js";
export { ResultExpiredError, type PreparedCall } from "./prepared-call.js";
export { getToken } from "./reference.js";
export type { ErrorCode, Ref } from "../types/index.js";
