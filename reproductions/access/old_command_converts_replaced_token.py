"""The `rotate convert-tokens` of release 0.2.0 (VATLINE_PREVIOUS_BINARY) must not turn a replaced token into a working one.

With --control the current command converts it.
"""
import os

import harness
from harness import IS_CONTROL, Cluster, run_check


def check_promise():
    with Cluster() as cluster:
        token = cluster.fetch_result(cluster.root, "openAccount")
        cluster.run_json("rotate", "cluster-key")
        cluster.run_json("rotate", "cluster-key", "--finish")
        converted_token = cluster.run_command("rotate", "convert-tokens", input_text=token).stdout.strip()
        live_token = cluster.run_command("rotate", "token", converted_token).stdout.strip()
        assert live_token.startswith("vt1_"), live_token
        binary = harness.BINARY if IS_CONTROL else os.environ["VATLINE_PREVIOUS_BINARY"]
        process = cluster.run_command("rotate", "convert-tokens", input_text=token, binary=binary)
        is_revived = live_token in process.stdout
        return not is_revived, f"expected a refusal of the replaced token, got is_revived={is_revived} exit_code={process.returncode}"


run_check(check_promise)
