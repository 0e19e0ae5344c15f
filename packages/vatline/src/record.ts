// Follows the record of past transactions from a cursor. `docs/record.md` describes it.
//
// One node assembles the pages, and any other can replace it. `crates/client/src/record/messages.rs` defines the messages.

import type { ErrorCode } from "../types/index.js";
import type { Connection } from "./connection.js";
import { RefusedError, VatlineError } from "./errors.js";
import { MAX_FRAME_BYTES, encodeAdminRequest } from "./protocol.js";
import type { Router } from "./router.js";
import { sleep, waitAtMost } from "./timing.js";

/** The longest wait of one request. A node that is cut off from its peers reports that only at the end. */
const WAIT_MS = 5000;
const CHECK_INTERVAL_MS = 2000;
const RETRY_DELAY_MS = 100;
const PAGE_TURN_COUNT = 10_000;
/** A node closes the connection at a larger frame. */
const MAX_REQUEST_BYTES = MAX_FRAME_BYTES - 1024;

/** An application's value in the tagged JSON of the HTTP API. A reference is `{ $ref: { timeline, object, facet? } }`. */
export type RecordedValue = null | boolean | number | string | RecordedValue[] | { [key: string]: RecordedValue };

export interface RecordedChange {
  timeline: number;
  object: string;
  /** `null` if no deploy names the class. */
  class: string | null;
  action:
    | "create"
    | "destroy"
    | "set"
    | "delete"
    | "new_map"
    | "new_list"
    | "move"
    | "create_facet"
    | "revoke_facet"
    | "replace_reference"
    | "revoke_all_facets";
  field?: string;
  /** For `move`, the field that had the collection before the turn. */
  source_field?: string;
  /** The key or index, if the change is to an entry of the collection in `field`. */
  key?: RecordedValue;
  value?: RecordedValue;
  /** The field's earlier value, if it had one of at most 32 bytes. */
  previous?: RecordedValue;
  /** What the turn has added to a `Counter`, unless it has assigned the field. */
  delta?: number;
}

/** One timeline's part of a transaction. The fields from `kind` to `participants` exist only in the turn of the root. */
export interface RecordedTurn {
  timeline: number;
  index: number;
  digest: string;
  /** The same in all turns of one transaction, and in no other turn. */
  transaction: string;
  /** The hybrid clock at the commit. It orders transactions, and is no date. */
  clock: number;
  /** RFC 3339. */
  time: string;
  root: number;
  object: string;
  method: string;
  /** `null` if the transaction committed. Otherwise it changed nothing. */
  error: ErrorCode | null;
  kind?: "call" | "message" | "create_root" | "upgrade" | "replace_reference";
  id?: string;
  facet?: string;
  source?: number;
  arguments?: RecordedValue[];
  result?: RecordedValue;
  failure?: { code: ErrorCode; message: string; stack?: string; name?: string; data?: RecordedValue };
  participants?: number[];
  changes: RecordedChange[];
  /** Values are missing, because the earlier release that committed the turn did not store them. */
  is_truncated?: true;
}

/** Which turns a follower has got. It is plain JSON, and works in every client. Store all of it. */
export interface RecordCursor {
  cluster_id?: string | null;
  /** The index up to which it has got all turns of each timeline that is not in `unlisted`. */
  positions: Record<number, number>;
  /** The last turn that each timeline's leader has verified. It reveals a rollback, which gives its index to another turn. */
  epochs?: Record<number, string>;
  /** The indexes of the turns that it has got beyond `positions`. */
  ahead?: Record<number, number[]>;
  /** Stands for the positions of the vats without recent turns. */
  unlisted?: object;
}

export interface FollowOptions {
  /** The default is the start of every timeline. */
  cursor?: RecordCursor;
  /** The default is all vats, including future ones. */
  timelines?: number[];
  /** Selects the changes of objects of these classes, and the transactions that have one. */
  classes?: string[];
  /** With `false`, a batch can end within a transaction. */
  wholeTransactions?: boolean;
  /** With `false`, the turns of a whole transaction are adjacent, and a timeline's turns can leave the order of their indexes. */
  indexOrder?: boolean;
  /** Whether a batch without turns is yielded, every 5 s, for its `cursor` and `completeUntil`. It is the default with `classes`. */
  includeEmptyBatches?: boolean;
  /** Ends the iteration. */
  signal?: AbortSignal;
}

export interface RecordBatch {
  /** Each timeline's turns are in the order of their indexes, so those of two transactions can interleave. */
  turns: RecordedTurn[];
  /** Covers these turns and all earlier ones. Store it atomically with their effects. */
  cursor: RecordCursor;
  /** In RFC 3339. The cursor is past every transaction with an earlier `time`. It is `null` until the follower has caught up. */
  completeUntil: string | null;
}

interface Page {
  turns: RecordedTurn[];
  cursor: RecordCursor;
  complete_until: string | null;
}

/** A part of a page in JSON Lines. It can begin and end within a line. */
interface Part {
  text: string;
  next: object | null;
}

export class RecordFollower {
  readonly #router: Router;
  readonly #credential: string;
  /** The node that has served the last page, and has read ahead. */
  #connection: Connection | undefined;

  constructor(router: Router, credential = "") {
    this.#router = router;
    this.#credential = credential;
  }

  /** Covers every acknowledged transaction. Throws unless each timeline's leader answers, and each active node. */
  async findEnd(timeoutMs: number): Promise<RecordCursor> {
    return (await this.#readWithRetries({ skip_to_end: true }, timeoutMs))!.cursor;
  }

  /** Throws a retryable error only after `timeoutMs` of nothing but failures. */
  async *readBatches(options: FollowOptions, timeoutMs: number): AsyncGenerator<RecordBatch, void> {
    const { timelines, classes, wholeTransactions, indexOrder, includeEmptyBatches = classes !== undefined, signal } = options;
    const request = {
      timelines,
      classes,
      whole_transactions: wholeTransactions,
      index_order: indexOrder,
      limit: PAGE_TURN_COUNT,
      wait_ms: WAIT_MS,
    };
    let [cursor, completeUntil] = [structuredClone(options.cursor), null as string | null];
    while (!signal?.aborted && !this.#router.isClosed) {
      const page = await waitUnlessAborted(this.#readWithRetries({ ...request, cursor }, timeoutMs, signal), signal).catch((error) => {
        if (!this.#router.isClosed) throw error;
      });
      if (!page) return;
      cursor = page.cursor;
      if ((page.complete_until ?? "") > (completeUntil ?? "")) completeUntil = page.complete_until;
      if (page.turns.length > 0 || includeEmptyBatches) yield { turns: page.turns, cursor: structuredClone(cursor), completeUntil };
    }
  }

  /** Throws the refusal of a node in preference to the failure to reach another. Returns `undefined` after an abort. */
  async #readWithRetries(request: object, timeoutMs: number, signal?: AbortSignal): Promise<Page | undefined> {
    let [deadline, refusal] = [undefined as number | undefined, undefined as VatlineError | undefined];
    for (; !signal?.aborted; await sleep(RETRY_DELAY_MS)) {
      const connection = (this.#connection ??= this.#router.chooseConnection());
      try {
        return await this.#readPage(connection, request);
      } catch (error) {
        if (!(error instanceof VatlineError && error.isRetryable) || this.#router.isClosed) throw error;
        if (connection.isReady) refusal = error;
        if (error.code !== "overloaded") this.#connection = undefined;
        deadline ??= performance.now() + timeoutMs;
        if (performance.now() >= deadline) throw refusal ?? error;
      }
    }
    return undefined;
  }

  /** The whole text of a page can exceed the maximum length of a string. */
  async #readPage(connection: Connection, request: object): Promise<Page> {
    let [page, incompleteLine] = [undefined as Page | undefined, ""];
    for (let step: object | null = { read_batch: request }; step; ) {
      const { text, next } = await this.#readPart(connection, step);
      const lines = text.split("\n");
      lines[0] = incompleteLine + lines[0];
      incompleteLine = lines.pop()!;
      for (const item of lines.map((line) => JSON.parse(line))) {
        if (!page) page = item;
        else if (Array.isArray(item)) page.turns.at(-1)!.changes.push(item[0]);
        else page.turns.push(item);
      }
      step = next && { read_part: next };
    }
    return page!;
  }

  /** It has no timeout while the node answers pings, so that a slow link causes no repeat. */
  async #readPart(connection: Connection, step: object): Promise<Part> {
    const body = encodeAdminRequest({ follow_record: step, credential: this.#credential });
    if (body.length > MAX_REQUEST_BYTES) {
      throw new RefusedError({ code: "limit_exceeded", message: `request of byte_count=${body.length} exceeds max_byte_count=${MAX_REQUEST_BYTES}` });
    }
    const response = (await this.#router.connectToNode(connection)) ? await waitWhileReady(connection, connection.exchange(body)) : undefined;
    if (response?.type === "admin") return JSON.parse(response.json);
    if (response?.type === "refused") throw new RefusedError(response.failure);
    const message = `cannot read the record through node=${connection.node}: ${connection.error ?? "the connection was lost"}`;
    throw new RefusedError(connection.rejection ?? { code: "timeline_unavailable", message });
  }
}

/** Resolves like `promise`, or to `undefined` after two checks in a row at which the node answers no ping. */
async function waitWhileReady<Result>(connection: Connection, promise: Promise<Result>): Promise<Result | undefined> {
  const settled = promise.then((value) => ({ value }));
  for (let silentCount = 0; silentCount < 2; silentCount = connection.isReady ? 0 : silentCount + 1) {
    const result = await waitAtMost(CHECK_INTERVAL_MS, settled);
    if (result) return result.value;
  }
  return undefined;
}

/** Resolves like `promise`, or to `undefined` when `signal` is aborted. */
function waitUnlessAborted<Result>(promise: Promise<Result>, signal: AbortSignal | undefined): Promise<Result | undefined> {
  return new Promise((resolve, reject) => {
    const handleAbort = () => resolve(undefined);
    signal?.addEventListener("abort", handleAbort);
    promise.then(resolve, reject).finally(() => signal?.removeEventListener("abort", handleAbort));
  });
}
