"""A cluster must allow a backup after its upgrade, even if release 0.2.0 has let an object grow above 24 MiB.

VATLINE_PREVIOUS_BINARY names release 0.2.0. --control deletes fields after the upgrade, which leaves 21 MB.
--delete-before-upgrade deletes them on 0.2.0, and takes a backup there too.
"""
import os
import sys
from pathlib import Path

import harness
from harness import IS_CONTROL, run_script, start_cluster

FIELD_COUNT, FIELD_BYTES, DELETED_FIELD_COUNT = 1800, 15_000, 400
SOURCE = """
import { Persistent, create, type Ref } from "vatline";

export class Notes extends Persistent {
  [name: `note${number}`]: string;
  setNote(index: number, text: string) { this[`note${index}`] = text; }
  deleteNotes(count: number) { for (let index = 0; index < count; index++) delete this[`note${index}`]; }
}

export default class Root extends Persistent {
  createNotes() { return create(Notes, [], { newVat: true }); }
  async addNote(notes: Ref<Notes>, index: number, text: string) { await notes.setNote(index, text); }
}
"""


async def try_backup(cluster, name):
    exit_code, _, errors = await cluster.run_command("backup", cluster.directory / name, requires_success=False)
    return exit_code == 0, f"expected exit_code=0 for backup={name}, got exit_code={exit_code} {' '.join(errors.split())[-300:]}"


async def check_product():
    current_binary, harness.BINARY = harness.BINARY, str(Path(os.environ["VATLINE_PREVIOUS_BINARY"]).resolve())
    async with start_cluster(SOURCE, memory_limit_mib=2048) as cluster:
        notes, other_notes = [await cluster.fetch_result(cluster.root, "createNotes") for _ in range(2)]
        await cluster.move_object(cluster.root, [1, 2, 3])
        for reference in (notes, other_notes):
            await cluster.move_object(reference, [2, 3, 1])
        await cluster.fetch_result(cluster.root, "addNote", other_notes, 0, "short")
        for index in range(FIELD_COUNT):
            await cluster.fetch_result(cluster.root, "addNote", notes, index, "x" * FIELD_BYTES)
        if "--delete-before-upgrade" in sys.argv:
            await cluster.fetch_result(notes, "deleteNotes", DELETED_FIELD_COUNT)
            is_correct, summary = await try_backup(cluster, "before-upgrade")
            if not is_correct:
                return False, summary

        for process in cluster.processes.values():
            process.terminate()
        for process in cluster.processes.values():
            process.wait(60)
        harness.BINARY = current_binary
        for node_id in list(cluster.processes):
            cluster.start_node(node_id)
        assert await cluster.wait_until_healthy(60), "the upgraded cluster is not healthy after timeout=60 s"
        if IS_CONTROL:
            await cluster.fetch_result(notes, "deleteNotes", DELETED_FIELD_COUNT)
        return await try_backup(cluster, "after-upgrade")


run_script(check_product)
