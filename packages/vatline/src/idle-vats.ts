// Compares a cursor with the ends of idle vats, which have no leader to verify it. `crates/client/src/record/idle.rs` does the same.

import { decodeTimelineSet } from "./timeline-set.js";

/** How many idle vats a follower activates at a time. */
export const MAX_ACTIVATED_VAT_COUNT = 4096;

/** What one node says of its idle replicas. Each string of vats is an encoded set. */
export interface IdleReport {
  idle_vats?: [electorate: { membership_version: number; voter_count: number }, vats: string][];
  /** `epoch_checksum` is the XOR of the epochs of the last turns, in decimal. */
  idle_ends?: { turn_count: number; vats: string; epoch_checksum: string }[];
}

/** Returns the vats that a majority of one membership reports as idle. It counts only those in the node's `filters`, if given. */
export function listIdleVats(reports: IdleReport[], filters?: Set<number>[]): number[] {
  const [countsByElectorate, confirmed] = [new Map<string, Map<number, number>>(), new Set<number>()];
  for (const [index, report] of reports.entries()) {
    for (const [{ membership_version, voter_count }, vats] of report.idle_vats ?? []) {
      const electorate = `${membership_version}/${voter_count}`;
      const counts = countsByElectorate.get(electorate) ?? new Map<number, number>();
      countsByElectorate.set(electorate, counts);
      for (const vat of decodeTimelineSet(vats)) {
        if (filters && !filters[index]!.has(vat)) continue;
        counts.set(vat, (counts.get(vat) ?? 0) + 1);
        if (2 * counts.get(vat)! > voter_count) confirmed.add(vat);
      }
    }
  }
  return [...confirmed];
}

/**
 * Returns the vats of which a majority is idle at exactly the cursor's turn, and those to activate next.
 * `getEpoch` returns the epoch of the cursor's turn, or `undefined` if that is not a verified one with the index `turnCount`.
 */
export function compareIdleVats(
  reports: IdleReport[],
  getEpoch: (vat: number, turnCount: number) => bigint | undefined,
): { readVats: number[]; unreadVats: number[] } {
  const vatsAtOtherIndex = new Set<number>();
  const listMatchingVats = ({ turn_count, vats, epoch_checksum }: Required<IdleReport>["idle_ends"][number]) => {
    const group = decodeTimelineSet(vats);
    let [checksum, hasOtherIndex] = [BigInt(epoch_checksum), false];
    for (const vat of group) {
      const epoch = getEpoch(vat, turn_count);
      if (epoch !== undefined) checksum ^= epoch;
      else hasOtherIndex = Boolean(vatsAtOtherIndex.add(vat));
    }
    return hasOtherIndex || checksum !== 0n ? [] : group;
  };
  const readVats = new Set(listIdleVats(reports, reports.map((report) => new Set(report.idle_ends?.flatMap(listMatchingVats)))));
  const unverifiedVats = listIdleVats(reports).filter((vat) => !readVats.has(vat));
  // Their groups may match without them.
  let unreadVats = unverifiedVats.filter((vat) => vatsAtOtherIndex.has(vat));
  if (unreadVats.length === 0) {
    // A checksum does not tell which vat differs, and earlier pages become idle again, so the start is random.
    unreadVats = unverifiedVats.splice(Math.floor(Math.random() * unverifiedVats.length)).concat(unverifiedVats);
  }
  return { readVats: [...readVats], unreadVats: unreadVats.slice(0, MAX_ACTIVATED_VAT_COUNT) };
}
