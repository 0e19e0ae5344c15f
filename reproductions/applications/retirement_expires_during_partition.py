"""A31: no object of a dropped class may be created, also on nodes that are unreachable during the deploy.

A vat is on nodes 6, 7 and 1. Nodes 6 and 7 are cut off from the others while they receive the new bundle, and stay so for 65 s. A client on their
side then creates an object of the dropped class. With --control the partition ends after 20 s.
"""
import secrets
import socket
import subprocess
import time

import harness
from harness import BASE_GROUP_ID, IS_CONTROL, Cluster, SetupError, run_script

ROOT_SOURCE = "export default class Root extends Persistent { createSeller() { return create(Seller, [], { newVat: true }); } }"
OLD_SOURCE = """
export class Payout extends Persistent { amount = 100; getAmount() { return this.amount; } }
export class Seller extends Persistent {
  balance = 100;
  requestPayout() { this.balance -= 100; return create(Payout, []); }
}""" + ROOT_SOURCE
NEW_SOURCE = f"""
export class Seller extends Persistent {{
  balance = 100;
  requestPayout() {{ return null; }}
  getCatalog() {{ return "{secrets.token_urlsafe(2_000_000)}"; }}
}}""" + ROOT_SOURCE
ISOLATED_IDS = (6, 7)


def isolate_after_quota(cluster):
    """Drops the packets between ISOLATED_IDS and the other nodes, once 1 MiB has passed in both directions."""
    rules = "".join(f"meta skgid {BASE_GROUP_ID + source} th dport {cluster.base_port + 2 * target - 2} ct mark set 1\n"
                    for source in cluster.processes for target in cluster.processes if (source in ISOLATED_IDS) != (target in ISOLATED_IDS))
    chain = f"type filter hook output priority 0;\n{rules}ct mark 1 quota over 1 mbytes drop"
    subprocess.run(["nft", "-f", "-"], input=f"table inet partition {{\nchain output {{\n{chain}\n}}\n}}\n", text=True, check=True)


def check_promise():
    assert [name for _, name in socket.if_nameindex()] == ["lo"], "the network namespace is not private"
    harness.HAS_NAMESPACE = True
    with Cluster(7) as cluster:
        cluster.deploy_source(OLD_SOURCE)
        seller = cluster.fetch_result(cluster.root, "createSeller")
        for timeline, node_ids in ((0, "1,2,3,4,5"), (1, "1,2,3"), (cluster.require_command("locate", seller["$ref"])["timeline"], "6,7,1")):
            cluster.require_command("timeline", "move", timeline, "--to", node_ids)
        time.sleep(4)
        ports = ", ".join(str(cluster.base_port + 2 * node_id - 2) for node_id in ISOLATED_IDS)
        # The command must not upload the bundle to one of those nodes.
        rule = f"meta skgid {harness.os.getgid()} tcp dport {{ {ports} }} tcp flags syn reject with tcp reset"
        subprocess.run(["nft", "-f", "-"], input=f"table inet operator {{ chain output {{ type filter hook output priority 0; {rule}; }}; }}\n", text=True, check=True)
        isolate_after_quota(cluster)
        cluster.deploy_source(NEW_SOURCE)
        if "6, 7" not in cluster.deploy_warnings:
            raise SetupError(f"nodes={ISOLATED_IDS} were not cut off: {cluster.deploy_warnings}")
        print("deploy:", cluster.deploy_warnings.strip())
        time.sleep(15 if IS_CONTROL else 60)
        reply = cluster.call_method(seller, "requestPayout", node_id=6, timeout=5, attempt_timeout=5)
        subprocess.run(["nft", "delete table inet partition; delete table inet operator"], check=True)
        cluster.wait_until_healthy()
        deadline = time.monotonic() + 60
        while any(node["deploy"] != 2 for node in cluster.require_command("status")["nodes"]) and time.monotonic() < deadline:
            time.sleep(0.5)
        if reply.result is None:
            return True, f"no Payout was created: {reply}"
        amount = cluster.call_method(reply.result, "getAmount")
        return amount.result == 100, f"expected no Payout or amount=100; its creation committed, and getAmount gives {amount}"


run_script(check_promise)
