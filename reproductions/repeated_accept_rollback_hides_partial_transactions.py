"""The node with the latest directory stops during accept-rollback, and the operator repeats the command without it."""
import asyncio
import json
import subprocess

from harness import ACCOUNTS_SOURCE, BINARY, IS_CONTROL, run_script, run_shell, start_cluster

PAIR_COUNT = 10


async def run_trial(delay):
    """Returns the number of partial transactions, and the result of the repeated command."""
    async with start_cluster(ACCOUNTS_SOURCE) as cluster:
        get_data_directory = lambda node_id: cluster.get_node_directory(node_id) / "data"
        accounts = [await cluster.create_account() for _ in range(2 * PAIR_COUNT)]
        pairs = list(zip(accounts, accounts[PAIR_COUNT:]))
        await asyncio.sleep(0.5)
        cluster.stop_nodes()
        for node_id in cluster.node_ids:
            run_shell(f"cp -a {get_data_directory(node_id)} {get_data_directory(node_id)}.old")
            cluster.start_node(node_id)
        for payer, payee in pairs:
            await cluster.fetch_result(payer, "addToAll", [payer, payee])
        await asyncio.sleep(1)
        cluster.stop_nodes()
        for node_id in (1, 2):
            run_shell(f"rm -r {get_data_directory(node_id)}; mv {get_data_directory(node_id)}.old {get_data_directory(node_id)}")
        for node_id in cluster.node_ids:
            cluster.start_node(node_id)
        await asyncio.sleep(2)
        process = await asyncio.create_subprocess_exec(
            BINARY, "node", "accept-rollback", "--cluster", cluster.directory, stderr=subprocess.PIPE, stdout=subprocess.DEVNULL)
        while b"Accepting these disks" not in (line := await process.stderr.readline()):
            assert line, "the first command has accepted no disk"
        await (process.wait() if IS_CONTROL else asyncio.sleep(delay))
        cluster.stop_nodes([3])
        await asyncio.sleep(3)
        if process.returncode is None:
            process.kill()
        result = await cluster.run_command("node", "accept-rollback", "--without", "3", requires_success=False)
        if result[0]:
            return 0, result
        balances = [[await cluster.fetch_result(account, "getBalance", endpoint="query") for account in pair] for pair in pairs]
        return sum(first != second for first, second in balances), result


async def check_product():
    for delay in (0.003, 0.01, 0, 0.02):
        partial_count, (exit_code, output, errors) = await run_trial(delay)
        print(f"delay={delay} partial_count={partial_count} exit_code={exit_code} {errors[-300:]!r}")
        if partial_count:
            return False, (f"expected whole transactions, or a refusal that lists the partial ones; got exit_code={exit_code} without "
                           f"--accept-partial, search={json.loads(output).get('search')} and partial_count={partial_count} of {PAIR_COUNT}")
    return True, "no transaction is partial without --accept-partial"


run_script(check_product)
