"""A drain copies the record of a healthy node and removes it, whatever its checkpoint_interval. --control uses the default of 10 s."""
import json

from harness import IS_CONTROL, SMALL_SOURCE, create_cluster, run_script


async def check_product() -> tuple[bool, str]:
    cluster = await create_cluster(SMALL_SOURCE, 2, "" if IS_CONTROL else '[storage]\ncheckpoint_interval = "1h"\n')
    account = await cluster.fetch_result(cluster.root, "openAccount")
    await cluster.move_object(account, [2])
    cursor = (await cluster.post_request("record", {"skip_to_end": True})).body["cursor"]
    await cluster.fetch_result(account, "addAmount", 1)
    exit_code, output, errors = await cluster.run_command("node", "drain", 2, requires_success=False, timeout=300)
    if exit_code or not json.loads(output)["is_record_copied"]:
        return False, f"expected is_record_copied=true; got exit_code={exit_code} {' '.join((output + errors).split())}"
    cluster.stop_nodes([2])
    reply = await cluster.post_request("record", {"cursor": cursor, "wait_ms": 5000})
    methods = [turn["method"] for turn in reply.body.get("turns", [])]
    return methods == ["addAmount"], f"expected methods=['addAmount']; got methods={methods} error={reply.code}"


run_script(check_product)
