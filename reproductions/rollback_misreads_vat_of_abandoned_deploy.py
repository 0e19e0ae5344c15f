"""A second `accept-rollback` reinstates a vat that an abandoned deploy has migrated. A later deploy with the same version then misreads its data.

--control omits the abandoned deploy.
"""
import asyncio
import signal

from harness import BINARY, IS_CONTROL, WORK_DIRECTORY, create_cluster, run_program, run_script, run_shell

TEMPLATE = """
import { Persistent, create } from "vatline";
export class Account extends Persistent {
  %s
}
export default class Root extends Persistent {
  createAccount() { return create(Account, [], { newVat: true }); }
}
"""
DOLLARS_SOURCE = TEMPLATE % "balance = 0; addDollars(amount: number) { return (this.balance += amount); } getDollars() { return this.balance; }"
CENTS_SOURCE = TEMPLATE % """static version = 2;
  balance = 0;
  migrate(fromVersion: number) { if (fromVersion < 2) this.balance *= 100; }
  addDollars(amount: number) { return (this.balance += amount * 100) / 100; } getDollars() { return this.balance / 100; }"""
MILLS_SOURCE = CENTS_SOURCE.replace("100", "1000")


async def accept_rollback(cluster, *options):
    await asyncio.sleep(3)
    exit_code, _, errors = await cluster.run_command("node", "accept-rollback", "--accept-partial", *options, requires_success=False)
    print(exit_code, errors.strip()[-700:])
    return exit_code


async def check_product():
    cluster = await create_cluster(DOLLARS_SOURCE, 2)
    account = await cluster.create_account([2])
    for target in ("0", cluster.root):
        await cluster.move_object(target, [1])
    await cluster.fetch_result(account, "addDollars", 5)
    data_directory = cluster.get_node_directory(1) / "data"
    cluster.stop_nodes(signal_number=signal.SIGTERM)
    run_shell(f"cp -a {data_directory} {data_directory}.copy")
    await cluster.start_nodes(2)
    if not IS_CONTROL:
        await cluster.deploy_source(CENTS_SOURCE)
    await cluster.fetch_result(account, "addDollars", 1)
    await asyncio.sleep(3)

    # Both machines fail. Node 1 returns first, with its old copy.
    cluster.stop_nodes()
    run_shell(f"rm -r {data_directory} && mv {data_directory}.copy {data_directory}")
    cluster.start_node(1)
    await run_program(BINARY, "node", "allow-salvage", "--config", cluster.get_node_directory(1))
    assert await accept_rollback(cluster, "--without", 2) == 0, "the first rollback is refused"
    (path := WORK_DIRECTORY / "application.ts").write_text(MILLS_SOURCE)
    await cluster.run_command("deploy", path, "--check-limit", 0)
    cluster.start_node(2)
    if await accept_rollback(cluster):
        return True, "the command has refused the vat"
    reply = await cluster.send_until_final(account, "getDollars", total_timeout=8, timeout=2)
    print(await cluster.run_command("migration", "status", requires_success=False))
    return reply.result in (None, 6), f"expected 6 dollars or a refusal; got {reply}"


run_script(check_product)
