// The follower's choice of nodes, against mock nodes.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";

import type { Response } from "../dist/protocol.js";
import { RecordFollower, type RecordCursor } from "../dist/record.js";
import type { Router } from "../dist/router.js";

const NODES = [1, 2, 3];
const EPOCH_ENDS = ["1-00000000000000aa", "2-00000000000000bb"];
const TURN = { timeline: 1, index: 1 };

type Handler = (node: number, type: string, request: { epoch_ends?: string[] }) => Response | Promise<Response>;

function formatTurnId(index: number): string {
  return `${index}-0000000000000000`;
}

function createReply(document: unknown): Response {
  return { type: "admin", json: JSON.stringify(document) };
}

function createRefusal(code: "overloaded" | "timeline_unavailable"): Response {
  return { type: "refused", failure: { code, message: code } };
}

/** Timeline 1 has one committed turn and the leader 2, unless `getState` differs. `handleRead` answers the requests for pages. */
function createFollower(
  handleRead: Handler,
  deadNode?: number,
  pendingTurnCount = 0,
  getState = () => ({}),
  cursor?: RecordCursor,
  roundTripMs = 0,
): RecordFollower {
  const exchange = async (node: number, body: Buffer) => {
    if (roundTripMs > 0) await new Promise((resolve) => setTimeout(resolve, roundTripMs));
    const { directory, record } = JSON.parse(body.subarray(body.indexOf('{"')).toString());
    if (directory === "list_members") {
      return createReply(NODES.map((id) => ({ member: { id }, state: id === deadNode ? "dead" : "active" })));
    }
    if (directory) return createReply(directory.find_vat_without_majority.nodes.length < 2 ? 1 : null);
    const state = { leader: 2, turnCount: 1, isPrepared: false, isDeposed: false, isDiverged: false, lastTurn: "", ...getState() };
    const isLeader = node === state.leader;
    if (isLeader && state.isDeposed && (record.verify_positions || record.find_ends?.is_confirmed)) return createRefusal("timeline_unavailable");
    if (record.verify_positions && state.isDiverged) return createReply(["diverged"]);
    if (record.verify_positions) return createReply([{ valid: formatTurnId(record.verify_positions.checks[0].index) }]);
    if (record.list_epochs) return createReply(isLeader ? EPOCH_ENDS : null);
    if (record.find_ends) {
      const progress = { pending_turn_count: pendingTurnCount, prepared_range: state.isPrepared ? [7, 7] : null };
      const ends = isLeader ? [{ timeline: 1, leader: node, term: 1, last_turn: state.lastTurn || formatTurnId(state.turnCount), ...progress }] : [];
      return createReply({ cluster_id: "mock", node, map_version: 1, timeline_count: 2, ends });
    }
    return handleRead(node, Object.keys(record)[0]!, record.read ?? record.read_archive);
  };
  const getConnection = (node: number) => ({
    node,
    exchange: (body: Buffer) => exchange(node, body),
  });
  let choiceCount = 0;
  const connectToNode = async ({ node }: { node: number }) => node !== deadNode;
  const router = { getConnection, connectToNode, chooseConnection: () => getConnection(NODES[choiceCount++ % NODES.length]!) };
  return new RecordFollower(router as unknown as Router, { cursor });
}

async function assertReadsTurn(handleRead: Handler): Promise<void> {
  const { value } = await createFollower(handleRead).readBatches(10_000, undefined).next();
  assert.deepEqual(value?.turns, [TURN]);
}

test("a slow page is awaited, and not requested from other nodes", async () => {
  let readCount = 0;
  await assertReadsTurn(() => {
    readCount++;
    return sleep(6000, createReply({ turns: [TURN] }));
  });
  assert.equal(readCount, 1);
});

test("a page that a node has shed is requested only from that node again", async () => {
  const nodes: number[] = [];
  await assertReadsTurn((node) => (nodes.push(node) < 3 ? createRefusal("overloaded") : createReply({ turns: [TURN] })));
  assert.deepEqual(nodes, Array(3).fill(nodes[0]));
});

test("the archive is read through further nodes after an error", async () => {
  await assertReadsTurn((node, type) => {
    if (type === "read") return createReply({ turns: [], resumes_after: { turn_count: 1 }, has_archive: true });
    return node === 3 ? createReply({ turns: [TURN] }) : createRefusal("timeline_unavailable");
  });
});

test("the end is found although the first seed is dead", async () => {
  const follower = createFollower(() => assert.fail("no page is needed"), 1);
  assert.deepEqual((await follower.findEnd()).positions, { 1: 1 });
});

test("the end is unknown while logged turns are not known to be committed", async () => {
  const follower = createFollower(() => assert.fail("no page is needed"), undefined, 1);
  await assert.rejects(follower.findEnd(), { code: "timeline_unavailable" });
});

test("the end follows the turn of a prepared transaction", async () => {
  let replyCount = 0;
  const getState = () => (++replyCount <= 3 * NODES.length ? { isPrepared: true } : { turnCount: 2 });
  const follower = createFollower(() => assert.fail("no page is needed"), undefined, 0, getState);
  assert.deepEqual((await follower.findEnd()).positions, { 1: 2 });
});

test("a follower fails if all nodes answer and none leads a timeline", async () => {
  const getState = () => ({ leader: undefined, turnCount: 0 });
  const follower = createFollower(() => assert.fail("no page is needed"), undefined, 0, getState);
  await assert.rejects(follower.readBatches(0, AbortSignal.timeout(20_000)).next(), { message: /no majority has confirmed a leader/ });
});

test("a deposed leader neither ends the record nor verifies a page", async () => {
  for (const turnCount of [0, 1]) {
    const getState = () => ({ isDeposed: true, turnCount });
    const follower = createFollower(() => createReply({ turns: [TURN] }), 3, 0, getState);
    await assert.rejects(follower.readBatches(0, AbortSignal.timeout(20_000)).next(), { message: /no majority has confirmed a leader/ });
  }
});

test("a gap is reported as expired only if the leader still has the backlog's history", async () => {
  const handleRead = () => createReply({ turns: [], resumes_after: { turn_count: 1 } });
  const cases = [
    [{}, "record_expired"],
    [{ isDiverged: true }, "invalid_request"],
    [{ isDeposed: true }, "timeline_unavailable"],
  ] as const;
  for (const [state, code] of cases) {
    await assert.rejects(createFollower(handleRead, undefined, 0, () => state).readBatches(0, undefined).next(), { code });
  }
});

test("a follower finds the new leaders of vats that have become idle during a slow batch", async (context) => {
  const vats = Array.from({ length: 200 }, (_, index) => index + 1);
  let [time, leaders] = [0, new Map(vats.map((vat) => [vat, 1]))];
  context.mock.method(performance, "now", () => time++);
  const answerRequest = (node: number, { directory, record }: any) => {
    if (directory) return NODES.map((id) => ({ member: { id }, state: "active" }));
    if (record.read) return { turns: [{ timeline: record.read.timeline, index: 1 }] };
    if (record.verify_positions) {
      return record.verify_positions.checks.map(({ timeline }: typeof TURN) => (leaders.get(timeline) === node ? { valid: formatTurnId(1) } : "unknown"));
    }
    const listed: number[] | undefined = record.find_ends.timelines;
    const ends = (listed ?? vats).filter((vat) => leaders.get(vat) === node).map((timeline) => ({ timeline, leader: node, term: 1, last_turn: formatTurnId(1) }));
    for (const vat of listed ?? []) leaders.set(vat, 2);
    return { cluster_id: "mock", node, map_version: 1, timeline_count: vats.length + 1, ends };
  };
  const getConnection = (node: number) => ({
    node,
    exchange: async (body: Buffer) => createReply(answerRequest(node, JSON.parse(body.subarray(body.indexOf('{"')).toString()))),
  });
  const router = { getConnection, connectToNode: async () => true, chooseConnection: () => getConnection(1) };
  const readVats: number[] = [];
  for await (const { turns } of new RecordFollower(router as unknown as Router, {}).readBatches(0, undefined)) {
    if (readVats.push(...turns.map(({ timeline }) => timeline)) >= vats.length) break;
    [time, leaders] = [time + 20_000, new Map()];
  }
  assert.deepEqual(readVats, vats);
});

test("a cursor of release 0.3.0 gets epochs, and loses its witnesses", async () => {
  const cursor = { positions: { 1: 1 }, witnesses: { 1: "AA==" }, digests: [] };
  const [handleRead, getState] = [() => createReply({ turns: [{ ...TURN, index: 2 }] }), () => ({ turnCount: 2 })];
  const { value } = await createFollower(handleRead, undefined, 0, getState, cursor).readBatches(0, undefined).next();
  assert.deepEqual(value?.cursor, { cluster_id: "mock", positions: { 1: 2 }, epochs: { 1: formatTurnId(2) } });
});

test("each source gets the leader's epochs, by which it omits discarded turns", async () => {
  const handleRead: Handler = (_, type, request) => {
    assert.deepEqual(request.epoch_ends, EPOCH_ENDS);
    return createReply({ turns: type === "read" ? [] : [TURN], resumes_after: null, has_archive: true });
  };
  const follower = createFollower(handleRead, undefined, 0, () => ({ lastTurn: EPOCH_ENDS[1] }));
  assert.deepEqual((await follower.readBatches(10_000, undefined).next()).value?.turns, [TURN]);
});

test("known_issue_a_follower_fails_if_its_round_trip_exceeds_1_s", { timeout: 60_000 }, async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  context.mock.method(performance, "now", () => Date.now());
  for (const [roundTripMs, expected] of [[900, [TURN]], [1100, "timeline_unavailable"]] as const) {
    const follower = createFollower(() => createReply({ turns: [TURN] }), undefined, 0, undefined, undefined, roundTripMs);
    let outcome: unknown;
    void follower.readBatches(10_000, undefined).next().then(({ value }) => (outcome = value?.turns), (error) => (outcome = error.code ?? error));
    while (outcome === undefined && !context.signal.aborted) {
      context.mock.timers.tick(50);
      await new Promise(setImmediate);
    }
    assert.deepEqual(outcome, expected, `roundTripMs=${roundTripMs}`);
  }
});
