"""Calls that create vats keep committing while the directory has no majority.

--control leaves the directory its majority.
"""
from harness import ACCOUNTS_SOURCE, IS_CONTROL, create_cluster, run_script

VAT_COUNT = 20


async def check_product():
    cluster = await create_cluster(ACCOUNTS_SOURCE, 9)
    await cluster.run_command("timeline", "move", 0, "--to", "5,6,7,8,9")
    await cluster.move_object(cluster.root, [1, 2, 3])
    cluster.stop_nodes([8, 9] if IS_CONTROL else [7, 8, 9])
    for created_count in range(VAT_COUNT):
        reply = await cluster.send_until_final(cluster.root, "createAccount", node_id=1, total_timeout=20)
        if reply.status != 200:
            return False, f"expected {VAT_COUNT} new vats; got {created_count}, and then {reply}"
    return True, ""


run_script(check_product)
