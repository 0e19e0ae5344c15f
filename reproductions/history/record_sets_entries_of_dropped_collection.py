#!/usr/bin/env python3
"""The record lists `set` of an entry after the `destroy` of its object, or under the field "" if its collection was replaced.

A follower that applies the changes in order keeps entries that never existed in committed state.
--control sets the entry in an earlier transaction.
"""
import json

from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, PersistentMap, create, destroy } from "vatline";

export class Auction extends Persistent {
  bids = new PersistentMap<string, number>();
  placeBid(bidder: string) { this.bids.set(bidder, 100); }
  closeAuction(lastBidder: string | null) {
    if (lastBidder) this.placeBid(lastBidder);
    destroy(this);
  }
  startNextRound(lastBidder: string | null) {
    if (lastBidder) this.placeBid(lastBidder);
    this.bids = new PersistentMap<string, number>();
  }
}

export default class Root extends Persistent {
  createAuction() { return create(Auction, []); }
}
"""


def replay_entries(turns):
    entries = {}
    for change in (change for turn in turns for change in turn["changes"]):
        if change["action"] == "destroy":
            entries.clear()
        elif change["action"] == "new_map":
            entries = {(field, key): value for (field, key), value in entries.items() if field != change["field"]}
        elif change["action"] == "set" and "key" in change:
            entries[change["field"], change["key"]] = change["value"]
    return entries


async def check_product():
    async with start_cluster(SOURCE) as cluster:
        replayed = {}
        for method in ("closeAuction", "startNextRound"):
            auction = await cluster.fetch_result(cluster.root, "createAuction")
            if IS_CONTROL:
                await cluster.fetch_result(auction, "placeBid", "Ada")
            await cluster.fetch_result(auction, method, None if IS_CONTROL else "Ada")
            replayed[method] = replay_entries(json.loads((await cluster.run_command("record", auction["$ref"]))[1]))
    return not any(replayed.values()), f"expected no entry after a replay of the record; got {replayed}"

run_script(check_product)
