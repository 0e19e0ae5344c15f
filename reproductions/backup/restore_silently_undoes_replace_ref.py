"""A restore must not revive a token that `replaceRef` ended after the backup, unless the operator has accepted that.

With --control it gets --new-cluster-key, and must refuse the token.
"""
from harness import IS_CONTROL, WORK_DIRECTORY, Cluster, create_cluster, run_script

SOURCE = """import { Persistent, create, replaceRef } from "vatline";
export class Account extends Persistent {
  getBalance() { return 100; }
  replaceToken() { return replaceRef(this); }
}
export default class Bank extends Persistent {
  openAccount() { return create(Account, []); }
}"""


async def check_product():
    source, location = await create_cluster(SOURCE), WORK_DIRECTORY / "backup"
    leaked = await source.fetch_result(source.root, "openAccount")
    await source.run_command("backup", location)
    await source.fetch_result(leaked, "replaceToken")
    assert (await source.send_until_final(leaked, "getBalance")).status != 200
    source.stop_nodes()
    restored, options = Cluster(), ["--new-cluster-key"] if IS_CONTROL else ["--cluster-key", source.directory / "cluster.key"]
    (hosts_path := WORK_DIRECTORY / "hosts").write_text("127.0.0.1\n" * 3)
    exit_code, _, errors = await restored.run_command("restore", location, "--hosts-file", hosts_path, "--base-port", restored.base_port, *options,
                                                      requires_success=IS_CONTROL)
    if exit_code != 0:
        assert "--accept-revived-tokens" in errors, f"the restore failed for another cause: {errors}"
        return not (restored.directory / "nodes").exists(), "expected no node after the refusal of the restore"
    await restored.start_nodes(3)
    reply = await restored.send_until_final(leaked, "getBalance")
    return 400 <= reply.status < 500, f"expected a refusal of the token or of the restore; got {reply}"


run_script(check_product)
