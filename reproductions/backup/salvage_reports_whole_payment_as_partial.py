"""A salvage must not report a transaction as partial if it has all of its turns.

A cluster has two nodes, so each vat has one replica. After three payments, the disk of the payee's node is copied, and later lost.
The operator starts the node on the copy, as backup.md says, and node 1 proves it old. With --control, the copy is current.
"""
import asyncio
import shutil
import signal

from harness import IS_CONTROL, SMALL_SOURCE, WORK_DIRECTORY, create_cluster, restore_cluster, run_script

PAYMENT_COUNT = 3


async def check_product():
    source = await create_cluster(SMALL_SOURCE, 2)
    payer, payee = [await source.fetch_result(source.root, "openAccount") for _ in range(2)]
    await source.move_object(payer, [1])
    await source.move_object(payee, [2])
    for _ in range(PAYMENT_COUNT):
        await source.fetch_result(payer, "payAccount", payee, 10)
    # This call makes the payee's turns of the payments durable.
    await source.fetch_result(payee, "addAmount", 0)
    await asyncio.sleep(0.5)
    data_directory, copy_directory = source.get_node_directory(2) / "data", WORK_DIRECTORY / "copy"
    source.stop_nodes([2])
    shutil.copytree(data_directory, copy_directory)
    if not IS_CONTROL:
        source.start_node(2)
        await source.fetch_result(payee, "addAmount", 0)
        await asyncio.sleep(2)
        source.stop_nodes([2], signal.SIGTERM)
    shutil.rmtree(data_directory)
    copy_directory.rename(data_directory)
    shutil.rmtree(source.get_node_directory(2) / "log-witness", ignore_errors=True)
    source.start_node(2)
    await asyncio.sleep(4)
    assert IS_CONTROL or any("the disk is stale" in line for line in source.list_log_lines()), "node=1 did not refute the copy"
    report = (await source.read_json("backup", WORK_DIRECTORY / "salvage", "--salvage", "--omit-missing-timelines")).get("salvage") or {}
    source.remove_cluster()
    restored = await restore_cluster(WORK_DIRECTORY / "salvage", 1, "--accept-salvage")
    balances = [await restored.fetch_result(account, "getBalance") for account in (payer, payee)]
    assert balances == [70, 130], f"the salvage lacks a payment: balances={balances}"
    missing_timelines = [transaction["missing_timelines"] for transaction in report.get("partial_transactions", [])]
    return not missing_timelines, (f"expected no partial transaction, since balances={balances}; got missing_timelines={missing_timelines}, "
                                   f"unsearched_timelines={report.get('unsearched_timelines')}")


run_script(check_product)
