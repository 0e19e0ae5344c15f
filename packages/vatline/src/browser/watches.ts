// All watches of a client, on one request to `/v1/watches`. A browser opens only six connections to a host.
//
// The request is replaced when the watches change or it fails. Its first results are as fresh as a query, so nothing is lost. While
// the nodes have no room for it, queries take its place. While the browser has none, it ends after its first results, and is repeated.
//
// Invariant: one request at a time delivers values, and it was sent after the previous one had ended. So no value is older than the last.

import { computeRetryDelay, sleepUnlessAborted, waitForCallback } from "../cancellation.js";
import { RefusedError, TimeoutError, isTransient } from "../errors.js";
import { runWithStreamSlot } from "./stream-slots.js";
import { readAnswer, type Answer, type Transport } from "./transport.js";

const MAX_WATCH_COUNT = 10_000;
/** The shortest life of a request, which bounds the repeated queries of a page that keeps changing its watches. */
const MIN_REQUEST_DURATION_MS = 250;
/** A request whose first answers have stopped arriving for this long moves to the next URL. */
const ANSWER_TIMEOUT_MS = 4000;
/** While a new watch waits for a replacement, an established one is awaited for this long beyond twice its last latency. */
const ANSWER_MARGIN_MS = 500;
const ANSWER_CHECK_INTERVAL_MS = 50;
/** A node sends a comment after 5 s of silence. */
const SILENCE_TIMEOUT_MS = 8000;
const POLL_INTERVAL_MS = 1000;
const POLL_CONCURRENCY = 2;
/** The queries in one poll of a client without a slot. Unlike an event stream, they leave their connections reusable. */
const MAX_POLL_QUERY_COUNT = 8;
/** A refusal starts polling only after this many failures, since another node may have room. */
const MIN_POLL_FAILURE_COUNT = 2;

interface Watch {
  request: object;
  timeoutMs: number;
  /** The data of its latest event. */
  data?: string;
  /** A request has included it. */
  isSent?: boolean;
  /** The time from the start of a request to its first answer there. */
  latencyMs?: number;
  /** When a query was last sent for it. */
  queryTime?: number;
  /** Set after it has missed an answer. Until `endTime`, a missing answer neither delays nor causes a replacement. */
  grace?: { durationMs: number; endTime: number };
  wake?: () => void;
}

interface WatchRequest {
  url: string;
  controller: AbortController;
  watches: Watch[];
  unanswered: Set<Watch>;
  startTime: number;
  hasHeaders?: boolean;
  /** When it began, or its headers or a part of a first answer last arrived. */
  progressTime: number;
  /** The client's watches are no longer `watches`. */
  isOutdated: boolean;
  silenceTimer?: ReturnType<typeof setTimeout>;
  wake?: () => void;
}

export class Watches {
  readonly #watches = new Set<Watch>();
  #request: WatchRequest | undefined;
  #isRunning = false;
  #failureCount = 0;
  #lastFailure = "";

  constructor(private readonly transport: Transport) {
    transport.signal.addEventListener("abort", () => {
      this.#request?.controller.abort();
      this.#watches.forEach((watch) => watch.wake?.());
    });
  }

  /** Yields answers, each different from the one before. */
  async *readAnswers(request: object, timeoutMs: number, signal: AbortSignal): AsyncGenerator<Answer> {
    if (this.#watches.size === MAX_WATCH_COUNT) {
      throw new RefusedError({ code: "limit_exceeded", message: `the client has max_watch_count=${MAX_WATCH_COUNT}` });
    }
    const watch: Watch = { request, timeoutMs };
    const isActive = () => !signal.aborted && !this.transport.signal.aborted;
    const waitForEvent = (durationMs: number) => waitForCallback(durationMs, signal, (finish) => (watch.wake = finish));
    const removeWatch = () => this.#watches.delete(watch) && this.#updateRequest();
    this.#watches.add(watch);
    this.#updateRequest();
    // A generator that is suspended at `yield` does not reach its `finally`.
    signal.addEventListener("abort", removeWatch);
    try {
      if (isActive()) await waitForEvent(timeoutMs);
      for (let lastData; isActive(); ) {
        if (watch.data === undefined) {
          if (this.#request) this.transport.avoidUrl(this.#request.url);
          throw new TimeoutError(`no answer within timeout_ms=${timeoutMs}${this.#lastFailure}`);
        }
        if (watch.data === lastData) await waitForEvent(Infinity);
        else yield JSON.parse((lastData = watch.data));
      }
    } finally {
      signal.removeEventListener("abort", removeWatch);
      removeWatch();
    }
  }

  #updateRequest(): void {
    if (this.#request) Object.assign(this.#request, { isOutdated: true }).wake?.();
    if (!this.#isRunning) void this.#sendRequests();
  }

  async #sendRequests(): Promise<void> {
    [this.#isRunning, this.#failureCount] = [true, 0];
    // The watches that a page starts together share the first request.
    await sleepUnlessAborted(0, this.transport.signal);
    while (this.#watches.size > 0 && !this.transport.signal.aborted) {
      const [url, controller, watches] = [this.transport.preferredUrl, new AbortController(), [...this.#watches]];
      const startTime = performance.now();
      const request: WatchRequest = { url, controller, watches, unanswered: new Set(watches), startTime, progressTime: startTime, isOutdated: false };
      for (const watch of watches) watch.isSent = true;
      let [isReplaced, minDelayMs] = [false, 0];
      this.#request = request;
      void this.#waitForReplacement(request).then(() => {
        isReplaced = !controller.signal.aborted;
        controller.abort();
      });
      restartSilenceTimer(request);
      try {
        if (!(await runWithStreamSlot(url, () => this.#readEvents(request)))) {
          await this.#pollWithoutSlot(request);
          minDelayMs = POLL_INTERVAL_MS;
        }
      } catch (error) {
        if (!isReplaced) this.#lastFailure = `; ${url}: ${(error as Error).message}`;
      }
      clearTimeout(request.silenceTimer);
      if (isReplaced) continue;
      controller.abort();
      this.transport.avoidUrl(url);
      await sleepUnlessAborted(Math.max(minDelayMs, computeRetryDelay(++this.#failureCount)), this.transport.signal);
    }
    [this.#isRunning, this.#request] = [false, undefined];
  }

  /** Waits for the first answers even of an outdated request, so that values arrive while a page keeps changing its watches. */
  async #waitForReplacement(request: WatchRequest): Promise<void> {
    const { signal } = request.controller;
    await sleepUnlessAborted(MIN_REQUEST_DURATION_MS, signal);
    while (!signal.aborted) {
      const now = performance.now();
      const awaited = [...request.unanswered].filter((watch) => this.#watches.has(watch) && now >= (watch.grace?.endTime ?? 0));
      if (request.isOutdated && awaited.length === 0) return;
      // A slow query starts over with the replacement, so a first value gets half of its timeout.
      const getTimeout = ({ data, timeoutMs }: Watch) => Math.max(ANSWER_TIMEOUT_MS, data || request.isOutdated ? 0 : timeoutMs / 2);
      if (awaited.some((watch) => now >= request.progressTime + getTimeout(watch))) {
        for (const watch of awaited) {
          const durationMs = 2 * Math.max(ANSWER_TIMEOUT_MS, Math.min(watch.grace?.durationMs ?? 0, watch.timeoutMs / 2));
          watch.grace = { durationMs, endTime: now + durationMs };
        }
        return this.transport.avoidUrl(request.url);
      }
      const unsentTimeouts = [...this.#watches].filter(({ isSent }) => !isSent).map(({ timeoutMs }) => timeoutMs);
      const maxDelayMs = Math.min(...unsentTimeouts) / 2;
      const getDelay = ({ latencyMs = Infinity }: Watch) => Math.min(maxDelayMs, request.hasHeaders ? ANSWER_MARGIN_MS + 2 * latencyMs : Infinity);
      if (unsentTimeouts.length > 0 && awaited.every((watch) => now >= request.progressTime + getDelay(watch))) {
        // Otherwise, constant changes would keep the page on a node that answers nothing.
        if (request.unanswered.size === request.watches.length) this.transport.avoidUrl(request.url);
        return;
      }
      if (request.unanswered.size > 0) await sleepUnlessAborted(ANSWER_CHECK_INTERVAL_MS, signal);
      else await waitForCallback(Infinity, signal, (finish) => (request.wake = finish));
    }
  }

  /** An event stream does not tell a slow query from an unavailable vat, so queries fetch the answers that it lacks. */
  async #pollWithoutSlot(request: WatchRequest): Promise<void> {
    if (request.watches.length > MAX_POLL_QUERY_COUNT) await this.#readEvents(request, true);
    const unanswered = [...request.unanswered];
    unanswered.sort((first, second) => (first.queryTime ?? 0) - (second.queryTime ?? 0));
    await this.#pollWatches(request, unanswered.slice(0, MAX_POLL_QUERY_COUNT));
  }

  /** If `isPoll`, it closes the stream once the first answers have arrived, or have stopped for `POLL_INTERVAL_MS`. */
  async #readEvents(request: WatchRequest, isPoll = false): Promise<void> {
    const { url, watches, controller } = request;
    const response = await this.transport.postJson(`${url}/v1/watches`, watches.map((watch) => watch.request), controller.signal);
    if (!response.ok) {
      const { error } = await readAnswer(response);
      if (!isTransient(error!.code)) {
        // The watches that have a value were acceptable without the others.
        return watches.filter(({ data }) => !data).forEach((watch) => this.#publishData(request, watch, JSON.stringify({ error })));
      }
      if (this.#failureCount >= MIN_POLL_FAILURE_COUNT) await this.#pollWatches(request, watches.filter(({ data }) => data));
      throw new Error(error!.message);
    }
    [request.hasHeaders, request.progressTime] = [true, performance.now()];
    const [reader, decoder] = [response.body!.getReader(), new TextDecoder()];
    let [partialLine, index] = ["", -1];
    const readChunk = async () => {
      if (!isPoll) return reader.read();
      const closeStream = () => void reader.cancel().catch(() => {});
      const remainingMs = request.progressTime + POLL_INTERVAL_MS - performance.now();
      if (request.unanswered.size === 0 || remainingMs <= 0) closeStream();
      const timer = setTimeout(closeStream, Math.max(0, remainingMs));
      return reader.read().finally(() => clearTimeout(timer));
    };
    for (let chunk = await readChunk(); !chunk.done; chunk = await readChunk()) {
      restartSilenceTimer(request);
      const lines = decoder.decode(chunk.value, { stream: true }).split("\n");
      lines[0] = partialLine + lines[0];
      partialLine = lines.pop()!;
      for (const line of lines) {
        if (line.startsWith("id: ")) index = Number(line.slice(4));
        if (!line.startsWith("data: ")) continue;
        if (line.startsWith('data: {"result":')) [this.#failureCount, this.#lastFailure] = [0, ""];
        this.#publishData(request, watches[index]!, line.slice(6));
      }
      if (request.unanswered.has(watches[index]!)) request.progressTime = performance.now();
    }
  }

  /** Sends one query for each of `watches`. The body of its response equals the data of an event. */
  async #pollWatches(request: WatchRequest, watches: Watch[]): Promise<void> {
    const remaining = watches.values();
    const sendQueries = async () => {
      for (const watch of remaining) {
        if (!this.#watches.has(watch)) continue;
        watch.queryTime = performance.now();
        const response = await this.transport.postJson(`${request.url}/v1/query`, watch.request, request.controller.signal);
        const [{ error, outcome }, data] = await Promise.all([readAnswer(response.clone()), response.text()]);
        restartSilenceTimer(request);
        if (!error || outcome || !isTransient(error.code)) this.#publishData(request, watch, data);
      }
    };
    await Promise.all(Array.from({ length: POLL_CONCURRENCY }, sendQueries));
  }

  #publishData(request: WatchRequest, watch: Watch, data: string): void {
    if (request.controller.signal.aborted) return;
    if (request.unanswered.delete(watch)) {
      request.progressTime = performance.now();
      watch.latencyMs = request.progressTime - request.startTime;
    }
    // An error is final, also if the reader has not taken it yet.
    if (!data.startsWith('{"result":')) this.#watches.delete(watch);
    Object.assign(watch, { data, grace: undefined }).wake?.();
  }
}

function restartSilenceTimer(request: WatchRequest): void {
  clearTimeout(request.silenceTimer);
  if (!request.controller.signal.aborted) request.silenceTimer = setTimeout(() => request.controller.abort(), SILENCE_TIMEOUT_MS);
}
