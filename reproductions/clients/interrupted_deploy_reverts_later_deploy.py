"""A deploy whose command has ended must not replace a later one.

The node that receives the deploy of rate=20 is paused, and the waiting command is interrupted. Then rate=30 is deployed, and the
node resumes. --control resumes the node before the second deploy.
"""
from request_proxy import *

SOURCE = """import { Persistent } from "vatline";
export default class Royalties extends Persistent { getRate() { return RATE; } }"""


def check_promise():
    with Cluster(SOURCE.replace("RATE", "10")) as cluster:
        proxies = RequestProxies(cluster)
        (path := cluster.directory / "application.ts").write_text(SOURCE.replace("RATE", "20"))
        proxies.interrupt_command(500, "deploy", path)
        if IS_CONTROL:
            proxies.resume_node()
            time.sleep(3)
        cluster.deploy_source(SOURCE.replace("RATE", "30"))
        if not IS_CONTROL:
            proxies.resume_node()
        time.sleep(4)
        rate = cluster.fetch_result(cluster.root, "getRate")
    return rate == 30, f"expected rate=30, got rate={rate}"


run_script(check_promise)
