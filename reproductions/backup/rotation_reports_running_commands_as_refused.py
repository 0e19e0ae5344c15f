"""A deploy or a move that takes effect is not reported as refused, also if its credential is retired while it waits.

A stopped node delays both commands. --control does not retire their credential.
"""
import asyncio
import shutil
import signal

from harness import IS_CONTROL, SMALL_SOURCE, Cluster, create_cluster, run_script


async def check_product() -> tuple[bool, str]:
    cluster, copy = await create_cluster(SMALL_SOURCE, 5), Cluster()
    account = await cluster.fetch_result(cluster.root, "openAccount")
    timeline = await cluster.move_object(account, [1, 2, 3])
    shutil.copytree(cluster.directory, copy.directory, ignore=shutil.ignore_patterns("nodes"))
    await cluster.run_command("rotate", "operator-credential", "--keep-old")
    cluster.stop_nodes([5], signal.SIGTERM)
    rotation = asyncio.create_task(cluster.run_command("rotate", *(["status"] if IS_CONTROL else ["operator-credential", "--finish"])))
    await asyncio.sleep(0.5)
    deploy = asyncio.create_task(copy.deploy_source(SMALL_SOURCE.replace("getBalance()", "getVersion() { return 2; }\n  getBalance()"), requires_success=False))
    move = asyncio.create_task(copy.run_command("timeline", "move", timeline, "--to", "1,2,5", requires_success=False))
    await rotation
    cluster.start_node(5)
    errors = {"deploy": (await deploy)[2], "move": (await move)[2]}
    print(errors)
    assert await cluster.wait_until_healthy(40), "the cluster is not healthy after timeout=40 s"
    assert await cluster.fetch_result(account, "getVersion") == 2 and 5 in (await cluster.locate_object(account))["replicas"]
    refused = [name for name, text in errors.items() if "error: refused" in text]
    return not refused, f"expected no refusal of a command that took effect; got {refused}"


run_script(check_product)
