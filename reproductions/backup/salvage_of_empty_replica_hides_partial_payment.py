"""A salvage must name a partial payment, also if it has no turn of the payer and the payment is old.

Nodes 4 to 6 are lost with all replicas of the payer, and with two of an account that has a recent turn.
--control omits the minute between the payment and that turn.
"""
import asyncio

from harness import IS_CONTROL, SMALL_SOURCE, WORK_DIRECTORY, create_cluster, run_script


async def check_product() -> tuple[bool, str]:
    cluster = await create_cluster(SMALL_SOURCE, 6)
    payer, payee, other = [await cluster.fetch_result(cluster.root, "openAccount") for _ in range(3)]
    await cluster.run_command("timeline", "move", 0, "--to", "1,2,3,4,5")
    for reference, node_ids in ((cluster.root, [1, 2, 3]), (payee, [1, 2, 3]), (payer, [4, 5, 6]), (other, [1, 4, 5])):
        await cluster.move_object(reference, node_ids)
    await cluster.fetch_result(payer, "payAccount", payee, 30)
    await asyncio.sleep(1 if IS_CONTROL else 62)
    await cluster.fetch_result(other, "addAmount", 1)
    cluster.stop_nodes([4, 5, 6])
    await asyncio.sleep(4)
    report = (await cluster.read_json("backup", WORK_DIRECTORY / "backup", "--salvage", "--omit-missing-timelines"))["salvage"]
    methods = [partial["turns"][0]["method"] for partial in report["partial_transactions"]]
    return "payAccount" in methods, f"expected payAccount; got methods={methods} and unsearched_timelines={report['unsearched_timelines']}"


run_script(check_product)
