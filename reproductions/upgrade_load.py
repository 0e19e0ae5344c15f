"""Follows the changelog's upgrade steps from the release in BINARY, whose nodes are killed under load.

It checks the upgraded data, its turns in the archive, a backup of that release, and a recovery from the continued archive.
For release 0.1.0, also set VATLINE_OLD_BINARY to BINARY.
"""
import argparse
import asyncio
import shutil
import signal

from backup_load import CELLS_PER_VAT, SOURCE, Load, confirm_migration
from harness import OLD_BINARY, WORK_DIRECTORY, create_cluster, restore_cluster, run_script

ARCHIVE_DIRECTORY = WORK_DIRECTORY / "archive"
# A small record and history leave the earliest turns only in the archive. Release 0.1.0 has no record.
RECORD_SECTION = "[record]\nmax_bytes = 1048576\n"
CONFIGURATION = (f'[storage]\ncheckpoint_interval = "1s"\n[replication]\nhistory_bytes = 1048576\n'
                 f'[archive]\nlocation = "{ARCHIVE_DIRECTORY}"\nupload_interval = "3s"\n')
QUERIES_SOURCE = SOURCE.replace("  units = 0;", '  static queries = ["dumpState"];\n  units = 0;')


def build_source(source, version):
    return source.replace("VERSION = 1", f"VERSION = {version}").replace("version = 1", f"version = {version}")


async def check_product():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", metavar="BINARY")
    for name, default in (("nodes", 5), ("clients", 16), ("seconds", 10)):
        parser.add_argument(f"--{name}", type=int, default=default)
    options, problems = parser.parse_args(), []
    cluster = await create_cluster(SOURCE, options.nodes, CONFIGURATION + RECORD_SECTION * (options.binary != OLD_BINARY), options.binary)
    load = Load(cluster)
    list_acknowledged = lambda: {key for key, entry in load.history.items() if "reply" in entry and entry["reply"].status == 200}

    async def check_state(name, checked_cluster, required_ids, source_logs=None):
        new_problems, present_ids, logs = await load.check_cluster(checked_cluster, required_ids, source_logs)
        print(f"{name}: transaction_count={len(present_ids)} problems={new_problems[:6]}")
        problems.extend(new_problems)
        return logs

    await load.create_cells()
    load.start_clients(options.clients)
    await asyncio.sleep(options.seconds)
    # Earlier releases upgrade an object only on access, so these keep version 1 until the backfill.
    load.cells, idle_cells = load.cells[:-CELLS_PER_VAT], load.cells[-CELLS_PER_VAT:]
    await asyncio.sleep(3)
    await cluster.deploy_source(build_source(SOURCE, 2))
    old_backup, old_ids = WORK_DIRECTORY / "old-backup", list_acknowledged()
    await cluster.run_command("backup", old_backup)
    await asyncio.sleep(1)
    await cluster.upgrade_binary(signal.SIGKILL)
    await cluster.run_command("upgrade", "finalize")
    await confirm_migration(cluster)
    load.cells += idle_cells
    await cluster.deploy_source(build_source(SOURCE, 2))
    await cluster.deploy_source(build_source(QUERIES_SOURCE, 2))
    await cluster.run_command("backup", new_backup := WORK_DIRECTORY / "new-backup")
    await cluster.deploy_source(build_source(QUERIES_SOURCE, 3))
    await asyncio.sleep(options.seconds)
    await load.stop_clients()
    assert await cluster.wait_until_healthy(60), "the upgraded cluster is not healthy after timeout=60 s"
    logs = await check_state("upgraded cluster", cluster, list_acknowledged())
    problems += await load.check_turns(cluster, logs)
    await asyncio.sleep(10)
    (archive_path,) = ARCHIVE_DIRECTORY.iterdir()
    problems += await load.check_turns(cluster, logs, "--archive", archive_path)
    key_options = "--cluster-key", shutil.copy(cluster.directory / "cluster.key", WORK_DIRECTORY)
    cluster.remove_cluster()

    restored = await restore_cluster(old_backup, 3, *key_options)
    await confirm_migration(restored)
    await check_state("backup of the earlier release", restored, old_ids, logs)
    restored.remove_cluster()
    recovered = await restore_cluster(new_backup, 3, "--archive", ARCHIVE_DIRECTORY, "--until", "latest", *key_options)
    await check_state("recovery from the archive", recovered, list_acknowledged(), logs)
    return not problems, f"expected problem_count=0; got {len(problems)} in call_count={len(load.history)}: {problems[:3]}"


if __name__ == "__main__":
    run_script(check_product)
