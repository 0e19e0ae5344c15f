// Follows the record of past transactions from a cursor. `docs/record.md` describes it.
//
// A step asks the leaders for their last turns, reads pages up to those, and then has the leaders verify the cursor and those
// last turns. Only then does it yield the pages, so no rollback before or during the step goes unnoticed.
//
// A turn stays on the nodes that committed it, also when its timeline moves. So a page comes from the node that had the
// last one, or else from any node, or else from the archive.

import type { ErrorCode } from "../types/index.js";
import type { Connection } from "./connection.js";
import { RefusedError, VatlineError } from "./errors.js";
import { MAX_ACTIVATED_VAT_COUNT, compareIdleVats, listIdleVats, type IdleReport } from "./idle-vats.js";
import { encodeAdminRequest, encodeForwardRequest, getHost } from "./protocol.js";
import type { Router } from "./router.js";
import { sleep, waitAtMost } from "./timing.js";

/** A silent node loses its leaderships, so it must not hold up the other timelines for long. */
const POLL_TIMEOUT_MS = 1000;
/** For a node that answers pings, since asking others instead would multiply the work. A silent one is disconnected earlier. */
const READ_TIMEOUT_MS = 60_000;
/** A read gets that time again while its connection receives more than pings. The 64 pages of a step then arrive at 0.6 Mbit/s. */
const MAX_READ_EXTENSION_COUNT = 15;
const MIN_EXTENSION_BYTES = 256 << 10;
/** Covers an election. */
const LEADER_TIMEOUT_MS = 3000;
/** How long the search for the end waits for leaders, and for prepared transactions to become turns. */
const DECISION_TIMEOUT_MS = 10_000;
/** How long a step waits for the leaders of the idle vats that it has activated. They stay active for 2.5 s. */
const ACTIVATION_TIMEOUT_MS = 2000;
/** The time between two pages of idle vats in a search for the end, in which earlier ones become idle again. */
const PAGE_INTERVAL_MS = 2000;
/** How many backlogs get their current leaders at a time. */
const LEADER_PAGE_SIZE = 1024;
const POLL_INTERVAL_MS = 100;
const PAGE_TURN_COUNT = 1000;
const MAX_CONCURRENT_TIMELINES = 64;
/** How often an idle follower has a majority confirm every leader. */
const CONFIRMATION_INTERVAL_MS = 5000;
/** Precedes the first turn of every timeline. */
const START_TURN_ID = "0-0000000000000000";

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

/** How far a follower has read. It is plain JSON, and works in every client. */
export interface RecordCursor {
  cluster_id?: string | null;
  /** The index of the last turn that was read in each timeline. */
  positions: Record<number, number>;
  /** The last turn that each timeline's leader has verified. It reveals a rollback, which gives its index to another turn. */
  epochs?: Record<number, TurnId>;
}

/** A turn's index, a hyphen, and the random epoch of the leadership that recorded it. */
type TurnId = string;

export interface FollowOptions {
  /** The default is the start of every timeline. */
  cursor?: RecordCursor;
  /** The default is all vats, including future ones. */
  timelines?: number[];
  /** Ends the iteration. */
  signal?: AbortSignal;
}

export interface RecordBatch {
  turns: RecordedTurn[];
  /** Covers these turns and all earlier ones. Store it atomically with their effects. */
  cursor: RecordCursor;
}

interface Member {
  id: number;
  state: string;
}

/** Where a timeline ends, according to its leader. */
interface LeaderEnd {
  timeline: number;
  leader: number;
  term: number;
  last_turn: TurnId;
  pending_turn_count: number;
  prepared_range: [earliestStart: number, latestStart: number] | null;
}

interface LeaderEnds extends IdleReport {
  cluster_id: string;
  node: number;
  map_version: number;
  timeline_count: number;
  ends: LeaderEnd[];
}

interface ClusterEnds {
  ends: Map<number, LeaderEnd>;
  /** The reply of the node with the most recent map of the cluster. */
  newest: LeaderEnds;
  idleReports: IdleReport[];
  /** That of an active node that has not answered. */
  error: unknown;
}

type Verification = { valid: TurnId } | "diverged" | "unknown";

/** A timeline whose last turn is not that of the cursor. */
interface Backlog extends LeaderEnd {
  /** The node that is asked first for the next page. */
  node: number;
  /** When `leader` was asked for. After `ACTIVATION_TIMEOUT_MS`, the vat can be idle. */
  pollTime: number;
}

interface Page {
  turns: RecordedTurn[];
  /** A part of a large turn in JSON Lines: the turn without its changes, and then each change. It replaces `turns`. */
  turn_part?: { text: string; next: object | null } | null;
  resumes_after: { turn_count: number } | null;
  has_archive: boolean;
}

interface FoundPage {
  turns: RecordedTurn[];
  /** Without `turns`, the failure of a source that may have them. */
  error?: unknown;
  /** Without `turns`, the end of the gap in the sources that have answered. */
  lastMissingIndex?: number;
}

function isRetryable(error: unknown): boolean {
  return error instanceof VatlineError && error.isRetryable;
}

function isOverloaded(error: unknown): boolean {
  return error instanceof VatlineError && error.code === "overloaded";
}

/** A page can be queued behind others on a slow link, where a second request would only add to that queue. */
async function waitForResponse<Response>(connection: Connection | undefined, response: Promise<Response>, timeoutMs: number) {
  const countBytes = () => (connection?.firstHop ?? connection)?.receivedByteCount ?? 0;
  for (let extensionCount = timeoutMs === READ_TIMEOUT_MS ? MAX_READ_EXTENSION_COUNT : 0; ; extensionCount--) {
    const byteCount = countBytes();
    const result = await waitAtMost(timeoutMs, response.then((value) => ({ value })));
    if (result || extensionCount === 0 || countBytes() < byteCount + MIN_EXTENSION_BYTES) return result?.value;
  }
}

function describeUnknownEnd(timeline: number, cause: string): RefusedError {
  return new RefusedError({ code: "timeline_unavailable", message: `timeline=${timeline} may have further turns: ${cause}` });
}

function describeMissingLeader(timeline: number): RefusedError {
  return describeUnknownEnd(timeline, "no majority has confirmed a leader");
}

function buildRollbackError(timeline: number): RefusedError {
  const message =
    `timeline=${timeline} has returned to older data than the cursor has seen, so its position can cover other turns; ` +
    "start from the end without the cursor, and rebuild";
  return new RefusedError({ code: "invalid_request", message });
}

function parseIndex(id: TurnId): number {
  return Number.parseInt(id);
}

function parseEpoch(id: TurnId): string {
  return id.slice(id.indexOf("-") + 1);
}

/** They have 64 bits, which a number would round. */
function quoteChecksums(json: string): string {
  return json.replaceAll(/"epoch_checksum":(\d+)/g, '"epoch_checksum":"$1"');
}

function copyEpochs(cursor: RecordCursor): Record<number, TurnId> {
  const epochs = { ...cursor.epochs };
  // Only release 0.3.0 wrote these fields, and every turn that it has read has the epoch 0.
  if ("witnesses" in cursor || "digests" in cursor) {
    for (const [timeline, index] of Object.entries(cursor.positions)) epochs[Number(timeline)] ??= `${index}-0000000000000000`;
  }
  return epochs;
}

export class RecordFollower {
  readonly #router: Router;
  readonly #cursor: Required<RecordCursor>;
  readonly #timelines: number[] | undefined;
  #members: Member[] = [];
  /** The node that had the most recent map in the last poll. */
  #mapNode: number | undefined;
  #nextConfirmationTime = 0;

  constructor(router: Router, { cursor, timelines }: FollowOptions) {
    this.#router = router;
    this.#cursor = { cluster_id: cursor?.cluster_id ?? null, positions: { ...cursor?.positions }, epochs: cursor ? copyEpochs(cursor) : {} };
    this.#timelines = timelines;
  }

  /** Covers every acknowledged transaction. Throws unless each timeline's leader answers, and each active node. */
  async findEnd(): Promise<RecordCursor> {
    const waits = new Map<number, { initial: LeaderEnd; requiredIndex?: number }>();
    const finishedTimelines = new Set<number>();
    // It is set once the idle vats have exceeded one page.
    let nextPageTime: number | undefined;
    for (let [deadline, idleCount] = [performance.now() + DECISION_TIMEOUT_MS, 0]; ; await sleep(POLL_INTERVAL_MS)) {
      const found = await this.#pollEnds(nextPageTime === undefined);
      if (nextPageTime !== undefined) {
        // A confirmation is a use, which would keep the finished vats active.
        const pending = [...found.ends.keys()].filter((vat) => !finishedTimelines.has(vat));
        found.ends = pending.length > 0 ? (await this.#pollEnds(true, pending)).ends : new Map();
      }
      const idleVats = this.#selectFollowed(listIdleVats(found.idleReports)).filter((vat) => !finishedTimelines.has(vat));
      if (idleVats.length < idleCount) deadline = performance.now() + DECISION_TIMEOUT_MS;
      idleCount = idleVats.length;
      if ((nextPageTime ?? 0) <= performance.now()) {
        await this.#activateVats(idleVats);
        if (idleCount > MAX_ACTIVATED_VAT_COUNT) nextPageTime = performance.now() + PAGE_INTERVAL_MS;
      }
      for (const [timeline, end] of found.ends) {
        // A later leader can lack the pending turns, and have their attempts prepared.
        if (waits.get(timeline)?.initial.term !== end.term) waits.set(timeline, { initial: end });
        const [wait, lastIndex] = [waits.get(timeline)!, parseIndex(end.last_turn)];
        const isDecided = (end.prepared_range?.[0] ?? Infinity) > (wait.initial.prepared_range?.[1] ?? -Infinity);
        if (isDecided) wait.requiredIndex ??= lastIndex + end.pending_turn_count;
        if (lastIndex < (wait.requiredIndex ?? Infinity)) continue;
        finishedTimelines.add(timeline);
        if (lastIndex > 0) this.#setPosition(timeline, end.last_turn);
      }
      const timeline = await this.#findUncoveredVat(found, finishedTimelines);
      if (timeline === null) return found.error ? Promise.reject(found.error) : this.#cursor;
      if (performance.now() < deadline) continue;
      if (!found.ends.has(timeline)) throw describeMissingLeader(timeline);
      throw describeUnknownEnd(timeline, `its transactions have not finished within timeout_ms=${DECISION_TIMEOUT_MS}`);
    }
  }

  /** Throws a retryable error only after `timeoutMs` of nothing but failures. */
  async *readBatches(timeoutMs: number, signal: AbortSignal | undefined): AsyncGenerator<RecordBatch, void> {
    let backlogs: Backlog[] = [];
    let deadline: number | undefined;
    while (!signal?.aborted && !this.#router.isClosed) {
      let turns: RecordedTurn[] = [];
      try {
        if (backlogs.length === 0) backlogs = await this.#findBacklogs();
        await this.#refreshLeaders(backlogs);
        turns = await this.#readPages(backlogs);
        deadline = undefined;
      } catch (error) {
        deadline ??= performance.now() + timeoutMs;
        if (!isRetryable(error) || performance.now() > deadline) throw error;
      }
      if (turns.length > 0) yield { turns, cursor: structuredClone(this.#cursor) };
      else await sleep(Math.max(POLL_INTERVAL_MS, this.#members.length));
    }
  }

  #getPosition(timeline: number): number {
    return this.#cursor.positions[timeline] ?? 0;
  }

  #getVerifiedTurn(timeline: number): TurnId {
    return this.#cursor.epochs[timeline] ?? START_TURN_ID;
  }

  #setPosition(timeline: number, id: TurnId): void {
    [this.#cursor.positions[timeline], this.#cursor.epochs[timeline]] = [parseIndex(id), id];
  }

  #hasUnreadTurns({ timeline, last_turn }: LeaderEnd): boolean {
    return this.#getPosition(timeline) < parseIndex(last_turn);
  }

  /** If it finds none, it throws unless each followed timeline has a leader, or is idle at the cursor's turn. */
  async #findBacklogs(isConfirmed = false): Promise<Backlog[]> {
    const isCurrent = ({ timeline, last_turn }: LeaderEnd) =>
      this.#getPosition(timeline) === parseIndex(last_turn) && this.#getVerifiedTurn(timeline) === last_turn;
    const { found, activatedVats, readVats } = await this.#pollWithIdleVats(isConfirmed);
    const pollTime = performance.now();
    const backlogs = [...found.ends.values()].filter((end) => !isCurrent(end)).map((end) => ({ ...end, node: end.leader, pollTime }));
    // Those without unread turns go first, since they may have diverged. Then follow those that soon become idle again.
    const getRank = (backlog: Backlog) => (this.#hasUnreadTurns(backlog) ? (activatedVats.has(backlog.timeline) ? 1 : 1 + backlog.timeline) : 0);
    if (backlogs.length > 0) return backlogs.toSorted((first, second) => getRank(first) - getRank(second));
    const timeline = await this.#findUncoveredVat(found, new Set([...found.ends.keys(), ...readVats]));
    if (timeline !== null) throw describeMissingLeader(timeline);
    if (isConfirmed) this.#nextConfirmationTime = performance.now() + CONFIRMATION_INTERVAL_MS;
    return performance.now() < this.#nextConfirmationTime ? [] : this.#findBacklogs(true);
  }

  /** Activates the idle vats that differ from the cursor, and waits for their ends. Otherwise a slow reader would never see them active. */
  async #pollWithIdleVats(isConfirmed: boolean): Promise<{ found: ClusterEnds; activatedVats: Set<number>; readVats: number[] }> {
    const getEpoch = (vat: number, turnCount: number) => {
      const turn = this.#getVerifiedTurn(vat);
      return parseIndex(turn) === turnCount && this.#getPosition(vat) === turnCount ? BigInt(`0x${parseEpoch(turn)}`) : undefined;
    };
    let activatedVats: Set<number> | undefined;
    for (const deadline = performance.now() + ACTIVATION_TIMEOUT_MS; ; await sleep(POLL_INTERVAL_MS)) {
      const found = await this.#pollEnds(isConfirmed);
      const { readVats, unreadVats } = compareIdleVats(found.idleReports, getEpoch);
      activatedVats ??= new Set(this.#selectFollowed(unreadVats));
      const awaitedVats = [...activatedVats].filter((vat) => !found.ends.has(vat));
      if (awaitedVats.length === 0 || performance.now() >= deadline) return { found, activatedVats, readVats };
      await this.#activateVats(awaitedVats);
    }
  }

  /** If the next of `backlogs` may have become idle, it activates the first ones, and waits for their leaders. */
  async #refreshLeaders(backlogs: Backlog[]): Promise<void> {
    const [startTime, page] = [performance.now(), backlogs.slice(0, LEADER_PAGE_SIZE)];
    if (page.slice(0, MAX_CONCURRENT_TIMELINES).every(({ pollTime }) => startTime < pollTime + ACTIVATION_TIMEOUT_MS)) return;
    for (; ; await sleep(POLL_INTERVAL_MS)) {
      const { ends } = await this.#pollEnds(false, page.map(({ timeline }) => timeline));
      const pollTime = performance.now();
      for (const backlog of page) Object.assign(backlog, { pollTime, leader: ends.get(backlog.timeline)?.leader ?? backlog.leader });
      if (page.every(({ timeline }) => ends.has(timeline)) || pollTime >= startTime + ACTIVATION_TIMEOUT_MS) return;
    }
  }

  #selectFollowed(vats: number[]): number[] {
    const followed = this.#timelines && new Set(this.#timelines);
    return followed ? vats.filter((vat) => followed.has(vat)) : vats;
  }

  /** Gets the first of `vats` a leader, whose end a later poll reports. */
  async #activateVats(vats: number[]): Promise<void> {
    if (vats.length > 0) await this.#askForEnds(vats.slice(0, MAX_ACTIVATED_VAT_COUNT), false);
  }

  #askForEnds(timelines: number[] | undefined, isConfirmed: boolean): Promise<PromiseSettledResult<LeaderEnds>[]> {
    const request = { record: { find_ends: { timelines, is_confirmed: isConfirmed } } };
    return Promise.allSettled(this.#members.map(({ id }) => this.#askNode<LeaderEnds>(id, request, POLL_TIMEOUT_MS, quoteChecksums)));
  }

  /** Returns a followed vat that is in use and not in `covered`. */
  async #findUncoveredVat({ newest }: ClusterEnds, covered: { has(timeline: number): boolean }): Promise<number | null> {
    const followed = this.#timelines ?? Array.from({ length: newest.timeline_count - 1 }, (_, index) => index + 1);
    const timelines = followed.filter((timeline) => !covered.has(timeline));
    if (timelines.length === 0 && newest.timeline_count > 0) return null;
    const request = { directory: { find_vat_without_majority: { nodes: [], timelines } } };
    return timelines.find((timeline) => timeline >= newest.timeline_count) ?? this.#askNode(newest.node, request, LEADER_TIMEOUT_MS);
  }

  /** Reads a page of each of the first `backlogs`. A timeline that is unavailable does not hold up the others. */
  async #readPages(backlogs: Backlog[]): Promise<RecordedTurn[]> {
    const current = backlogs.splice(0, MAX_CONCURRENT_TIMELINES);
    const readPage = (backlog: Backlog) => (this.#hasUnreadTurns(backlog) ? this.#readPage(backlog, this.#getPosition(backlog.timeline)) : []);
    const [pages, errors] = [new Map<Backlog, RecordedTurn[]>(), new Map<Backlog, unknown>()];
    for (const [index, result] of (await Promise.allSettled(current.map(readPage))).entries()) {
      if (result.status === "fulfilled") pages.set(current[index]!, result.value);
      else if (isRetryable(result.reason)) errors.set(current[index]!, result.reason);
      else throw result.reason;
    }
    const verifiedTurns = await this.#verifyPages(pages);
    for (const backlog of pages.keys()) {
      const verifiedTurn = verifiedTurns.get(backlog.timeline);
      if (verifiedTurn) {
        this.#setPosition(backlog.timeline, verifiedTurn);
        if (this.#hasUnreadTurns(backlog)) backlogs.push(backlog);
      } else {
        pages.delete(backlog);
        errors.set(backlog, describeMissingLeader(backlog.timeline));
      }
    }
    const turns = [...pages.values()].flat();
    if (turns.length === 0 && errors.size > 0) throw errors.values().next().value;
    // These go first, so that busier timelines do not starve them.
    backlogs.unshift(...current.filter((backlog) => isOverloaded(errors.get(backlog))));
    return turns;
  }

  /** Returns, by timeline, the id of the turn at which each page ends, except where no leader has verified it. */
  async #verifyPages(pages: Map<Backlog, RecordedTurn[]>): Promise<Map<number, TurnId>> {
    const verifiedTurns = new Map<number, TurnId>();
    const askLeader = async (node: number) => {
      const checks = [...pages]
        .filter(([{ leader }]) => leader === node)
        .map(([{ timeline, last_turn }, turns]) => {
          const index = turns.at(-1)?.index ?? this.#getPosition(timeline);
          return { timeline, verified_turn: this.#getVerifiedTurn(timeline), last_turn, index };
        });
      const reply = this.#askNode<Verification[]>(node, { record: { verify_positions: { checks } } }, LEADER_TIMEOUT_MS);
      const verifications = await reply.catch((error) => (isRetryable(error) ? [] : Promise.reject(error)));
      for (const [index, verification] of verifications.entries()) {
        if (verification === "diverged") throw buildRollbackError(checks[index]!.timeline);
        if (verification !== "unknown") verifiedTurns.set(checks[index]!.timeline, verification.valid);
      }
    };
    await Promise.all([...new Set([...pages.keys()].map(({ leader }) => leader))].map(askLeader));
    return verifiedTurns;
  }

  async #readPage(backlog: Backlog, position: number): Promise<RecordedTurn[]> {
    const { turns, error, lastMissingIndex } = await this.#findPage(backlog, position);
    if (error) throw error;
    if (lastMissingIndex === undefined) return turns;
    // After a rollback, the sources report the discarded turns of `backlog` as a gap too.
    await this.#refreshLeaders([backlog]);
    if ((await this.#verifyPages(new Map([[backlog, []]]))).size === 0) throw describeMissingLeader(backlog.timeline);
    const message =
      `the cursor is older than the record: the turns from index=${position + 1} to ` +
      `last_missing_index=${lastMissingIndex} of timeline=${backlog.timeline} are gone; to continue without them, set its ` +
      "position to last_missing_index";
    throw new RefusedError({ code: "record_expired", message });
  }

  /** Asks the node of `backlog` for the turns after `position`, then every node, and then the archive. */
  async #findPage(backlog: Backlog, position: number): Promise<FoundPage> {
    const { timeline } = backlog;
    const from_index = position + 1;
    // The verification covers only the turns up to `last_turn`.
    const limit = Math.min(PAGE_TURN_COUNT, parseIndex(backlog.last_turn) - position);
    const request = { timeline, from_index, limit, includes_archive: true, epoch_ends: await this.#listEpochEnds(backlog, from_index) };
    const emptyPages: (Page & { node: number })[] = [];
    /** Rejects unless the node has the turn. */
    const readNode = async (node: number, type = "read") => {
      const page = await this.#readNodePage(node, type, request);
      if (page.turns.length === 0) return Promise.reject(void emptyPages.push({ ...page, node }));
      backlog.node = node;
      return { turns: page.turns };
    };
    try {
      return await readNode(backlog.node);
    } catch (error) {
      if (isOverloaded(error)) throw error;
    }
    let errors: unknown[];
    try {
      return await Promise.any(this.#members.map(({ id }) => readNode(id)));
    } catch (failures) {
      errors = (failures as AggregateError).errors;
    }
    const archiveNodes = new Set(emptyPages.filter((page) => page.has_archive).map((page) => page.node));
    const archiveDeadline = performance.now() + 2 * READ_TIMEOUT_MS;
    let archiveError: unknown;
    for (const node of [...archiveNodes].toSorted((first, second) => first - second)) {
      try {
        return await readNode(node, "read_archive");
      } catch (error) {
        archiveError = error;
        if (!error || performance.now() >= archiveDeadline) break;
      }
    }
    errors.push(archiveError);
    const lastMissingIndex = Math.min(...emptyPages.map((page) => page.resumes_after?.turn_count ?? Infinity));
    return { turns: [], error: errors.find(Boolean), lastMissingIndex: lastMissingIndex === Infinity ? undefined : lastMissingIndex };
  }

  /** Returns the last turn of each epoch from `from_index` on. With those, a source omits the turns that a rollback has discarded. */
  async #listEpochEnds({ timeline, leader, last_turn }: Backlog, from_index: number): Promise<TurnId[]> {
    const verifiedTurn = this.#getVerifiedTurn(timeline);
    if (parseIndex(verifiedTurn) < from_index && parseEpoch(verifiedTurn) === parseEpoch(last_turn)) return [last_turn];
    const ends = await this.#askNode<TurnId[] | null>(leader, { record: { list_epochs: { timeline, from_index } } }, LEADER_TIMEOUT_MS);
    if (!ends) throw describeMissingLeader(timeline);
    return ends;
  }

  /** Joins the parts of a turn that is too large for one reply. Its whole text can exceed the maximum length of a string. */
  async #readNodePage(node: number, type: string, request: { timeline: number; from_index: number }): Promise<Page> {
    const readPart = (part_start: object) => this.#askNode<Page>(node, { record: { [type]: { ...request, part_start } } }, READ_TIMEOUT_MS);
    const page = await readPart({ line_index: 0, byte_offset: 0 });
    let [part, incompleteLine] = [page.turn_part, ""];
    while (part) {
      const lines = part.text.split("\n");
      lines[0] = incompleteLine + lines[0];
      incompleteLine = lines.pop()!;
      for (const line of lines) (page.turns[0]?.changes ?? page.turns).push(JSON.parse(line));
      if (!part.next) break;
      part = (await readPart(part.next)).turn_part;
      if (!part) {
        const message = `node=${node} no longer has turn index=${request.from_index} of timeline=${request.timeline}`;
        throw new RefusedError({ code: "timeline_unavailable", message });
      }
    }
    return page;
  }

  /** Asks every node for the timelines that it leads. Unless `isConfirmed`, the ends can be those of deposed leaders. */
  async #pollEnds(isConfirmed: boolean, timelines = this.#timelines): Promise<ClusterEnds> {
    type Membership = { member: { id: number; client_address: string }; state: string };
    const [mapNode, listRequest] = [this.#mapNode, { directory: "list_members" }];
    const listMembers = () => this.#askAnyNode<Membership[]>(listRequest);
    const members = await (mapNode === undefined
      ? listMembers()
      : this.#askNode<Membership[]>(mapNode, listRequest, POLL_TIMEOUT_MS).catch(listMembers));
    this.#members = members.filter(({ state }) => state !== "removed").map(({ member, state }) => ({ ...member, state }));
    if (this.#members.some(({ id }) => !this.#router.getConnection(getHost(id)))) await this.#router.fetchNodes();
    for (const { member } of members) {
      // A seed may have moved before this client started. Its configured address is tried too.
      const connection = this.#router.getConnection(member.id);
      if (connection && !connection.isReady) connection.address = member.client_address;
    }

    const results = await this.#askForEnds(timelines, isConfirmed);
    const replies = results.flatMap((result) => (result.status === "fulfilled" ? [result.value] : []));
    const failures = results.flatMap((result, index) =>
      result.status === "rejected" ? [{ reason: result.reason, state: this.#members[index]!.state }] : [],
    );
    const newest = replies.toSorted((first, second) => second.map_version - first.map_version)[0];
    if (!newest) throw (failures.find(({ reason }) => !isRetryable(reason)) ?? failures[0]!).reason;
    this.#mapNode = newest.node;
    await this.#checkCluster(newest);
    // A leader that has not yet noticed its successor reports the timeline too.
    const ends = replies.flatMap((reply) => reply.ends).toSorted((first, second) => first.term - second.term);
    const error = failures.find(({ state }) => state === "active")?.reason;
    return { ends: new Map(ends.map((end) => [end.timeline, end])), newest, idleReports: replies, error };
  }

  /** Throws if the cursor is from another cluster, or if a followed timeline does not exist. */
  async #checkCluster({ cluster_id, node, timeline_count }: LeaderEnds): Promise<void> {
    if ((this.#cursor.cluster_id ??= cluster_id) !== cluster_id) {
      const message = `the cursor belongs to cluster_id=${this.#cursor.cluster_id}, and this is cluster_id=${cluster_id}`;
      throw new RefusedError({ code: "invalid_request", message });
    }
    const timeline = (this.#timelines ?? Object.keys(this.#cursor.epochs).map(Number)).find((id) => id >= timeline_count);
    if (timeline === undefined) return;
    // The map can be stale, so only the directory can confirm the absence.
    await this.#askNode(node, { directory: { locate: { timeline } } }, POLL_TIMEOUT_MS).catch((error) => {
      if (!isRetryable(error)) throw !this.#timelines && error.code === "invalid_request" ? buildRollbackError(timeline) : error;
    });
  }

  /** Tries one node after another, until one answers or the router offers no further one. */
  async #askAnyNode<Reply>(request: object): Promise<Reply> {
    const failedNodes = new Set<number>();
    for (;;) {
      const { node } = this.#router.chooseConnection();
      try {
        return await this.#askNode<Reply>(node, request, POLL_TIMEOUT_MS);
      } catch (error) {
        if (!isRetryable(error) || failedNodes.has(node)) throw error;
        failedNodes.add(node);
      }
    }
  }

  async #askNode<Reply>(node: number, request: object, timeoutMs: number, prepareText = (text: string) => text): Promise<Reply> {
    const connection = this.#router.getConnection(getHost(node));
    const body = node === getHost(node) ? encodeAdminRequest(request) : encodeForwardRequest(node, encodeAdminRequest(request));
    const exchange = async () => (connection && (await this.#router.connectToNode(connection)) ? connection.exchange(body) : undefined);
    const response = await waitForResponse(connection, exchange(), timeoutMs);
    if (response?.type === "admin") return JSON.parse(prepareText(response.json));
    if (response?.type === "refused") throw new RefusedError(response.failure);
    const message = `cannot read the record of node=${getHost(node)}: ${connection?.error ?? `no answer within timeout_ms=${timeoutMs}`}`;
    throw new RefusedError(connection?.rejection ?? { code: "timeline_unavailable", message });
  }
}
