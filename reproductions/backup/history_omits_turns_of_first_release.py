"""An object's history has every transaction that changed it, also one that release 0.1.0 committed. --control pays after the upgrade."""
from harness import IS_CONTROL, OLD_BINARY, SMALL_SOURCE, WORK_DIRECTORY, create_cluster, run_script


async def check_product() -> tuple[bool, str]:
    cluster = await create_cluster(SMALL_SOURCE, 3, f'[archive]\nlocation = "{WORK_DIRECTORY}/archive"\n', OLD_BINARY)
    payer, payee = [await cluster.fetch_result(cluster.root, "openAccount") for _ in range(2)]
    if IS_CONTROL:
        await cluster.upgrade_binary()
    await cluster.fetch_result(payer, "payAccount", payee, 30)
    await cluster.upgrade_binary()
    exit_code, output, errors = await cluster.run_command("record", payee["$ref"], "--since", "1h", requires_success=False)
    return '"payAccount"' in output, f"expected payAccount in the payee's history; got exit_code={exit_code} {output[:80]!r} {errors!r}"


run_script(check_product)
