"""A token that `replaceRef` ended after a backup must stay invalid after a restore with the latest cluster key.

With --control the token is replaced before the backup.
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
    if not IS_CONTROL:
        await source.run_command("backup", location)
    await source.fetch_result(leaked, "replaceToken")
    refusal = await source.send_until_final(leaked, "getBalance")
    assert 400 <= refusal.status < 500, f"expected a refusal before the restore; got {refusal}"
    if IS_CONTROL:
        await source.run_command("backup", location)
    source.stop_nodes()
    restored, options = Cluster(), ["--cluster-key", source.directory / "cluster.key"]
    (hosts_path := WORK_DIRECTORY / "hosts").write_text("127.0.0.1\n" * 3)
    await restored.run_command("restore", location, "--hosts-file", hosts_path, "--base-port", restored.base_port, *options)
    await restored.start_nodes(3)
    reply = await restored.send_until_final(leaked, "getBalance")
    assert reply.status in (200, refusal.status), f"expected a final answer after the restore; got {reply}"
    return reply.status == refusal.status, f"expected status={refusal.status} for the replaced token; got {reply}"


run_script(check_product)
