"""The `migrate` of a subclass of `Index` changes a member. If that member's own update starts it, the index keeps an entry of an earlier key.

The control deploys the two migrations one after the other.
"""
import asyncio

from harness import IS_CONTROL, run_script, start_cluster

TEMPLATE = """
import { Persistent, create, getRef, type Ref } from "vatline";
import { Index, Indexed } from "vatline/indexes";
export class Ranking extends Index<Player> {
  players: Ref<Player>[] = [];
  addPlayer(player: Ref<Player>) { this.players.push(player); }
  %s
}
export class Player extends Indexed {
  score = 1;
  join(ranking: Ref<Ranking>) { return this.joinIndex(ranking, getRef<Player>(this)); }
  addBonus() { this.score += 5; }
  %s
}
export default class Game extends Persistent {
  async createRanking() {
    const [ranking, player] = [await create(Ranking, [{ key: ["score"] }]), await create(Player, [])];
    await player.join(ranking);
    await ranking.addPlayer(player);
    return ranking;
  }
}
"""
INDEX_MIGRATION = "static version = 2; async migrate() { for (const player of this.players) await player.addBonus(); }"
MEMBER_MIGRATION = "static version = 2; migrate() { this.score *= 100; }"


async def check_product():
    async with start_cluster(TEMPLATE % ("", ""), node_count=1) as cluster:
        rankings = [await cluster.fetch_result(cluster.root, "createRanking") for _ in range(20)]
        if IS_CONTROL:
            await cluster.deploy_source(TEMPLATE % ("", MEMBER_MIGRATION))
        if (await cluster.deploy_source(TEMPLATE % (INDEX_MIGRATION, MEMBER_MIGRATION), requires_success=False))[0] != 0:
            return True, "the deploy was refused"
        await asyncio.sleep(3)
        pages = [await cluster.fetch_result(ranking, "listPage", {}) for ranking in rankings]
    wrong_keys = [keys for page in pages if (keys := [item["key"] for item in page["items"]]) != [[105]]]
    return not wrong_keys, f"expected one entry with key=[105] in each of 20 indexes; got {len(wrong_keys)} others: {wrong_keys[:2]}"


run_script(check_product)
