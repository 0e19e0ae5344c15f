#!/usr/bin/env python3
"""One call leaves a backlog of slow messages. A later migration sends one message for each of 300 objects to the same vat. No client calls meanwhile.

The backfill must end within TIMEOUT. In the control, the call sends no message.
"""
import asyncio
from time import monotonic

from harness import IS_CONTROL, create_cluster, run_script

SOURCE = """
import { Persistent, create, send, type Ref } from "vatline";
export class Search extends Persistent {
  termCount = 0;
  addTerm() { for (let index = 0; index < 400_000; index++); this.termCount += 1; }
  getTermCount() { return this.termCount; }
}
export class Document extends Persistent {
  /* MIGRATION */
  constructor(public search: Ref<Search>) { super(); }
}
export default class Root extends Persistent {
  async createDocuments(count: number) {
    const search = await create(Search, [], { newVat: true });
    for (let index = 0; index < count; index++) await create(Document, [search]);
    return search;
  }
  addTerms(search: Ref<Search>, count: number) { for (let index = 0; index < count; index++) send(search).addTerm(); }
}
"""
MIGRATION = "static version = 2;\n  protected migrate(fromVersion: number) { send(this.search).addTerm(); }"
DOCUMENT_COUNT, BACKLOG_COUNT, TIMEOUT = 300, 0 if IS_CONTROL else 9000, 40


async def check_product():
    cluster = await create_cluster(SOURCE, 3)
    search = await cluster.fetch_result(cluster.root, "createDocuments", DOCUMENT_COUNT)
    await cluster.fetch_result(cluster.root, "addTerms", search, BACKLOG_COUNT)
    await asyncio.sleep(2)
    await cluster.deploy_source(SOURCE.replace("/* MIGRATION */", MIGRATION))
    start_time = monotonic()
    while (status := await cluster.read_json("migration", "status"))["state"] != "stable" and monotonic() < start_time + TIMEOUT:
        await asyncio.sleep(0.5)
    remaining_count = sum(entry["remaining_count"] for entry in status["classes"])
    handled_count = await cluster.fetch_result(search, "getTermCount", endpoint="query")
    return status["state"] == "stable", (f"expected the end of the backfill within {TIMEOUT} s; got state={status['state']} after {monotonic() - start_time:.1f} s, "
                                         f"with remaining_count={remaining_count} of {DOCUMENT_COUNT} and handled_count={handled_count}")


run_script(check_product)
