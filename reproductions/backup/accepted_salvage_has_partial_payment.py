"""After `restore --accept-salvage`, a payment between a lost and a healthy timeline must be whole or absent.

The payer's vat is on nodes 1, 2, 3 and the payee's on 4, 5, 3. Node 3 is down during the payment, and then nodes 1 and 2 are
lost. With --control, node 3 catches up before that loss.
"""
import asyncio

from harness import IS_CONTROL, SMALL_SOURCE, WORK_DIRECTORY, create_cluster, restore_cluster, run_script


async def check_product():
    source = await create_cluster(SMALL_SOURCE, 5)
    payer, payee = [await source.fetch_result(source.root, "openAccount") for _ in range(2)]
    await source.move_object(payer, [1, 2, 3])
    await source.move_object(payee, [4, 5, 3])
    await asyncio.sleep(1)
    source.stop_nodes([3])
    await source.fetch_result(payer, "payAccount", payee, 30)
    await asyncio.sleep(1)
    if IS_CONTROL:
        source.start_node(3)
        await asyncio.sleep(4)
    source.stop_nodes([1, 2])
    if not IS_CONTROL:
        source.start_node(3)
    await asyncio.sleep(4)
    await source.run_command("backup", WORK_DIRECTORY / "backup", "--salvage")
    source.remove_cluster()
    restored = await restore_cluster(WORK_DIRECTORY / "backup", 3, "--accept-salvage")
    balances = [await restored.fetch_result(account, "getBalance") for account in (payer, payee)]
    return sum(balances) == 200, f"expected balances with sum=200; got {balances}"


run_script(check_product)
