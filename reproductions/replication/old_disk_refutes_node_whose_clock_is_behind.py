"""B1, G19: one node's old disk does not make a healthy node discard its replicas, even if that node's clock is behind.

Node 1 returns to its old disk with a clock that precedes its lost boot. --control leaves the clock unchanged.
"""
import glob
import os
import shutil
import time
from unittest import mock
from harness import IS_CONTROL, require_value, run_script


def check_promise(cluster):
    def restart_node(node_id, action):
        cluster.require_healthy()
        cluster.fetch_result(store, "incrementCount")
        cluster.stop_node(node_id)
        data_directory, copy_directory = cluster.get_data_directory(node_id), cluster.directory / f"copy-{node_id}"
        if action == "save":
            shutil.copytree(data_directory, copy_directory)
        else:
            shutil.rmtree(data_directory)
        if action == "restore":
            shutil.copytree(copy_directory, data_directory)
        has_clock_offset = (node_id, action) == (1, "restore") and not IS_CONTROL
        with mock.patch.dict(os.environ, clock_environment if has_clock_offset else {}):
            cluster.start_node(node_id)
        time.sleep(2)

    library_paths = require_value(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "libfaketime is not installed")
    clock_environment = {"LD_PRELOAD": library_paths[0], "FAKETIME": "-10m", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
    cluster.create_cluster(3)
    store = cluster.create_store()
    steps = [(1, "save"), (2, "save"), (1, "empty"), (2, "empty"), (3, "empty"), (1, "restore"), (2, "restore")]
    for node_id, action in steps:
        restart_node(node_id, action)
    status, body = cluster.send_until_final(store, "getCount")
    return body.get("result") == len(steps), (
        f"expected count={len(steps)}; got status={status} count={body.get('result')}, {cluster.summarize_status()}")


run_script(check_promise)
