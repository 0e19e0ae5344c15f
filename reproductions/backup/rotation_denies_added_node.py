"""A `node add` that takes effect does not deny it, also if its credential is retired before the answer.

Concurrent loops add nodes until a rotation stops them. --control ends the loops before the rotation.
"""
import asyncio
import itertools
import shutil

from harness import IS_CONTROL, Cluster, create_cluster, run_script

LOOP_COUNT, ATTEMPT_COUNT = 12, 40


async def add_node(cluster: Cluster, node_id: int) -> tuple[int, str, str]:
    return await cluster.run_command("node", "add", "--no-start", "--id", node_id, "--port", 40000 + 2 * node_id, requires_success=False)


async def add_until_failure(cluster: Cluster, first_id: int) -> tuple[int, str]:
    for node_id in itertools.count(first_id, LOOP_COUNT):
        exit_code, _, errors = await add_node(cluster, node_id)
        if exit_code or IS_CONTROL:
            return node_id, errors


async def check_product() -> tuple[bool, str]:
    for _ in range(ATTEMPT_COUNT):
        cluster, copies = await create_cluster(None), [Cluster() for _ in range(LOOP_COUNT)]
        for copy in copies:
            shutil.copytree(cluster.directory, copy.directory, ignore=shutil.ignore_patterns("data"))
        additions = asyncio.gather(*(add_until_failure(copy, 10 + index) for index, copy in enumerate(copies)))
        if IS_CONTROL:
            await additions
        await asyncio.sleep(0.2)
        rotation = asyncio.create_task(cluster.run_command("rotate", "operator-credential", "--force", requires_success=False))
        results = await asyncio.wait_for(additions, 60)
        await asyncio.sleep(1)
        rotation.cancel()
        member_ids = {node["id"] for node in (await cluster.read_json("status"))["nodes"]}
        for copy, (node_id, errors) in zip(copies, results):
            if node_id in member_ids:
                shutil.copy(cluster.directory / "operator.credential", copy.directory)
                exit_code = (await add_node(copy, node_id))[0] if errors else 0
                return "cannot add" not in errors and not exit_code, (
                    f"expected no denial of member node={node_id}, and a repetition that finishes; got exit_code={exit_code} after {errors!r}")
        cluster.remove_cluster()
    raise AssertionError(f"no answer was lost in attempt_count={ATTEMPT_COUNT}")


run_script(check_product)
