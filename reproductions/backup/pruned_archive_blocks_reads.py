"""After the oldest objects of the archive are deleted, an object's history has the remaining turns.

--control does not read the archive before the deletion.
"""
import asyncio

from harness import IS_CONTROL, SMALL_SOURCE, WORK_DIRECTORY, create_cluster, run_script

CONFIGURATION = (f'[storage]\ncheckpoint_interval = "300ms"\n[record]\nmax_bytes = 0\n'
                 f'[archive]\nlocation = "{WORK_DIRECTORY}/archive"\nupload_interval = "300ms"\n')


async def check_product() -> tuple[bool, str]:
    cluster = await create_cluster(SMALL_SOURCE, 1, CONFIGURATION)
    account = await cluster.fetch_result(cluster.root, "openAccount")
    for amount in range(4):
        await cluster.fetch_result(account, "addAmount", amount)
        await asyncio.sleep(1.5)
    cluster.stop_nodes()
    await cluster.start_nodes(1)
    if not IS_CONTROL:
        await cluster.run_command("record", account["$ref"])
    paths = sorted(WORK_DIRECTORY.glob(f"archive/*/{(await cluster.locate_object(account))['timeline']}/*"))
    assert len(paths) > 2, f"the archive has only object_count={len(paths)}"
    paths[0].unlink()
    paths[1].unlink()
    exit_code, output, errors = await cluster.run_command("record", account["$ref"], requires_success=False)
    return exit_code == 0 and '"arguments":[3]' in output, f"expected the last call; got exit_code={exit_code} {errors[:200]!r}"


run_script(check_product)
