// Follows the record of past transactions from a cursor. `docs/record.md` describes it.
//
// A turn stays on the nodes that committed it, also when its timeline moves. So a page comes from the node that had the
// last one, or else from any node, or else from the archive.

import type { ErrorCode } from "../types/index.js";
import { RefusedError, VatlineError } from "./errors.js";
import { encodeAdminRequest } from "./protocol.js";
import type { Router } from "./router.js";
import { sleep, waitAtMost } from "./timing.js";

/** Another replica reports the same turns, so a silent node must not hold up the follower for long. */
const COUNT_TIMEOUT_MS = 1000;
/** For a node that answers pings, since asking others instead would multiply the work. A silent one is disconnected earlier. */
const READ_TIMEOUT_MS = 60_000;
/** Covers an election. */
const COMMIT_TIMEOUT_MS = 3000;
/** How long the search for the end waits for leaders, and for prepared transactions to become turns. */
const DECISION_TIMEOUT_MS = 10_000;
const POLL_INTERVAL_MS = 100;
const PAGE_TURN_COUNT = 1000;
const MAX_CONCURRENT_TIMELINES = 64;
/** Bounds the size of a cursor and the reads of a check. */
const MAX_DIGEST_COUNT = 16;
/** How long the search for the end waits for the turns of its digests. */
const LAST_TURN_TIMEOUT_MS = 5000;
const NANOSECONDS_PER_MILLISECOND = 1e6;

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
  /** The state of each node's log when the turns were counted. Nodes that return to older data use indexes again. */
  witnesses?: Record<number, string>;
  /** The latest turns that `positions` cover. They reveal a rollback if no node can check its witness. */
  digests?: TurnDigest[];
}

/** Identifies a turn and all earlier ones of its timeline. */
interface TurnDigest {
  timeline: number;
  index: number;
  clock_ms: number;
  digest: string;
}

/** It is `unknown` if the turn is in a gap of every source. */
type DigestVerdict = "confirmed" | "refuted" | "unknown";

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

/** A timeline with unread turns, and the node that has reported the most. */
interface Backlog {
  timeline: number;
  node: number;
  turnCount: number;
}

interface TurnCounts {
  node: number;
  cluster_id: string;
  counts: [timeline: number, turnCount: number][];
  last_terms: [timeline: number, term: number][];
  witness: string | null;
  is_rolled_back: boolean | null;
  leadership: {
    map_version: number;
    timeline_count: number;
    led_timelines: number[];
    voters: [timeline: number, nodes: number[]][];
    prepared_ranges: [timeline: number, earliestStart: number, latestStart: number][];
  };
}

interface Survey {
  backlogs: Backlog[];
  replies: TurnCounts[];
  /** The reply of the node with the most recent map of the cluster. */
  newest: TurnCounts;
  /** That of a node that is not dead and has not answered. */
  error: unknown;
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

function describeUnknownEnd(timeline: number, cause: string): RefusedError {
  return new RefusedError({ code: "timeline_unavailable", message: `timeline=${timeline} may have further turns: ${cause}` });
}

/**
 * A leader that was paused reports its timelines until it notices its successor. Whatever that has acknowledged is in the
 * logs of a majority. So a claim needs the terms of a majority of its voters, and none may be higher than its own.
 */
function removeDeposedLeaders(replies: TurnCounts[]): void {
  const termsByTimeline = new Map<number, Map<number, number>>();
  const getTerms = (timeline: number) => termsByTimeline.get(timeline) ?? new Map<number, number>();
  for (const { node, last_terms } of replies) {
    for (const [timeline, term] of last_terms) termsByTimeline.set(timeline, getTerms(timeline).set(node, term));
  }
  for (const { node, leadership } of replies) {
    const isStale = ([timeline, voters]: [number, number[]]) => {
      const terms = getTerms(timeline);
      const answerCount = voters.filter((voter) => terms.has(voter)).length;
      return 2 * answerCount <= voters.length || terms.get(node) !== Math.max(...terms.values());
    };
    const stale = new Map(leadership.voters.filter(isStale));
    leadership.led_timelines = leadership.led_timelines.filter((timeline) => !stale.has(timeline));
    leadership.prepared_ranges = leadership.prepared_ranges.filter(([timeline]) => !stale.has(timeline));
  }
}

function countVerdicts(replies: TurnCounts[], isRolledBack: boolean): number {
  return replies.filter((reply) => reply.is_rolled_back === isRolledBack).length;
}

/** The rollback of a single node loses no replicated turn, so it counts only if no other node can confirm its witness. */
function refuseRollback(replies: TurnCounts[], areAllDisksChecked: boolean): void {
  const nodeCount = countVerdicts(replies, true);
  if (nodeCount <= Math.min(countVerdicts(replies, false), 1)) return;
  if (nodeCount === 1 && !areAllDisksChecked) {
    const message =
      "one node has returned to older data than the cursor has seen, and a node that may confirm the cursor is unavailable; " +
      "start or drain it";
    throw new RefusedError({ code: "timeline_unavailable", message });
  }
  throw buildRollbackError(`node_count=${nodeCount} nodes`);
}

function buildRollbackError(nodeDescription: string): RefusedError {
  const message =
    `${nodeDescription} have returned to older data than the cursor has seen, so its positions can cover ` +
    "other turns; start from the end without the cursor, and rebuild";
  return new RefusedError({ code: "invalid_request", message });
}

/** Keeps the last turn of the `MAX_DIGEST_COUNT` timelines with the highest clocks, since a rollback discards the latest turns. */
function mergeDigests(digests: TurnDigest[] | undefined, turns: RecordedTurn[]): TurnDigest[] {
  const merged = new Map<number, TurnDigest>();
  for (const { timeline, index, clock, digest } of turns) {
    merged.set(timeline, { timeline, index, clock_ms: Math.floor(clock / NANOSECONDS_PER_MILLISECOND), digest });
  }
  // The sort is stable, and a clock that is ahead stays within one millisecond.
  for (const stored of digests ?? []) if (!merged.has(stored.timeline)) merged.set(stored.timeline, stored);
  return [...merged.values()].toSorted((first, second) => second.clock_ms - first.clock_ms).slice(0, MAX_DIGEST_COUNT);
}

export class RecordFollower {
  readonly #router: Router;
  readonly #cursor: RecordCursor;
  readonly #timelines: number[] | undefined;
  #members: Member[] = [];
  /** The node that had the most recent map in the last survey. */
  #mapNode: number | undefined;

  constructor(router: Router, { cursor, timelines }: FollowOptions) {
    this.#router = router;
    this.#cursor = {
      cluster_id: cursor?.cluster_id,
      positions: { ...cursor?.positions },
      witnesses: { ...cursor?.witnesses },
      digests: mergeDigests(cursor?.digests, []),
    };
    this.#timelines = timelines;
  }

  /** Covers every acknowledged transaction. Throws unless each timeline's leader answers, and each node that is not dead. */
  async findEnd(): Promise<RecordCursor> {
    const backlogs = await this.#findFinalBacklogs();
    const positions = { ...this.#cursor.positions };
    for (const { timeline, turnCount } of backlogs) positions[timeline] = turnCount;
    return { ...this.#cursor, positions, digests: mergeDigests(this.#cursor.digests, await this.#readLastTurns(backlogs)) };
  }

  /** Returns the last turn of the `MAX_DIGEST_COUNT` longest timelines of `backlogs`, except for those that cannot be read. */
  async #readLastTurns(backlogs: Backlog[]): Promise<RecordedTurn[]> {
    const longest = backlogs.toSorted((first, second) => second.turnCount - first.turnCount).slice(0, MAX_DIGEST_COUNT);
    const reads = longest.map((backlog) => this.#readPage(backlog, backlog.turnCount - 1).catch(() => undefined));
    const pages = await Promise.all(reads.map((read) => waitAtMost(LAST_TURN_TIMEOUT_MS, read)));
    return pages.flatMap((page) => page ?? []);
  }

  /** Returns backlogs that cover every acknowledged transaction. */
  async #findFinalBacklogs(): Promise<Backlog[]> {
    const loggedCounts = [...(await this.#countLoggedTurns())];
    for (const deadline = performance.now() + COMMIT_TIMEOUT_MS; ; await sleep(POLL_INTERVAL_MS)) {
      const { backlogs } = await this.#surveyTurns(false);
      const counts = new Map(backlogs.map(({ timeline, turnCount }) => [timeline, turnCount]));
      const pending = loggedCounts.find(([timeline, turnCount]) => (counts.get(timeline) ?? this.#getPosition(timeline)) < turnCount);
      if (!pending) return backlogs;
      if (performance.now() >= deadline) throw describeUnknownEnd(pending[0], "its last ones are not known to be committed");
    }
  }

  /** Returns the turn count in the log of each timeline's leader, once the attempts that are now prepared there have ended. */
  async #countLoggedTurns(): Promise<Map<number, number>> {
    const [loggedCounts, latestStarts] = [new Map<number, number>(), new Map<number, number>()];
    for (const deadline = performance.now() + DECISION_TIMEOUT_MS; ; await sleep(POLL_INTERVAL_MS)) {
      const survey = await this.#surveyTurns(true);
      if (survey.error) throw survey.error;
      await this.#requireMajorities(survey);
      // A leader that has not yet noticed its successor reports the timeline too.
      const [ledCounts, undecided] = [new Map<number, number>(), new Set<number>()];
      for (const { counts, leadership } of survey.replies) {
        const turnCounts = new Map(counts);
        for (const timeline of leadership.led_timelines) {
          ledCounts.set(timeline, Math.max(turnCounts.get(timeline) ?? 0, ledCounts.get(timeline) ?? 0));
        }
        for (const [timeline, earliestStart, latestStart] of leadership.prepared_ranges) {
          if (!latestStarts.has(timeline)) latestStarts.set(timeline, latestStart);
          if (earliestStart <= latestStarts.get(timeline)!) undecided.add(timeline);
        }
      }
      for (const [timeline, turnCount] of ledCounts) {
        if (!undecided.has(timeline) && !loggedCounts.has(timeline)) loggedCounts.set(timeline, turnCount);
      }
      const timeline = await this.#findUncoveredVat(survey, loggedCounts);
      if (timeline === null) return loggedCounts;
      if (performance.now() < deadline) continue;
      const cause = undecided.has(timeline) ? "its transactions have not finished" : "no leader has answered";
      throw describeUnknownEnd(timeline, `${cause} within timeout_ms=${DECISION_TIMEOUT_MS}`);
    }
  }

  /** Throws a retryable error only after `timeoutMs` of nothing but failures. */
  async *readBatches(timeoutMs: number, signal: AbortSignal | undefined): AsyncGenerator<RecordBatch, void> {
    let backlogs: Backlog[] = [];
    let deadline: number | undefined;
    while (!signal?.aborted && !this.#router.isClosed) {
      let turns: RecordedTurn[] = [];
      try {
        if (backlogs.length === 0) {
          const survey = await this.#surveyTurns(false);
          backlogs = survey.backlogs;
          if (backlogs.length === 0) await this.#checkCoverage(survey);
        }
        turns = await this.#readPages(backlogs);
        deadline = undefined;
      } catch (error) {
        deadline ??= performance.now() + timeoutMs;
        if (!isRetryable(error) || performance.now() > deadline) throw error;
      }
      if (turns.length > 0) yield { turns, cursor: { ...this.#cursor, positions: { ...this.#cursor.positions } } };
      else await sleep(Math.max(POLL_INTERVAL_MS, this.#members.length));
    }
  }

  /** Checks a cursor whose witnesses no node has checked. It is confirmed only if a matching digest covers each position. */
  async #checkDigests(replies: TurnCounts[]): Promise<void> {
    const { digests = [], positions } = this.#cursor;
    const results = await Promise.allSettled(digests.map((expected) => this.#checkDigest(replies, expected)));
    if (results.some((result) => result.status === "fulfilled" && result.value === "refuted")) throw buildRollbackError("the nodes");
    const confirmedIndexes: Record<string, number> = {};
    for (const [index, result] of results.entries()) {
      if (result.status === "rejected") throw result.reason;
      if (result.value === "confirmed") confirmedIndexes[digests[index]!.timeline] = digests[index]!.index;
    }
    if (Object.entries(positions).every(([timeline, position]) => (confirmedIndexes[timeline] ?? 0) >= position)) return;
    const checkedNodes = new Set(replies.filter(({ witness }) => witness).map(({ node }) => node));
    const absent = this.#members.find(({ id }) => this.#cursor.witnesses?.[id] && !checkedNodes.has(id));
    if (!absent) return;
    const message = `no node that answers can confirm the cursor, and node=${absent.id}, which may, is unavailable; start or drain it`;
    throw new RefusedError({ code: "timeline_unavailable", message });
  }

  async #checkDigest(replies: TurnCounts[], { timeline, index, digest }: TurnDigest): Promise<DigestVerdict> {
    const replica = replies.find(({ counts }) => counts.some(([counted, turnCount]) => counted === timeline && turnCount >= index));
    let node = replica?.node;
    if (node === undefined) {
      // The log of a leader that a majority follows has every committed turn.
      const survey = await new RecordFollower(this.#router, { timelines: [timeline] }).#surveyTurns(true).catch((error) => {
        if (error.code !== "invalid_request" || replies.some(({ leadership }) => timeline < leadership.timeline_count)) throw error;
      });
      // The rollback has undone the creation of the timeline.
      if (!survey) return "refuted";
      node = survey.backlogs.find(({ turnCount }) => turnCount >= index)?.node;
      if (node === undefined) {
        if (survey.replies.some(({ leadership }) => leadership.led_timelines.includes(timeline))) return "refuted";
        throw describeUnknownEnd(timeline, "no leader has answered");
      }
    }
    const { turns, error, lastMissingIndex } = await this.#findPage({ timeline, node, turnCount: index }, index - 1);
    if (turns[0]) return turns[0].digest === digest ? "confirmed" : "refuted";
    if (lastMissingIndex !== undefined && !error) return "unknown";
    throw error ?? describeUnknownEnd(timeline, `no node has returned the cursor's turn index=${index}`);
  }

  /**
   * Replaces the witnesses, because an outdated one would be confirmed after a rollback. It keeps the others if a node
   * reports a rollback.
   */
  #storeWitnesses(replies: TurnCounts[]): void {
    if (!replies.some(({ witness }) => witness)) return;
    const witnesses = countVerdicts(replies, true) === 0 ? {} : { ...this.#cursor.witnesses };
    for (const { node, witness, is_rolled_back } of replies) if (witness && !is_rolled_back) witnesses[node] = witness;
    this.#cursor.witnesses = witnesses;
  }

  #getPosition(timeline: number): number {
    return this.#cursor.positions[timeline] ?? 0;
  }

  /** Throws unless each followed timeline has a majority among the nodes that have answered, and a leader. */
  async #checkCoverage(survey: Survey): Promise<void> {
    await this.#requireMajorities(survey);
    const ledTimelines = new Set(survey.replies.flatMap(({ leadership }) => leadership.led_timelines));
    for (;;) {
      const timeline = await this.#findUncoveredVat(survey, ledTimelines);
      if (timeline === null) return;
      // A leader that only this client cannot reach still sends its turns to the nodes that answer.
      const request = { directory: { locate: { timeline } } };
      const hasLeader = survey.error && (await this.#askAnyNode<{ leader: number | null }>(request)).leader !== null;
      if (!hasLeader) throw describeUnknownEnd(timeline, "no leader has answered");
      ledTimelines.add(timeline);
    }
  }

  async #requireMajorities(survey: Survey): Promise<void> {
    if (survey.replies.length === this.#members.length) return;
    const nodes = survey.replies.map(({ node }) => node);
    const timeline = await this.#findVatWithoutMajority(survey, nodes, this.#timelines);
    if (timeline !== null) throw describeUnknownEnd(timeline, "no majority of its replicas has answered");
  }

  /** Returns a followed vat that is in use and not in `covered`. */
  async #findUncoveredVat(survey: Survey, covered: { has(timeline: number): boolean }): Promise<number | null> {
    const timelineCount = survey.newest.leadership.timeline_count;
    const followed = this.#timelines ?? Array.from({ length: timelineCount - 1 }, (_, index) => index + 1);
    const uncovered = followed.filter((timeline) => !covered.has(timeline));
    return uncovered.length === 0 && timelineCount > 0 ? null : this.#findVatWithoutMajority(survey, [], uncovered);
  }

  #findVatWithoutMajority({ newest }: Survey, nodes: number[], timelines: number[] | undefined): Promise<number | null> {
    return this.#askNode(newest.node, { directory: { find_vat_without_majority: { nodes, timelines } } }, COMMIT_TIMEOUT_MS);
  }

  /** Reads a page of each of the first `backlogs`. A timeline that is unavailable does not hold up the others. */
  async #readPages(backlogs: Backlog[]): Promise<RecordedTurn[]> {
    const current = backlogs.splice(0, MAX_CONCURRENT_TIMELINES);
    const results = await Promise.allSettled(current.map((backlog) => this.#readPage(backlog, this.#getPosition(backlog.timeline))));
    const pages = results.map((result) => (result.status === "fulfilled" ? result.value : []));
    const errors = results.flatMap((result) => (result.status === "rejected" ? [result.reason] : []));
    const turns = pages.flat();
    const error = errors.find((error) => !isRetryable(error)) ?? (turns.length === 0 ? errors[0] : undefined);
    if (error) throw error;
    const advanced = current.filter((_, index) => pages[index]!.length > 0);
    await this.#checkSourceNodes(new Set(advanced.map(({ node }) => node)));
    for (const { timeline, index } of turns) this.#cursor.positions[timeline] = index;
    this.#cursor.digests = mergeDigests(this.#cursor.digests, turns);
    // These go first, so that busier timelines do not starve them.
    backlogs.unshift(...current.filter((_, index) => isOverloaded((results[index] as PromiseRejectedResult).reason)));
    backlogs.push(...advanced.filter(({ timeline, turnCount }) => this.#getPosition(timeline) < turnCount));
    return turns;
  }

  /** Throws if a rollback since the last survey has invalidated the cursor, which the pages of `nodes` are about to advance. */
  async #checkSourceNodes(nodes: Set<number>): Promise<void> {
    const { witnesses = {} } = this.#cursor;
    const confirmWitness = async (node: number) => {
      const request = { record: { count_turns: { timelines: [], witness: witnesses[node] } } };
      const reply = await this.#askNode<TurnCounts>(node, request, COUNT_TIMEOUT_MS).catch(() => undefined);
      return reply?.is_rolled_back === false;
    };
    if (Object.keys(witnesses).length === 0 || (await Promise.all([...nodes].map(confirmWitness))).every(Boolean)) return;
    // The pages can precede a rollback too, so this follower must keep its witnesses.
    await new RecordFollower(this.#router, { cursor: this.#cursor, timelines: this.#timelines }).#surveyTurns(false);
  }

  async #readPage(backlog: Backlog, position: number): Promise<RecordedTurn[]> {
    const { turns, error, lastMissingIndex } = await this.#findPage(backlog, position);
    if (error) throw error;
    if (lastMissingIndex === undefined) return turns;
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
    // The cursor's witnesses cover only the turns that were counted.
    const limit = Math.min(PAGE_TURN_COUNT, backlog.turnCount - position);
    const request = { timeline, from_index, limit, includes_archive: true };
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

  async #surveyTurns(includesPending: boolean): Promise<Survey> {
    type Membership = { member: { id: number; client_address: string }; state: string };
    const [mapNode, listRequest] = [this.#mapNode, { directory: "list_members" }];
    const listMembers = () => this.#askAnyNode<Membership[]>(listRequest);
    const members = await (mapNode === undefined
      ? listMembers()
      : this.#askNode<Membership[]>(mapNode, listRequest, COUNT_TIMEOUT_MS).catch(listMembers));
    this.#members = members.filter(({ state }) => state !== "removed").map(({ member, state }) => ({ ...member, state }));
    if (this.#members.some(({ id }) => !this.#router.getConnection(id))) await this.#router.fetchNodes();
    for (const { member } of members) {
      // A seed may have moved before this client started. Its configured address is tried too.
      const connection = this.#router.getConnection(member.id);
      if (connection && !connection.isReady) connection.address = member.client_address;
    }

    const backlogs = new Map<number, Backlog>();
    const replies: TurnCounts[] = [];
    const countTurns = async ({ id: node }: Member) => {
      const request = { timelines: this.#timelines, includes_pending: includesPending, witness: this.#cursor.witnesses?.[node] };
      const reply = await this.#askNode<TurnCounts>(node, { record: { count_turns: request } }, COUNT_TIMEOUT_MS);
      const { cluster_id, counts } = reply;
      if ((this.#cursor.cluster_id ??= cluster_id) !== cluster_id) {
        const message = `the cursor belongs to cluster_id=${this.#cursor.cluster_id}, and this is cluster_id=${cluster_id}`;
        throw new RefusedError({ code: "invalid_request", message });
      }
      replies.push({ ...reply, node });
      for (const [timeline, turnCount] of counts) {
        const known = backlogs.get(timeline) ?? { node, turnCount: this.#getPosition(timeline) };
        // The second criterion spreads the reads over the replicas.
        const preference = turnCount - known.turnCount || (node ^ timeline) - (known.node ^ timeline);
        if (preference > 0) backlogs.set(timeline, { timeline, node, turnCount });
      }
    };
    const failures = (await Promise.allSettled(this.#members.map(countTurns))).flatMap((result, index) =>
      result.status === "rejected" ? [{ reason: result.reason, state: this.#members[index]!.state }] : [],
    );
    if (failures.length === this.#members.length) {
      throw (failures.find(({ reason }) => !isRetryable(reason)) ?? failures[0]!).reason;
    }
    const areAllDisksChecked = failures.length === 0 && replies.every(({ witness }) => witness);
    refuseRollback(replies, areAllDisksChecked);
    const hasWitnesses = Object.keys(this.#cursor.witnesses ?? {}).length > 0;
    const isUnchecked = hasWitnesses && countVerdicts(replies, false) === 0;
    if (isUnchecked) await this.#checkDigests(replies);
    if (isUnchecked || backlogs.size > 0) this.#storeWitnesses(replies);
    removeDeposedLeaders(replies);
    const newest = replies.toSorted((first, second) => second.leadership.map_version - first.leadership.map_version)[0]!;
    this.#mapNode = newest.node;
    const unknownTimeline = this.#timelines?.find((timeline) => timeline >= newest.leadership.timeline_count);
    if (unknownTimeline !== undefined) {
      // The map can be stale, so only the directory can confirm the absence.
      await this.#askNode(newest.node, { directory: { locate: { timeline: unknownTimeline } } }, COUNT_TIMEOUT_MS).catch((error) => {
        if (!isRetryable(error)) throw error;
      });
    }
    return {
      backlogs: [...backlogs.values()].toSorted((first, second) => first.timeline - second.timeline),
      replies,
      newest,
      error: failures.find(({ state }) => state !== "dead")?.reason,
    };
  }

  /** Tries one node after another, until one answers or the router offers no further one. */
  async #askAnyNode<Reply>(request: object): Promise<Reply> {
    const failedNodes = new Set<number>();
    for (;;) {
      const { node } = this.#router.chooseConnection();
      try {
        return await this.#askNode<Reply>(node, request, COUNT_TIMEOUT_MS);
      } catch (error) {
        if (!isRetryable(error) || failedNodes.has(node)) throw error;
        failedNodes.add(node);
      }
    }
  }

  async #askNode<Reply>(node: number, request: object, timeoutMs: number): Promise<Reply> {
    const connection = this.#router.getConnection(node);
    const exchange = async () =>
      connection && (await this.#router.connectToNode(connection)) ? connection.exchange(encodeAdminRequest(request)) : undefined;
    const response = await waitAtMost(timeoutMs, exchange());
    if (response?.type === "admin") return JSON.parse(response.json);
    if (response?.type === "refused") throw new RefusedError(response.failure);
    const message = `cannot read the record of node=${node}: ${connection?.error ?? `no answer within timeout_ms=${timeoutMs}`}`;
    throw new RefusedError(connection?.rejection ?? { code: "timeline_unavailable", message });
  }
}
