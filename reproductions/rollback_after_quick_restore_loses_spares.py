"""A restored cluster is stopped at once, copied and accepted. Its next spare vats are lost timelines for good."""
import asyncio
import json
import shutil

from harness import BINARY, IS_CONTROL, WORK_DIRECTORY, run_program, run_script

SOURCE = """
import { Persistent, create } from "vatline";
export class Account extends Persistent {}
export default class Bank extends Persistent {
  openAccount() { return create(Account, [], { newVat: true }); }
}
"""
ORIGINAL, RESTORED = WORK_DIRECTORY / "original", WORK_DIRECTORY / "restored"


async def run_command(directory, *arguments, requires_success=True, timeout=30):
    result = await run_program(BINARY, *arguments, "--cluster", directory, "--json", timeout=timeout)
    assert result[0] == 0 or not requires_success, f"arguments={arguments} errors={result[2][-500:]}"
    return result


async def check_restored_cluster():
    (source_path := WORK_DIRECTORY / "application.ts").write_text(SOURCE)
    await run_command(ORIGINAL, "cluster", "start", "--nodes", 1)
    await run_command(ORIGINAL, "deploy", source_path)
    await run_command(ORIGINAL, "backup", WORK_DIRECTORY / "backup")
    await run_command(ORIGINAL, "cluster", "stop")
    await run_command(RESTORED, "restore", WORK_DIRECTORY / "backup", "--nodes", 1, "--cluster-key", ORIGINAL / "cluster.key")
    await run_command(RESTORED, "cluster", "open")
    await run_command(RESTORED, "call", "root", "openAccount")
    await asyncio.sleep(3 if IS_CONTROL else 0)
    await run_command(RESTORED, "cluster", "stop")

    data_directory = RESTORED / "nodes" / "1" / "data"
    data_directory.rename(source := data_directory.with_name("source"))
    shutil.copytree(source, data_directory)
    await run_command(RESTORED, "cluster", "start", "--node", 1)
    await asyncio.sleep(2)
    await run_command(RESTORED, "node", "accept-rollback")
    await run_command(RESTORED, "call", "root", "openAccount", requires_success=False)
    await asyncio.sleep(3)
    await run_command(RESTORED, "cluster", "stop")
    start_code = (await run_command(RESTORED, "cluster", "start", requires_success=False))[0]
    await asyncio.sleep(3)
    lost_timelines = json.loads((await run_command(RESTORED, "status"))[1])["lost_timelines"]
    backup_code, _, errors = await run_command(RESTORED, "backup", WORK_DIRECTORY / "later", requires_success=False, timeout=25)
    return not lost_timelines and backup_code == 0, (f"expected no lost timeline and a backup; got lost_timelines={lost_timelines} "
                                                     f"start_code={start_code} backup_code={backup_code} {errors.splitlines()[:1]}")


async def check_product():
    try:
        return await check_restored_cluster()
    finally:
        for directory in (ORIGINAL, RESTORED):
            await run_command(directory, "cluster", "stop", requires_success=False)


run_script(check_product)
