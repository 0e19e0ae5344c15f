"""Restores backups of an upgraded cluster with the command of 0.2.0, which must refuse each or restore it whole."""
import asyncio
import os
import random

from harness import BINARY, IS_CONTROL, SMALL_SOURCE, WORK_DIRECTORY, Cluster, create_cluster, run_script

PREVIOUS_BINARY = os.environ["VATLINE_PREVIOUS_BINARY"]
ACCOUNT_COUNT, BACKUP_COUNT = 24, 4
SOURCE = SMALL_SOURCE.replace("create, type", "create, send, type").replace("  getBalance()", """
  payLater(payee: Ref<Account>, amount: number) { this.balance -= amount; send(payee, { delayMs: 20 }).addAmount(amount); }
  getBalance()""")


async def check_product():
    source = await create_cluster(SOURCE, 3, binary=PREVIOUS_BINARY)
    accounts = [await source.fetch_result(source.root, "openAccount") for _ in range(ACCOUNT_COUNT)]
    await source.upgrade_binary()

    async def run_payments(payer, payee):
        while True:
            await source.send_until_final(payer, random.choice(["payAccount", "payLater"]), payee, random.randint(1, 99))

    tasks = [asyncio.create_task(run_payments(*accounts[index:index + 2])) for index in range(0, ACCOUNT_COUNT, 2)]
    for location in (locations := [WORK_DIRECTORY / f"backup-{index}" for index in range(BACKUP_COUNT)]):
        await asyncio.sleep(0.5)
        await source.run_command("backup", location)
    for task in tasks:
        task.cancel()
    source.remove_cluster()
    results = []
    for location in locations:
        restored = Cluster(BINARY if IS_CONTROL else PREVIOUS_BINARY)
        (hosts_path := WORK_DIRECTORY / "hosts").write_text("127.0.0.1\n" * 3)
        exit_code, _, errors = await restored.run_command("restore", location, "--hosts-file", hosts_path, "--base-port", restored.base_port,
                                                          "--cluster-key", location / "cluster.key", requires_success=False)
        if exit_code:
            assert "format_version" in errors, errors
            continue
        for node_id in (1, 2, 3):
            restored.start_node(node_id)
        await asyncio.sleep(5)
        replies = await asyncio.gather(*(restored.send_until_final(account, "getBalance", endpoint="query", total_timeout=5) for account in accounts))
        crash_count = 3 - len(restored.list_running_ids())
        is_readable = not crash_count and all(reply.status == 200 for reply in replies)
        results.append(sum(reply.result for reply in replies) if is_readable else f"crash_count={crash_count}")
        restored.remove_cluster()
    return set(results) <= {100 * ACCOUNT_COUNT}, f"expected a refusal or total={100 * ACCOUNT_COUNT} for each backup; got {results}"


run_script(check_product)
