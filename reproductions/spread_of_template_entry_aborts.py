#!/usr/bin/env python3
"""A loop reads an entry once, consumes its copy, and stores a new value that starts with a spread of another map's entry.

The call must commit. In the control, the template is a `structuredClone` of that entry.
"""
from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, PersistentMap } from "vatline";
export default class Root extends Persistent {
  plans = new PersistentMap<string, { tier: string }>();
  accounts = new PersistentMap<string, { tier: string; scores: number[] }>();
  addPlan() { this.plans.set("gold", { tier: "gold" }); }
  async addScores(name: string, scores: number[]) {
    const plan = %s(await this.plans.get("gold"))!;
    for (const score of scores) {
      const topScores = (await this.accounts.get(name))?.scores ?? [];
      topScores.push(score);
      this.accounts.set(name, { ...plan, scores: topScores.sort((first, second) => second - first).slice(0, 2) });
    }
    return (await this.accounts.get(name))!.scores;
  }
}
""" % ("structuredClone" if IS_CONTROL else "")


async def check_product():
    async with start_cluster(SOURCE, 1) as cluster:
        await cluster.fetch_result(cluster.root, "addPlan")
        for score in (1, 2, 3):
            await cluster.fetch_result(cluster.root, "addScores", "ann", [score])
        reply = await cluster.send_until_final(cluster.root, "addScores", "bob", [1, 2, 3])
    return reply.result == [3, 2], f"expected result=[3, 2], as from three calls; got {reply}"


run_script(check_product)
