"""While the archive's volume is not mounted, uploads must fail and the turns must stay in the spools.

Renames stand for the mount: the volume's directory is exchanged with an empty mount point, and later returns.
With --control, a regular file is at the location meanwhile, so that uploads fail.
"""
import asyncio

from harness import IS_CONTROL, SMALL_SOURCE, WORK_DIRECTORY, create_cluster, run_script

MOUNT_POINT = WORK_DIRECTORY / "volume"
CONFIGURATION = f'[storage]\ncheckpoint_interval = "200ms"\n[archive]\nlocation = "{MOUNT_POINT}/turns"\nupload_interval = "200ms"\n'
CALL_COUNT = 10


async def commit_calls(cluster, account):
    """Also waits for a checkpoint, an upload and one retry of it."""
    for _ in range(CALL_COUNT):
        await cluster.fetch_result(account, "addAmount", 1)
    await asyncio.sleep(4)


async def check_product():
    (MOUNT_POINT / "turns").mkdir(parents=True)
    cluster = await create_cluster(SMALL_SOURCE, 3, CONFIGURATION)
    account = await cluster.fetch_result(cluster.root, "openAccount")
    timeline = (await cluster.locate_object(account))["timeline"]
    await commit_calls(cluster, account)
    archive_directory = next((MOUNT_POINT / "turns").iterdir())

    volume_directory = MOUNT_POINT.rename(WORK_DIRECTORY / "unmounted")
    MOUNT_POINT.touch() if IS_CONTROL else MOUNT_POINT.mkdir()
    await commit_calls(cluster, account)
    warning_count = sum("cannot upload" in line for line in cluster.list_log_lines())
    MOUNT_POINT.rename(WORK_DIRECTORY / "hidden")
    volume_directory.rename(MOUNT_POINT)
    await commit_calls(cluster, account)

    _, output, errors = await cluster.run_command("timeline", "turns", timeline, "--archive", archive_directory, requires_success=False)
    archived_count = output.count('"addAmount"')
    return archived_count == 3 * CALL_COUNT, (
        f"expected archived_count={3 * CALL_COUNT} after the volume returns; got {archived_count}, warning_count={warning_count}, {errors.strip()[-70:]!r}")


run_script(check_product)
