"""A deploy must not exchange the elements of an array pattern in the parameters of a pending timer.

With --control they are ordinary parameters.
"""
import time

from deploy_sequence import build_source
from harness import IS_CONTROL, Cluster, run_script


def build_item(first, second):
    parameters = f"{first}: number, {second}: number" if IS_CONTROL else f"[{first}, {second}]: [number, number]"
    return build_source(1, f"""paid = 0; getValue() {{ return this.paid; }} pay({parameters}) {{ this.paid = price - fee; }}
        start() {{ send(getRef(this), {{ delayMs: 5000 }}).pay({'500, 5' if IS_CONTROL else '[500, 5]'}); }}""")


def check_promise():
    with Cluster(1) as cluster:
        cluster.deploy_source(build_item("price", "fee"))
        item = cluster.fetch_result(cluster.root, "createItem")
        cluster.fetch_result(item, "start")
        message = cluster.try_deploy(build_item("fee", "price"))
        deadline = time.monotonic() + 30
        while not (paid := cluster.fetch_result(item, "getValue")) and time.monotonic() < deadline:
            time.sleep(0.2)
        return paid == 495, f"expected paid=495, got {paid}; the deploy gave {message}"


run_script(check_promise)
