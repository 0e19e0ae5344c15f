"""Damages a vat's block in an early object and the directory's block in a later one, and repeats the failed recovery with the cut that
its error names.

--control damages only the later object.
"""
import asyncio
import re

from harness import ACCOUNTS_SOURCE, BINARY, IS_CONTROL, WORK_DIRECTORY, create_cluster, run_program, run_script

ARCHIVE, BACKUP = WORK_DIRECTORY / "archive", WORK_DIRECTORY / "backup"


async def verify_recovery(target):
    return (await run_program(BINARY, "restore", BACKUP, "--archive", ARCHIVE, target, "--verify-only"))[::2]


def flip_bit(path):
    content = path.read_bytes()
    path.write_bytes(content[:-3] + bytes([content[-3] ^ 8]) + content[-2:])


async def check_product():
    ARCHIVE.mkdir()
    cluster = await create_cluster(ACCOUNTS_SOURCE, 1, f'[archive]\nlocation = "{ARCHIVE}"\n')
    account = await cluster.create_account()
    await cluster.run_command("backup", BACKUP)
    list_objects = lambda: sorted(ARCHIVE.glob("*/log/*/*/*/*"), key=lambda path: path.stat().st_mtime)
    await asyncio.sleep(3)
    await cluster.fetch_result(account, "addAmount", 1)
    await asyncio.sleep(4)
    await cluster.deploy_source(ACCOUNTS_SOURCE + "export const revision = 2;")
    await asyncio.sleep(3)
    cluster.stop_nodes()
    assert (result := await verify_recovery("--until=latest"))[0] == 0, result

    errors_by_path = {}
    for path in list_objects():
        flip_bit(path)
        errors_by_path[path] = (await verify_recovery("--until=latest"))[1]
        flip_bit(path)
    early_path = next(path for path, errors in errors_by_path.items() if "so the last restorable cut" in errors)
    late_path = [path for path, errors in errors_by_path.items() if "so the last restorable cut" not in errors and "cannot use" in errors][-1]
    for path in [late_path] if IS_CONTROL else [early_path, late_path]:
        flip_bit(path)
    errors = (await verify_recovery("--until=latest"))[1]
    print(errors)
    exit_code, errors = await verify_recovery(named_cut := "--at=" + re.search(r"--at (\d+)", errors)[1])
    return exit_code == 0, f"expected {named_cut} to be restorable; got exit_code={exit_code} {errors.strip()}"


run_script(check_product)
