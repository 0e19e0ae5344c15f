// Errors of requests, grouped by what the caller does next.

import type { CallFailure, ErrorCode } from "../types/index.js";
import { shareErrorClass } from "./builds.js";

export interface Failure extends CallFailure {
  /** The TypeScript stack trace of an error that arose in application code. */
  stack?: string;
}

/** Returns false for the refusals that every copy of a request receives. */
export function isTransient(code: ErrorCode): boolean {
  return code === "overloaded" || code === "timeline_unavailable" || code === "timeout";
}

/** Returns true for the refusal of a token or a credential that the cluster may have accepted before. */
export function mayFollowRotation({ code, message }: Failure): boolean {
  return code === "permission_denied" || message.endsWith("; an earlier copy of the call may have committed");
}

/** Returns the retry hint with which an overloaded node ends its message. */
export function parseRetryDelay({ code, message }: Failure): number | undefined {
  const match = code === "overloaded" ? /; retry_after_ms=(\d+)$/.exec(message) : null;
  return match ? Number(match[1]) : undefined;
}

export abstract class VatlineError extends Error {
  static {
    shareErrorClass(this, "VatlineError");
  }

  readonly code: ErrorCode;
  /** Whether the same request, with the same id, can succeed later. */
  abstract readonly isRetryable: boolean;

  constructor({ code, message }: Failure) {
    super(message);
    this.code = code;
  }
}

/** The transaction or query failed and had no effect. This is final for a call's id. */
export class AbortedError extends VatlineError {
  static {
    shareErrorClass(this, "AbortedError");
  }

  override readonly name = "AbortedError";
  readonly isRetryable = false;
  /** The stack trace inside the application, if the error arose there. It needs the operator's credential or `vatline dev`. */
  readonly applicationStack: string | undefined;
  /** The name of the error that the application threw, such as `SoldOutError`. */
  readonly applicationName: string | undefined;
  /** The `data` property of that error. */
  readonly data: unknown;

  constructor(failure: Failure) {
    super(failure);
    this.applicationStack = failure.stack;
    this.applicationName = failure.name;
    this.data = failure.data;
  }
}

/** The request started nothing, nor did another call of this client with its id. If `isRetryable`, send it again later. */
export class RefusedError extends VatlineError {
  static {
    shareErrorClass(this, "RefusedError");
  }

  override readonly name = "RefusedError";
  readonly isRetryable = isTransient(this.code);
  /** How long an overloaded node asks the caller to wait before it sends the request again. */
  readonly retryDelayMs: number | undefined = parseRetryDelay(this);
}

/**
 * No final answer arrived. A call, which has an `id`, may commit: send it again or ask for its outcome. `code` is
 * `timeline_unavailable` or `overloaded` if the client gave up early on a key that another process may have sent.
 */
export class TimeoutError extends VatlineError {
  static {
    shareErrorClass(this, "TimeoutError");
  }

  override readonly name = "TimeoutError";
  readonly isRetryable = true;
  readonly id: string | undefined;
  /** How long an overloaded node asks the caller to wait before it sends the request again. */
  readonly retryDelayMs: number | undefined;

  constructor(cause: string, id?: string, code: ErrorCode = "timeout") {
    super({ code, message: id === undefined ? cause : `${cause}: ${describeCall(id)} may commit` });
    this.id = id;
    this.retryDelayMs = parseRetryDelay({ code, message: cause });
  }
}

/**
 * A token or the credential may have been replaced after another process sent the `id`, so the call may commit or have committed.
 * Send it again or ask for its outcome, with the current ones.
 */
export class UnresolvedError extends VatlineError {
  static {
    shareErrorClass(this, "UnresolvedError");
  }

  override readonly name = "UnresolvedError";
  readonly isRetryable = false;
  readonly id: string;

  constructor(failure: Failure, id: string) {
    super(failure);
    this.id = id;
  }
}

/** The call committed earlier, and the cluster no longer has its result. Do not repeat it under another id. */
export class ResultExpiredError extends Error {
  static {
    shareErrorClass(this, "ResultExpiredError");
  }

  override readonly name = "ResultExpiredError";

  constructor(readonly id: string) {
    super(`${describeCall(id)} has committed, but its result is no longer retained`);
  }
}

/** Omits a numbered id, whose session is a secret: programs log messages and pass them on to their users. */
function describeCall(id: string): string {
  return id.startsWith("vts1_") ? "the call" : `the call with id=${id}`;
}
