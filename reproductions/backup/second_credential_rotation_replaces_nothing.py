"""Replaces a leaked credential with --keep-old and --finish, after an earlier --keep-old that was never finished."""
from harness import IS_CONTROL, create_cluster, run_script


async def check_product():
    cluster = await create_cluster(None)
    path = cluster.directory / "operator.credential"
    await cluster.run_command("rotate", "operator-credential", "--keep-old")
    if IS_CONTROL:
        await cluster.run_command("rotate", "operator-credential", "--finish")
    leaked_credential = path.read_text()
    for option in ("--keep-old", "--finish"):
        print((await cluster.run_command("rotate", "operator-credential", option))[2].strip())
    path.write_text(leaked_credential)
    exit_code = (await cluster.run_command("status", requires_success=False))[0]
    return exit_code != 0, f"expected the leaked credential to be refused; got exit_code={exit_code}"


run_script(check_product)
