// Repeats a request until the leader of its timeline answers it.
//
// A copy that was sent to a node is awaited even after another node has taken over, and is never sent to that node
// again while it is outstanding. So suspecting a node that is merely slow does not add to its load.

import type { CallProgress } from "./call-progress.js";
import type { Connection } from "./connection.js";
import { AbortedError, RefusedError, TimeoutError, isTransient, parseRetryDelay, type Failure } from "./errors.js";
import type { CallExpiry, Response } from "./protocol.js";
import type { Route, Router } from "./router.js";

/** A leader that has not answered for this long may have been replaced without knowing it. */
const SLOW_RESPONSE_DELAY_MS = 250;
/** The interval at which a slow request checks its route. */
const ROUTE_CHECK_INTERVAL_MS = 80;
/** Lengthens that interval when many requests wait for one node, whose checks would saturate the event loop. */
const MAX_ROUTE_CHECKS_PER_MS = 10;
/** The interval of searches on behalf of a slow request whose leader commits other calls. */
const BUSY_LEADER_SEARCH_INTERVAL_MS = 1000;
/** The number of copies that follow hints without a delay. */
const IMMEDIATE_COPY_COUNT = 3;
const RESEND_DELAY_MS = 40;
/** A call that may have been proposed cannot report `overloaded`. It is resent after half its age, up to this delay. */
const MAX_OVERLOAD_DELAY_MS = 1000;

export interface Request {
  timeline: number;
  /** Each copy of a call is encoded for its node. */
  body: Buffer | ((expiry: CallExpiry) => Buffer);
  /** Present for a call, the only request with an effect that a refusal would deny. */
  call?: { getId(): string; progress: CallProgress };
}

/** Resolves to the leader's answer. Rejects with a `RefusedError` or a `TimeoutError`. */
export function deliverRequest(router: Router, request: Request, timeoutMs: number): Promise<Response> {
  return new Promise((resolve, reject) => new Delivery(router, request, timeoutMs, resolve, reject).advance());
}

/** Converts a response that is not the success of its request. */
export function convertFailedResponse(response: Response, id?: string): Error {
  if (response.type === "aborted") return new AbortedError(response.failure);
  return new TimeoutError(`the response has the unexpected type=${response.type}`, id);
}

class Delivery {
  readonly #route: Route;
  readonly #startTime = performance.now();
  readonly #outstanding = new Set<Connection>();
  #copyCount = 0;
  #resendTime = 0;
  /** When the last copy was sent or the last search for a slow leader's successor was joined. */
  #actionTime = 0;
  /** When an outstanding copy is next checked for slowness. */
  #checkTime = 0;
  #isSearching = false;
  /** A `timeline_unavailable` that is reported unless the current search finds another leader. */
  #unconfirmedRefusal: { connection: Connection; failure: Failure } | undefined;
  #timer: NodeJS.Timeout | undefined;
  #isFinished = false;

  constructor(
    private readonly router: Router,
    private readonly request: Request,
    private readonly timeoutMs: number,
    private readonly resolve: (response: Response) => void,
    private readonly reject: (error: Error) => void,
  ) {
    this.#route = router.getRoute(request.timeline);
  }

  /** Runs after every event, and sets the timer for the next one. */
  advance(): void {
    if (this.#isFinished) return;
    const [now, deadline] = [performance.now(), this.#startTime + this.timeoutMs];
    if (now >= deadline || this.router.isClosed) return this.#finish(this.#describeExpiry());
    const wakeTime = this.#isSearching ? deadline : Math.min(deadline, this.#sendOrSearch(now) ?? deadline);
    clearTimeout(this.#timer);
    if (!this.#isFinished) this.#timer = setTimeout(() => this.advance(), Math.ceil(wakeTime - now));
  }

  #describeExpiry(): Error {
    const { isClosed } = this.router;
    const hasCause = isClosed || this.#route.outage !== undefined || this.#unconfirmedRefusal !== undefined;
    if (this.#outstanding.size > 0 || !this.#canRefuse() || !hasCause) {
      const cause = isClosed ? "the client is closed" : `no answer within timeout_ms=${this.timeoutMs}`;
      return new TimeoutError(cause, this.request.call?.getId());
    }
    return new RefusedError(
      isClosed ? { code: "invalid_request", message: "the client is closed" } : this.router.describeOutage(this.#route),
    );
  }

  #canRefuse(): boolean {
    return !this.request.call?.progress.mayHaveEffect;
  }

  #markProposed(): void {
    if (this.request.call) this.request.call.progress.mayBeProposed = true;
  }

  #addOutstandingCopies(copyCount: number): void {
    if (this.request.call) this.request.call.progress.outstandingCount += copyCount;
  }

  #finish(result: Response | Error): undefined {
    this.#isFinished = true;
    this.#route.observers.delete(this);
    clearTimeout(this.#timer);
    if (this.#outstanding.size > 0 || !(result instanceof Error)) this.#markProposed();
    this.#addOutstandingCopies(-this.#outstanding.size);
    if (result instanceof Error) this.reject(result);
    else this.resolve(result);
  }

  /** Sends a copy or joins a search, and returns when to be called again if nothing else happens. */
  #sendOrSearch(now: number): number | undefined {
    const [{ leader }, refusal] = [this.#route, this.#unconfirmedRefusal];
    this.#unconfirmedRefusal = undefined;
    if (refusal && (leader ?? refusal.connection) === refusal.connection && this.#canRefuse()) {
      return this.#finish(new RefusedError(refusal.failure));
    }
    if (leader && this.#outstanding.has(leader)) {
      if (leader.isReady) return this.#checkSlowLeader(leader, now);
    } else if (leader && now < this.#resendTime) {
      return this.#resendTime;
    } else if (leader?.sendRequest(this.#encodeCopy(leader), (response) => this.#handleResponse(leader, response))) {
      this.#outstanding.add(leader);
      this.#addOutstandingCopies(1);
      this.#copyCount++;
      this.#actionTime = now;
      return (this.#checkTime = now + SLOW_RESPONSE_DELAY_MS);
    }
    this.#joinSearch();
    if (this.#canRefuse() && this.router.isUnavailable(this.#route, this.#startTime)) {
      void this.router.monitorOutage(this.#route);
      this.#finish(new RefusedError(this.router.describeOutage(this.#route)));
    }
    return undefined;
  }

  #encodeCopy(leader: Connection): Buffer {
    const { body } = this.request;
    return typeof body === "function" ? body(leader.convertDeadline(this.#startTime + this.timeoutMs)) : body;
  }

  /** Searches often if the leader commits nothing, as when it is cut off, and rarely if it is only busy. */
  #checkSlowLeader(leader: Connection, now: number): number {
    this.#route.observers.add(this);
    if (now < this.#checkTime) return this.#checkTime;
    const isSearchDue = now >= this.#actionTime + BUSY_LEADER_SEARCH_INTERVAL_MS;
    if (isSearchDue || now >= leader.lastCommitTime + SLOW_RESPONSE_DELAY_MS) {
      this.#actionTime = now;
      this.#joinSearch();
    }
    return (this.#checkTime =
      now + Math.max(ROUTE_CHECK_INTERVAL_MS, leader.outstandingCount / MAX_ROUTE_CHECKS_PER_MS));
  }

  #joinSearch(search = this.router.joinSearch(this.#route)): void {
    this.#isSearching = true;
    void search.finally(() => {
      this.#isSearching = false;
      this.advance();
    });
  }

  #handleResponse(connection: Connection, response: Response | undefined): void {
    if (this.#isFinished) return;
    this.#outstanding.delete(connection);
    this.#addOutstandingCopies(-1);
    let isResendDelayed = this.#copyCount >= IMMEDIATE_COPY_COUNT;
    if (response === undefined) {
      this.#markProposed();
    } else if (response.type === "interrupted" || response.type === "not_leader") {
      this.router.redirectRoute(this.#route, connection, response.leader);
      if (response.type === "interrupted") this.#markProposed();
      // Hints can form a cycle. A search breaks it, or finds that the timeline is unavailable.
      else if (isResendDelayed) this.#route.leader = undefined;
    } else if (response.type !== "refused") {
      if (this.#copyCount > 1) this.#route.confirmLeader(connection);
      else this.#route.outage = undefined;
      return this.#finish(response);
    } else if (response.failure.code === "timeline_unavailable") {
      // The node may be on the minority side of a partition.
      this.#unconfirmedRefusal = { connection, failure: response.failure };
      this.#joinSearch(this.router.searchAfterRefusal(this.#route, connection.node));
    } else if (
      // The estimate of the node's clock may be too low, so only this client's clock ends a call.
      (response.failure.code === "timeout" && this.request.call) ||
      // The token may have been replaced since an earlier copy was accepted.
      ((isTransient(response.failure.code) || response.failure.code === "invalid_reference") && !this.#canRefuse())
    ) {
      const now = performance.now();
      const backoffMs = Math.min(Math.max((now - this.#startTime) / 2, RESEND_DELAY_MS), MAX_OVERLOAD_DELAY_MS);
      this.#resendTime = now + Math.max(backoffMs, parseRetryDelay(response.failure) ?? 0);
      isResendDelayed = false;
    } else if (response.failure.code === "timeout") {
      // The node has the same timeout, and can notice it first.
      return this.#finish(new TimeoutError(response.failure.message));
    } else {
      this.router.forgetUnknownRoute(this.#route);
      return this.#finish(new RefusedError(response.failure));
    }
    if (isResendDelayed) this.#resendTime = performance.now() + RESEND_DELAY_MS;
    this.advance();
  }
}
