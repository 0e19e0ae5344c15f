"""A restore must not silently revive a token that `replaceRef` ended after the backup.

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
    _, _, errors = await restored.run_command("restore", location, "--hosts-file", hosts_path, "--base-port", restored.base_port, *options)
    await restored.start_nodes(3)
    reply, has_warning = await restored.send_until_final(leaked, "getBalance"), "replaceRef" in errors
    return reply.status != 200 or (has_warning and not IS_CONTROL), f"expected a refusal of the token or a warning; got {reply}, has_warning={has_warning}"


run_script(check_product)
