"""G20: a cluster that is installed again from scratch must not answer `aborted` for a call that its predecessor committed.

The whole cluster directory reverts to its state after `cluster init`. --control keeps root.token, so that the deploy is refused.
"""
import shutil
from pathlib import Path
from harness import IS_CONTROL, NO_RESPONSE, require_value, run_script


def check_promise(cluster):
    node_ids = cluster.write_configuration(3)
    initial_directory = shutil.copytree(cluster.cluster_directory, cluster.directory / "initial")
    for node_id in node_ids:
        cluster.start_node(node_id)
    cluster.deploy_application()
    store = cluster.create_store()
    cluster.fetch_result(store, "incrementCount", request_id="first")

    for node_id in node_ids:
        cluster.kill_node(node_id)
    if IS_CONTROL:
        shutil.copy(cluster.cluster_directory / "root.token", initial_directory)
    shutil.rmtree(cluster.cluster_directory)
    shutil.copytree(initial_directory, cluster.cluster_directory)
    for node_id in node_ids:
        cluster.start_node(node_id)
    cluster.require_healthy()
    exit_code, _, _ = cluster.try_command("deploy", Path(__file__).resolve().with_name("application.ts"))
    status, body = cluster.send_request(1, "/v1/outcome", {"ref": store, "id": "first", "timeout_ms": 8000}, timeout=10)
    require_value(exit_code is not None and status != NO_RESPONSE, f"no response: deploy_exit_code={exit_code} status={status}")
    return body.get("outcome") != "aborted", (
        f"expected a refusal of the old token; got deploy_exit_code={exit_code}, and status={status} outcome={body.get('outcome')} for a committed call")


run_script(check_promise)
