// Follows the record of `app.ts`, keeps a search index of its tracks, and sends each payout to a payment provider.
//
//     npx tsx worker.ts CLUSTER_DIRECTORY STATE_FILE PROVIDER_URL
//
// It can be killed at any time. The index and the cursor are stored together, so the index reflects each turn once. A
// payment cannot be part of that write, so it can be repeated, and its idempotency key makes the provider pay once.
// It stops at a turn that exceeds the limits of the record, since that can lack a payout or its amount.

/// <reference types="node" />
import { existsSync, readFileSync, renameSync, writeFileSync } from "node:fs";
import { Client, loadClientConfig, type RecordCursor, type RecordedChange, type RecordedTurn } from "vatline/client";

interface State {
  cursor?: RecordCursor;
  /** Each word, with the tracks that have it in their title. */
  index: [word: string, tracks: string[]][];
  /** The digests of the truncated turns whose payouts an operator has sent. */
  reviewedTurns?: string[];
}

const [clusterDirectory, statePath, providerUrl] = process.argv.slice(2);
const state: State = existsSync(statePath) ? JSON.parse(readFileSync(statePath, "utf8")) : { index: [] };
const index = new Map(state.index.map(([word, tracks]) => [word, new Set(tracks)]));

function indexTitle({ timeline, object, value }: RecordedChange) {
  const track = `${timeline}/${object}`;
  for (const [word, tracks] of index) if (tracks.delete(track) && tracks.size === 0) index.delete(word);
  const words = typeof value === "string" ? (value.toLowerCase().match(/[\p{L}\p{N}]+/gu) ?? []) : [];
  for (const word of words) index.set(word, (index.get(word) ?? new Set<string>()).add(track));
}

async function sendPayout(turn: RecordedTurn, object: string) {
  const fields = turn.changes.filter((change) => change.object === object && change.action === "set");
  const response = await fetch(providerUrl, {
    method: "POST",
    headers: { "idempotency-key": object },
    body: JSON.stringify(Object.fromEntries(fields.map(({ field, value }) => [field, value]))),
  });
  if (!response.ok) throw new Error(`the provider answered payout=${object} with status=${response.status}`);
}

function saveState(cursor: RecordCursor) {
  const nextState: State = { ...state, cursor, index: Array.from(index, ([word, tracks]) => [word, [...tracks]]) };
  writeFileSync(`${statePath}.tmp`, JSON.stringify(nextState), { flush: true });
  renameSync(`${statePath}.tmp`, statePath);
}

const operatorCredential = readFileSync(`${clusterDirectory}/operator.credential`, "utf8");
const client = new Client(await loadClientConfig(clusterDirectory), { operatorCredential });
for await (const { turns, cursor } of client.followRecord({ cursor: state.cursor, classes: ["Track", "Payout"] })) {
  for (const turn of turns) {
    if (turn.is_truncated && turn.error === null && !state.reviewedTurns?.includes(turn.digest)) {
      throw new Error(
        `turn index=${turn.index} of timeline=${turn.timeline} is truncated, and none of its payouts was sent. Send them ` +
          `yourself, and then add "${turn.digest}" to reviewedTurns in ${statePath}`,
      );
    }
    for (const change of turn.changes) {
      if (change.class === "Track" && (change.field === "title" || change.action === "destroy")) indexTitle(change);
      if (change.class === "Payout" && change.action === "create" && !turn.is_truncated) await sendPayout(turn, change.object);
    }
  }
  saveState(cursor);
}
