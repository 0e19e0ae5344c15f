// The client of the HTTP API. It needs only `fetch`, so it runs in browsers, workers and serverless hosts.

import type { Ref, WatchedRef } from "../../types/index.js";
import { DEFAULT_TIMEOUT_MS, createProxy, validateTimeout } from "../api.js";
import type { CallOptions, CallPreparer, ClientOptions, ExtendableCall, Outcome, WatchOptions } from "../api.js";
import { iterateUntilAborted } from "../cancellation.js";
import { AbortedError, RefusedError, ResultExpiredError, TimeoutError, UnresolvedError, isTransient } from "../errors.js";
import { TaskWorker, type ConsumeOptions, type TaskHandler } from "../task-worker.js";
import type { TaskQueue } from "../tasks.js";
import { decodeJson, encodeJson, getToken, tokens } from "./json.js";
import { MAX_HTTP_TIMEOUT_MS, Transport, type Answer, type CallState } from "./transport.js";
import { Watches } from "./watches.js";

export interface BrowserClientOptions extends ClientOptions {
  /** The HTTP addresses of some nodes, or of a proxy in front of them, such as `https://api.shop.example`. */
  urls: readonly string[];
}

interface Invocation {
  ref: string;
  method: string;
  args: unknown;
}

/** A session with a cluster. Its methods are those of `Client` in "vatline/client". */
export class BrowserClient {
  readonly #transport: Transport;
  readonly #watches: Watches;
  readonly #timeoutMs: number;
  /** Drawn at the first call, because some hosts have no randomness while a module loads. */
  #sessionId: string | undefined;
  /** By timeline. Consecutive numbers cost a vat no record of their own. */
  readonly #nextNumbers = new Map<number, number>();

  constructor({ urls, timeoutMs = DEFAULT_TIMEOUT_MS }: BrowserClientOptions) {
    this.#transport = new Transport(urls);
    this.#watches = new Watches(this.#transport);
    this.#timeoutMs = validateTimeout(timeoutMs);
  }

  /** Returns the reference that `token` denotes. Each call of one of its methods is a transaction. */
  getRef<Target>(token: string): Ref<Target> {
    if (!/^vt1_[\w-]{44,}$/.test(token)) {
      const message = 'malformed token: expected the unmodified text of a reference, which starts with "vt1_"';
      throw new RefusedError({ code: "invalid_reference", message });
    }
    const reference = createProxy(async (method, args) => this.#createCall(createInvocation(token, method, args), {}).send());
    tokens.set(reference, token);
    return reference as Ref<Target>;
  }

  /** Returns a reference whose methods run without writes, on one consistent and fresh snapshot. */
  query<Target>(target: Ref<Target>, { timeoutMs = this.#timeoutMs }: ClientOptions = {}): Ref<Target> {
    const [token, limitMs] = [getToken(target as Ref), validateTimeout(timeoutMs)];
    const reference = createProxy(async (method, args) => {
      return this.#readResult(await this.#transport.sendRequest("/v1/query", createInvocation(token, method, args), limitMs));
    });
    tokens.set(reference, token);
    return reference as Ref<Target>;
  }

  /** Returns the methods as live queries. All watches of a client share one connection. */
  watch<Target>(target: Ref<Target>, { timeoutMs = this.#timeoutMs, signal }: WatchOptions = {}): WatchedRef<Target> {
    const [token, limitMs] = [getToken(target as Ref), Math.min(Math.ceil(validateTimeout(timeoutMs)), MAX_HTTP_TIMEOUT_MS)];
    return createProxy((method, args) => {
      const request = { ...createInvocation(token, method, args), timeout_ms: limitMs };
      return iterateUntilAborted(signal, (innerSignal) => this.#readValues(request, limitMs, innerSignal));
    }) as WatchedRef<Target>;
  }

  /** Prepares a call, so that its id is known before it is sent. Every result is retained. */
  prepareCall<Target>(target: Ref<Target>, options: CallOptions = {}): CallPreparer<Target> {
    const token = getToken(target as Ref);
    return createProxy((method, args) => this.#createCall(createInvocation(token, method, args), options)) as CallPreparer<Target>;
  }

  /** Runs `handleTask` at least once for each task of `queue`, until `options.signal` is aborted or the facet is revoked. */
  async consumeTasks<Input, Output>(
    queue: Ref<TaskQueue<Input, Output>>,
    handleTask: NoInfer<TaskHandler<Input, Output>>,
    options: ConsumeOptions = {},
  ): Promise<void> {
    await new TaskWorker(this, () => this.#transport.signal.aborted, queue, handleTask, options).consumeTasks();
  }

  /** Returns the outcome of the call on `target` with `id`. A call that has not arrived is aborted durably. */
  async getOutcome(target: Ref, id: string, { timeoutMs = this.#timeoutMs }: ClientOptions = {}): Promise<Outcome> {
    const answer = await this.#transport.sendRequest("/v1/outcome", { ref: getToken(target), id }, validateTimeout(timeoutMs));
    return checkAnswer(answer).outcome!;
  }

  /** Ends all watches and requests. */
  async close(): Promise<void> {
    this.#transport.close();
  }

  async *#readValues(request: object, timeoutMs: number, signal: AbortSignal): AsyncGenerator<unknown> {
    for await (const answer of this.#watches.readAnswers(request, timeoutMs, signal)) yield this.#readResult(answer);
  }

  #createCall(invocation: Invocation, options: CallOptions): ExtendableCall<unknown> {
    let timeoutMs = validateTimeout(options.timeoutMs ?? this.#timeoutMs);
    const id = options.id ?? this.#allocateId(invocation.ref);
    const call = { id, mayHaveEffect: false };
    let result: Promise<unknown> | undefined;
    const fetchResult = async () => {
      try {
        return this.#readResult(await this.#transport.sendRequest("/v1/call", { ...invocation, id }, timeoutMs, call), call);
      } catch (error) {
        if ((error as TimeoutError).isRetryable) result = undefined;
        throw error;
      }
    };
    return { id, send: () => (result ??= fetchResult()), doubleTimeout: () => void (timeoutMs = validateTimeout(2 * timeoutMs)) };
  }

  #allocateId(token: string): string {
    this.#sessionId ??= Array.from(crypto.getRandomValues(new Uint8Array(32)), (byte) => (byte % 16).toString(16)).join("");
    const timeline = readTimeline(token);
    const number = this.#nextNumbers.get(timeline) ?? 0;
    this.#nextNumbers.set(timeline, number + 1);
    return `vts1_${this.#sessionId}_${number}`;
  }

  #readResult(answer: Answer | string, call?: CallState & { id: string }): unknown {
    return decodeJson(checkAnswer(answer, call).result, (token) => this.getRef(token));
  }
}

function createInvocation(ref: string, method: string, args: unknown[]): Invocation {
  return { ref, method, args: encodeJson(args, "arguments") };
}

/** The timeline is a varint after the first byte of a token. */
function readTimeline(token: string): number {
  const bytes = Array.from(atob(token.slice(4, 12).replaceAll("-", "+").replaceAll("_", "/")), (text) => text.charCodeAt(0)).slice(1);
  return bytes.slice(0, bytes.findIndex((byte) => byte < 0x80) + 1).reduceRight((sum, byte) => sum * 0x80 + (byte & 0x7f), 0);
}

/** Throws unless `answer` is a success. A string is the reason why there is none. */
function checkAnswer(answer: Answer | string, call?: CallState & { id: string }): Answer {
  if (typeof answer === "string") throw new TimeoutError(answer, call?.id);
  const { error, outcome, id } = answer;
  if (answer.result_expired) throw new ResultExpiredError(id!);
  if (!error) return answer;
  if (outcome === "aborted") throw new AbortedError({ ...error, data: decodeJson(error.data, () => undefined) });
  // A node that reports an outage cannot know the other copies of the call.
  if (call && isTransient(error.code)) throw new TimeoutError(error.message, call.id, error.code);
  // The id of `id_reused` belongs to another call for good.
  if (call && (call.mayHaveEffect || id !== undefined) && error.code !== "id_reused") throw new UnresolvedError(error, call.id);
  throw new RefusedError(error);
}
