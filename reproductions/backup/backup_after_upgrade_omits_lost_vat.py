"""A vat loses two disks under 0.1.0, and its third node is stopped after the upgrade. No backup may succeed without the vat."""
import asyncio

from harness import WORK_DIRECTORY, restore_cluster, run_script
from upgrade_founds_lost_vat_again import describe_account, upgrade_with_lost_vat


async def check_product():
    cluster, account, node_ids = await upgrade_with_lost_vat()
    cluster.stop_nodes(node_ids[2:])
    await asyncio.sleep(3)
    exit_code, _, errors = await cluster.run_command("backup", WORK_DIRECTORY / "backup", requires_success=False)
    if exit_code:
        return True, f"expected a failed backup; got exit_code={exit_code} {errors.strip().splitlines()[-1]}"
    cluster.remove_cluster()
    state = await describe_account(await restore_cluster(WORK_DIRECTORY / "backup"), account)
    return state == (500, "committed"), f"expected a failed backup or (500, committed); got exit_code=0, and {state} after its restore"


run_script(check_product)
