"""An idle object must not get another value because a static field, an enum or a helper class has changed.

With --control the object is called before the change.
"""
from deploy_sequence import build_source
from harness import IS_CONTROL, Cluster, run_script

# The declarations of the module, the members of the class, and the expression that uses them.
RATES = [("", "static readonly ROYALTY_RATE = PERCENT;", "Item.ROYALTY_RATE"), ("enum Rate { Royalty = PERCENT }", "", "Rate.Royalty"),
         ("const { rate } = { rate: PERCENT };", "", "rate"), ("class Tariff { rate = PERCENT; }", "", "new Tariff().rate")]


def check_promise():
    differences = {}
    for declarations, members, rate in RATES:
        members += "price = 500; getValue() { return this.royalty; }"
        initializer = build_source(1, f"{members} royalty: number = this.price * {rate} / 100;")
        steps = [build_source(version, f"{members} royalty = 0;", f"if (fromVersion < 2) this.royalty = this.price * {rate} / 100;") for version in (2, 3)]
        for kind, (second, third) in {"initializer": [initializer] * 2, "step": steps}.items():
            with Cluster(1) as cluster:
                cluster.deploy_source(build_source(1, "price = 500;"))
                item = cluster.fetch_result(cluster.root, "createItem")
                cluster.deploy_source((declarations + second).replace("PERCENT", "10"))
                if IS_CONTROL:
                    cluster.fetch_result(item, "touchItem")
                message = cluster.try_deploy((declarations + third).replace("PERCENT", "20"))
                assert message is None or "invalid_request" in message, message
                if (royalty := cluster.fetch_result(item, "getValue")) != 50:
                    differences[f"{rate} in {kind}"] = royalty
    return not differences, f"expected 50, got differences={differences}"


run_script(check_promise)
