#!/usr/bin/env python3
"""A reverse scan over more than 20 MiB of stored entries fails every validation, so its call or handler repeats without end.

--control uses forward scans over the mirrored keys.
"""
import asyncio
import json

from harness import IS_CONTROL, run_script, start_cluster

SOURCE = """
import { Persistent, PersistentMap, create, send, type Ref } from "vatline";

export class Sample extends Persistent {
  takes = new PersistentMap<number, Uint8Array>();
  noteCount = 0;

  addTake(key: number, byteCount: number) { this.takes.set(key, new Uint8Array(byteCount)); }
  async deleteTakesAndFindNext(keys: number[], reverse: boolean) {
    for (const key of keys) this.takes.delete(key);
    return (await this.takes.scan({ limit: 1, reverse }))[0]![0];
  }
  async countTakes(reverse: boolean) { return (await this.takes.scan({ limit: 20, reverse })).length; }
  async countTakesOf(sample: Ref<Sample>, reverse: boolean) { return await sample.countTakes(reverse); }
  addNote() { this.noteCount++; }
  getNoteCount() { return this.noteCount; }
}

export default class Root extends Persistent {
  createSample() { return create(Sample, [], { newVat: true }); }
  sendCountAndNote(receiver: Ref<Sample>, sample: Ref<Sample>, reverse: boolean) {
    send(receiver).countTakesOf(sample, reverse);
    send(receiver).addNote();
  }
}
"""
IS_REVERSE = not IS_CONTROL
# In scan order.
BYTE_COUNTS = [1000] + [3_600_000] * 6 + [1000]
KEYS = [-index if IS_REVERSE else index for index in range(1, len(BYTE_COUNTS) + 1)]
TIMEOUT = 20


async def check_product():
    async with start_cluster(SOURCE) as cluster:
        first, second, receiver = [await cluster.fetch_result(cluster.root, "createSample") for _ in range(3)]
        for sample in (first, second):
            for key, byte_count in zip(KEYS, BYTE_COUNTS):
                await cluster.fetch_result(sample, "addTake", key, byte_count)
        legal = await cluster.send_call(first, "deleteTakesAndFindNext", KEYS[:-1], IS_REVERSE, timeout=TIMEOUT)
        print("legal call:", legal)
        oversized = await cluster.send_call(receiver, "countTakesOf", second, IS_REVERSE, timeout=TIMEOUT)
        print("oversized scan:", oversized)
        await cluster.fetch_result(cluster.root, "sendCountAndNote", receiver, second, IS_REVERSE)
        for _ in range(TIMEOUT):
            if note_count := await cluster.fetch_result(receiver, "getNoteCount", endpoint="query"):
                break
            await asyncio.sleep(1)
        letter_count = len(json.loads((await cluster.run_command("dead-letters", "list"))[1]))
        nodes = (await cluster.get_status())["nodes"]
        print({name: sum(node["transactions"][name] for node in nodes) for name in ("executions_total", "background_executions_total", "attempts_total")})
    actual = (legal.status, oversized.code, letter_count, note_count)
    expected = (200, "limit_exceeded", 1, 1)
    return actual == expected, f"expected (legal_status, oversized_code, letter_count, note_count)={expected}; got {actual}"

run_script(check_product)
