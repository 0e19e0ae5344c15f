// The follower's choice of nodes, against mock nodes.

import assert from "node:assert/strict";
import { test } from "node:test";

import type { Response } from "../dist/protocol.js";
import { RecordFollower } from "../dist/record.js";
import type { Router } from "../dist/router.js";

const NODES = [1, 2, 3];
const CURSOR = { positions: { 1: 1 } };
const TURN = { timeline: 1, index: 1, changes: [{ value: "a\nb" }, { value: 2 }] };

type Step = { read_batch?: { cursor?: unknown }; read_part?: { byte_offset: number } };
type Handler = (node: number, step: Step) => Response | undefined | Promise<Response>;

/** Returns `partLength` characters of a page from `offset` on. */
function createPart(turns: (typeof TURN)[], completeUntil: string | null = null, offset = 0, partLength = Infinity): Response {
  const items = turns.flatMap((turn) => [{ ...turn, changes: [] }, ...turn.changes.map((change) => [change])]);
  const text = [{ turns: [], cursor: CURSOR, complete_until: completeUntil }, ...items].map((item) => `${JSON.stringify(item)}\n`).join("");
  const next = offset + partLength < text.length ? { byte_offset: offset + partLength } : null;
  return { type: "admin", json: JSON.stringify({ text: text.slice(offset, offset + partLength), next }) };
}

function createRefusal(code: "overloaded" | "timeline_unavailable"): Response {
  return { type: "refused", failure: { code, message: `refused with code=${code}` } };
}

function createFollower(handleStep: Handler, deadNodes: number[] = []): RecordFollower {
  const connections = NODES.map((node) => ({
    node,
    isReady: !deadNodes.includes(node),
    exchange: async (body: Buffer) => handleStep(node, JSON.parse(body.subarray(body.indexOf('{"')).toString()).follow_record),
  }));
  let choiceCount = 0;
  const router = {
    connectToNode: async ({ isReady }: { isReady: boolean }) => isReady,
    chooseConnection: () => connections[choiceCount++ % NODES.length],
  };
  return new RecordFollower(router as unknown as Router);
}

async function assertReadsTurn(handleStep: Handler): Promise<void> {
  assert.deepEqual((await createFollower(handleStep).readBatches({}, 10_000).next()).value?.turns, [TURN]);
}

test("a slow page is awaited, and not requested again", async (context) => {
  context.mock.timers.enable({ apis: ["setTimeout"] });
  let readCount = 0;
  await assertReadsTurn(async () => {
    readCount++;
    await new Promise(setImmediate);
    context.mock.timers.tick(3_600_000);
    await new Promise(setImmediate);
    return createPart([TURN]);
  });
  assert.equal(readCount, 1);
});

test("a follower stays with an overloaded node, and leaves one that is unavailable", async () => {
  for (const [code, expected] of [["overloaded", [1, 1, 1]], ["timeline_unavailable", NODES]] as const) {
    const nodes: number[] = [];
    await assertReadsTurn((node) => (nodes.push(node) < 3 ? createRefusal(code) : createPart([TURN])));
    assert.deepEqual(nodes, expected);
  }
});

test("a page is joined from its parts, and starts again if its node fails", async () => {
  await assertReadsTurn((node, { read_part }) => {
    const offset = read_part?.byte_offset ?? 0;
    return node === 1 && offset > 100 ? undefined : createPart([TURN], null, offset, 7);
  });
});

test("the end is found although the first seed is dead", async () => {
  assert.deepEqual(await createFollower(() => createPart([]), [1]).findEnd(10_000), CURSOR);
});

test("a follower reports the refusal of a node, and not the nodes that it cannot reach", async () => {
  const follower = createFollower(() => createRefusal("timeline_unavailable"), [2, 3]);
  await assert.rejects(follower.readBatches({}, 150).next(), { message: /refused with code/ });
});

test("an empty page advances the cursor, and completeUntil never decreases", async () => {
  const [times, cursors] = [["2027-02", null, "2027-01"], [] as unknown[]];
  const follower = createFollower((_, { read_batch }) => {
    cursors.push(read_batch!.cursor);
    return createPart(cursors.length < times.length ? [] : [TURN], times[cursors.length - 1]);
  });
  const { value } = await follower.readBatches({}, 0).next();
  assert.deepEqual([value?.completeUntil, cursors], ["2027-02", [undefined, CURSOR, CURSOR]]);
  const batches = createFollower(() => createPart([])).readBatches({ classes: ["Order"] }, 0);
  assert.deepEqual((await batches.next()).value, { turns: [], cursor: CURSOR, completeUntil: null });
});

test("a signal ends the iteration while a node holds the request", async () => {
  const [controller, responders] = [new AbortController(), [] as ((response: Response) => void)[]];
  const follower = createFollower(() => (controller.abort(), new Promise((resolve) => responders.push(resolve))));
  assert.ok((await follower.readBatches({ signal: controller.signal }, 0).next()).done);
  for (const respond of responders) respond(createPart([]));
});
