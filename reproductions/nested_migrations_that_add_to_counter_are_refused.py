"""A migration loops over children. It and their migrations only add to one Counter, which commutes, but the deploy is refused.

With `--read-parent`, there are only three children, and each also reads a constant field of the parent.
"""
import asyncio
import sys

from harness import IS_CONTROL, run_script, start_cluster

READS_PARENT = "--read-parent" in sys.argv
TEMPLATE = """
import { Counter, Persistent, create, getRef, type Ref } from "vatline";
export class Track extends Persistent {
  constructor(private statistics: Ref<Statistics>, private album: Ref<Album>) { super(); }
  getPrice() { return 10; }
  %s
}
export class Album extends Persistent {
  tracks: Ref<Track>[] = [];
  currency = "EUR";
  constructor(private statistics: Ref<Statistics>) { super(); }
  async createTracks(count: number) { while (count--) this.tracks.push(await create(Track, [this.statistics, getRef<Album>(this)])); }
  getCurrency() { return this.currency; }
  %s
}
export default class Statistics extends Persistent {
  total = new Counter(0);
  createAlbum() { return create(Album, [getRef<Statistics>(this)]); }
  add(amount: number) { this.total.add(amount); }
  getTotal() { return this.total.get(); }
}
"""
TRACK_MIGRATION = "static version = 2; protected async migrate() { %s await this.statistics.add(1); }" % ("await this.album.getCurrency();" * READS_PARENT)
ALBUM_MIGRATION = "static version = 2; protected async migrate() { for (const track of this.tracks) await this.statistics.add(await track.getPrice()); }"
TRACK_COUNT = 3 if READS_PARENT else 2000


async def check_product():
    async with start_cluster(TEMPLATE % ("", "")) as cluster:
        await cluster.fetch_result(await cluster.fetch_result(cluster.root, "createAlbum"), "createTracks", TRACK_COUNT)
        if IS_CONTROL:
            await cluster.deploy_source(TEMPLATE % (TRACK_MIGRATION, ""))
        exit_code, _, errors = await cluster.deploy_source(TEMPLATE % (TRACK_MIGRATION, ALBUM_MIGRATION), requires_success=False)
        for _ in range(100):
            if (await cluster.read_json("migration", "status"))["state"] == "stable":
                break
            await asyncio.sleep(0.2)
        total = await cluster.fetch_result(cluster.root, "getTotal")
    return total == 11 * TRACK_COUNT, f"expected total={11 * TRACK_COUNT}; got total={total} and exit_code={exit_code}: {' '.join(errors.split())[:400]}"


run_script(check_product)
