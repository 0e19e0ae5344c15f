"""A method reads an entry twice, appends to the last copy, and stores a bounded slice of it. It aborts once the list is full."""
from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, PersistentMap } from "vatline";
export default class Game extends Persistent {
  scores = new PersistentMap<string, number[]>();
  async _getBestScore(name: string) { return Math.max(0, ...((await this.scores.get(name)) ?? [])); }
  async addScore(name: string, score: number, readsTwice: boolean) {
    const isRecord = readsTwice && score > (await this._getBestScore(name));
    const scores = (await this.scores.get(name)) ?? [];
    scores.push(score);
    this.scores.set(name, scores.slice(-3));
    return isRecord;
  }
}
"""


async def check_product():
    async with start_cluster(SOURCE) as cluster:
        replies = [await cluster.send_until_final(cluster.root, "addScore", "ann", score, not IS_CONTROL) for score in range(1, 7)]
    statuses = [reply.status for reply in replies]
    return set(statuses) == {200}, f"expected six commits, as in release 0.4.0; got statuses={statuses}, and last {replies[-1]}"


run_script(check_product)
