// All watches of a client, on one request to `/v1/watches`. A browser opens only six connections to a host.
//
// The request is replaced when the watches change or it fails. Its first results are as fresh as a query, so nothing is lost.

import { computeRetryDelay, sleepUnlessAborted, waitForCallback } from "../cancellation.js";
import { RefusedError, TimeoutError, isTransient } from "../errors.js";
import { readAnswer, type Answer, type Transport } from "./transport.js";

const MAX_WATCH_COUNT = 10_000;
/** The shortest life of a request, so that its results arrive while a page keeps adding watches. */
const MIN_REQUEST_DURATION_MS = 250;
/** A node sends a comment after 5 s of silence. */
const SILENCE_TIMEOUT_MS = 8000;

interface Watch {
  request: object;
  /** The data of its latest event. */
  data?: string;
  wake?: () => void;
}

export class Watches {
  readonly #watches = new Set<Watch>();
  #isRunning = false;
  #replaceRequest = () => {};
  #lastFailure = "";

  constructor(private readonly transport: Transport) {
    transport.signal.addEventListener("abort", () => this.#watches.forEach((watch) => watch.wake?.()));
  }

  /** Yields answers, each different from the one before. */
  async *readAnswers(request: object, timeoutMs: number, signal: AbortSignal): AsyncGenerator<Answer> {
    if (this.#watches.size === MAX_WATCH_COUNT) {
      throw new RefusedError({ code: "limit_exceeded", message: `the client has max_watch_count=${MAX_WATCH_COUNT}` });
    }
    const watch: Watch = { request };
    const isActive = () => !signal.aborted && !this.transport.signal.aborted;
    const waitForEvent = (durationMs: number) => waitForCallback(durationMs, signal, (finish) => (watch.wake = finish));
    this.#watches.add(watch);
    void this.#updateRequest();
    try {
      if (isActive()) await waitForEvent(timeoutMs);
      for (let lastData; isActive(); ) {
        if (watch.data === undefined) throw new TimeoutError(`no answer within timeout_ms=${timeoutMs}${this.#lastFailure}`);
        if (watch.data === lastData) await waitForEvent(Infinity);
        else yield JSON.parse((lastData = watch.data));
      }
    } finally {
      this.#watches.delete(watch);
      void this.#updateRequest();
    }
  }

  async #updateRequest(): Promise<void> {
    if (this.#isRunning) return this.#replaceRequest();
    this.#isRunning = true;
    // The watches that a page starts together share the first request.
    await sleepUnlessAborted(0, this.transport.signal);
    for (let failureCount = 0; this.#watches.size > 0 && !this.transport.signal.aborted; ) {
      const [url, controller, startTime] = [this.transport.preferredUrl, new AbortController(), performance.now()];
      let isReplaced = false;
      this.#replaceRequest = async () => {
        this.#replaceRequest = () => {};
        await sleepUnlessAborted(Math.max(0, startTime + MIN_REQUEST_DURATION_MS - performance.now()), controller.signal);
        isReplaced = !controller.signal.aborted;
        controller.abort();
      };
      await this.#readEvents(url, controller, () => ([failureCount, this.#lastFailure] = [0, ""])).catch((error: Error) => {
        if (!isReplaced) this.#lastFailure = `; ${url}: ${error.message}`;
      });
      if (isReplaced) continue;
      controller.abort();
      this.transport.avoidUrl(url);
      await sleepUnlessAborted(computeRetryDelay(++failureCount), this.transport.signal);
    }
    this.#isRunning = false;
  }

  async #readEvents(url: string, controller: AbortController, handleProgress: () => void): Promise<void> {
    const watches = [...this.#watches];
    const publishData = (watch: Watch, data: string) => Object.assign(watch, { data }).wake?.();
    const startTimer = () => setTimeout(() => controller.abort(), SILENCE_TIMEOUT_MS);
    let timer = startTimer();
    try {
      const requests = watches.map(({ request }) => request);
      const response = await this.transport.postJson(`${url}/v1/watches`, requests, controller.signal);
      if (!response.ok) {
        const { error } = await readAnswer(response);
        if (isTransient(error!.code)) throw new Error(error!.message);
        // The watches that have a value were acceptable without the others.
        return watches.filter(({ data }) => !data).forEach((watch) => publishData(watch, JSON.stringify({ error })));
      }
      const [reader, decoder] = [response.body!.getReader(), new TextDecoder()];
      let [partialLine, index] = ["", 0];
      for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
        clearTimeout(timer);
        timer = startTimer();
        const lines = decoder.decode(chunk.value, { stream: true }).split("\n");
        lines[0] = partialLine + lines[0];
        partialLine = lines.pop()!;
        for (const line of lines) {
          if (line.startsWith("id: ")) index = Number(line.slice(4));
          if (!line.startsWith("data: ")) continue;
          // An error is final, also if the reader has not taken it yet.
          if (line.startsWith('data: {"result":')) handleProgress();
          else this.#watches.delete(watches[index]!);
          publishData(watches[index]!, line.slice(6));
        }
      }
    } finally {
      clearTimeout(timer);
    }
  }
}
