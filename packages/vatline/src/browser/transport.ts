// Repeats an HTTP request on the nodes until one answers it.
//
// One `fetch` can send several copies, because browsers and proxies repeat requests. So no copy is marked as the first.
// A copy is awaited even after another node has got one, and is never sent to the same node again while it is outstanding.

import type { ErrorCode } from "../../types/index.js";
import { computeRetryDelay, waitForCallback } from "../cancellation.js";
import { isTransient, parseRetryDelay, type Failure } from "../errors.js";

/** After this long without a part of an answer, the next node gets a copy. */
const HEDGE_DELAY_MS = 1000;
/** `fetch` does not report the progress of an upload, so a large request first gets the time for this rate. */
const MIN_UPLOAD_BYTES_PER_MS = 200;
/** A request fails when this many nodes have found its timeline unavailable. One alone may be cut off. */
const MAX_REFUSING_NODE_COUNT = 3;
export const MAX_HTTP_TIMEOUT_MS = 3_600_000;
/** By status, the codes of a node's errors that are no outcome. */
const REFUSAL_CODES: Record<number, ErrorCode[]> = {
  400: ["invalid_request", "id_reused", "invalid_value"],
  403: ["invalid_reference", "permission_denied"],
  404: ["invalid_request"],
  413: ["limit_exceeded"],
  429: ["overloaded"],
  503: ["timeline_unavailable"],
  504: ["timeout", "overloaded", "timeline_unavailable"],
};

/** The body of a response, or the data of an event. */
export interface Answer {
  outcome?: "committed" | "aborted";
  /** With an error that is no outcome, it shows that the call may commit. */
  id?: string;
  result?: unknown;
  result_expired?: true;
  error?: Failure;
}

export interface CallState {
  /** A copy may have been proposed, so no refusal is final. */
  mayHaveEffect: boolean;
}

export class Transport {
  readonly #urls: string[];
  readonly #closer = new AbortController();
  readonly #controllers = new Set<AbortController>();

  constructor(urls: readonly string[]) {
    if (!Array.isArray(urls) || urls.length === 0) throw new TypeError("urls must name at least one node");
    const pageUrl = (globalThis as { location?: { href: string } }).location?.href;
    const normalized = urls.map((text) => {
      const { protocol, origin, pathname } = new URL(text, pageUrl);
      if (!/^https?:$/.test(protocol)) throw new TypeError(`url=${text} must start with http:// or https://`);
      return origin + pathname.replace(/\/$/, "");
    });
    // Clients start at different nodes.
    this.#urls = [...normalized.splice(Math.floor(Math.random() * urls.length)), ...normalized];
  }

  /** Aborted by `close`. */
  get signal(): AbortSignal {
    return this.#closer.signal;
  }

  get preferredUrl(): string {
    return this.#urls[0]!;
  }

  avoidUrl(url: string): void {
    this.#urls.push(...this.#urls.splice(this.#urls.indexOf(url), 1));
  }

  close(): void {
    for (const controller of [this.#closer, ...this.#controllers]) controller.abort();
  }

  /** The content type makes a browser ask first, so a node starts no call whose answer the page may not read. */
  postJson(url: string, body: unknown, signal: AbortSignal): Promise<Response> {
    const headers = { "content-type": "application/json" };
    return fetch(`${url}?undefined=tagged`, { method: "POST", headers, body: JSON.stringify(body), signal });
  }

  /** Resolves to the final answer, or to the reason why none has arrived. */
  async sendRequest(path: string, fields: object, timeoutMs: number, call?: CallState): Promise<Answer | string> {
    if (this.signal.aborted) throw new Error("the client is closed");
    const [controller, deadline] = [new AbortController(), performance.now() + timeoutMs];
    const [outstanding, arrivals] = [new Set<string>(), [] as [string, Answer | Error][]];
    let [sendTime, failureCount, refusalCount, cause, wake] = [0, 0, 0, "", () => {}];
    const uploadMs = Math.min(JSON.stringify(fields).length / MIN_UPLOAD_BYTES_PER_MS, timeoutMs / 2);
    const delayCopy = () => (sendTime = Math.max(sendTime, performance.now() + HEDGE_DELAY_MS));
    this.#controllers.add(controller);
    try {
      for (let now = performance.now(); now < deadline && !this.signal.aborted; now = performance.now()) {
        for (const [url, answer] of arrivals.splice(0)) {
          outstanding.delete(url);
          const failure = answer instanceof Error ? undefined : answer.error;
          if (!(answer instanceof Error) && (!failure || answer.outcome || !isTransient(failure.code))) return answer;
          if (call && (!failure || failure.code === "timeout")) call.mayHaveEffect = true;
          if (failure?.code === "timeline_unavailable") refusalCount++;
          const isConfirmed = failure?.code === "overloaded" || refusalCount >= Math.min(this.#urls.length, MAX_REFUSING_NODE_COUNT);
          if (failure && isConfirmed && outstanding.size === 0 && !call?.mayHaveEffect) return answer as Answer;
          this.avoidUrl(url);
          cause = `; ${url}: ${failure?.message ?? `${(answer as Error).message} (the node is unreachable, or its http.allowed_origins lacks this page)`}`;
          sendTime = now + Math.max(computeRetryDelay(++failureCount), (failure && parseRetryDelay(failure)) ?? 0);
        }
        if (now >= sendTime) {
          outstanding.forEach((url) => this.avoidUrl(url));
          const url = this.preferredUrl;
          if (!outstanding.has(url)) {
            const body = { ...fields, timeout_ms: Math.min(Math.ceil(deadline - now), MAX_HTTP_TIMEOUT_MS) };
            outstanding.add(url);
            void this.#fetchAnswer(url + path, body, controller.signal, delayCopy).then((answer) => {
              arrivals.push([url, answer]);
              wake();
            });
          }
          sendTime = now + (HEDGE_DELAY_MS + uploadMs) * outstanding.size;
        }
        await waitForCallback(Math.min(sendTime, deadline) - now, controller.signal, (finish) => (wake = finish));
      }
      return this.signal.aborted ? "the client is closed" : `no answer within timeout_ms=${timeoutMs}${cause}`;
    } finally {
      if (call && outstanding.size > 0) call.mayHaveEffect = true;
      this.#controllers.delete(controller);
      controller.abort();
    }
  }

  async #fetchAnswer(url: string, body: object, signal: AbortSignal, handleProgress: () => void): Promise<Answer | Error> {
    try {
      const response = await this.postJson(url, body, signal);
      const monitor = new TransformStream<Uint8Array, Uint8Array>({
        transform(chunk, output) {
          handleProgress();
          output.enqueue(chunk);
        },
      });
      return await readAnswer(new Response(response.body?.pipeThrough(monitor), { status: response.status }));
    } catch (error) {
      return new Error((error as Error).message);
    }
  }
}

function isOutcome(outcome: unknown): boolean {
  return outcome === "committed" || outcome === "aborted";
}

function isNodeError(status: number, { outcome, error }: Answer): boolean {
  if (typeof error?.code !== "string" || typeof error.message !== "string") return false;
  return outcome === undefined ? (REFUSAL_CODES[status]?.includes(error.code) ?? false) : status === 409 && outcome === "aborted";
}

/** Rejects if the response is not from a node, as the error page of a proxy is. */
export async function readAnswer(response: Response): Promise<Answer> {
  const answer: Answer = Object(await response.json().catch(() => undefined));
  const { status } = response;
  if (response.ok ? "result" in answer || isOutcome(answer.outcome) : isNodeError(status, answer)) return answer;
  throw new Error(`unexpected response with status=${response.status}`);
}
