"""The record must have the change of a field that a migration turns from a `PersistentList` into a `Counter`.

--control turns it into a number.
"""
from harness import *

SOURCE = """import { Persistent, PersistentList } from "vatline";
export default class Track extends Persistent {
  sales = new PersistentList<string>();
  async sell() { await this.sales.append("sale"); }
}"""
FIELD_VALUE = "%s" if IS_CONTROL else "new Counter(%s)"
UPGRADED_SOURCE = """import { Counter, Persistent } from "vatline";
export default class Track extends Persistent {
  static version = 2;
  sales = %s;
  async migrate(fromVersion: number) { if (fromVersion < 2) this.sales = %s; }
  getTitle() { return "Amen"; }
}""" % (FIELD_VALUE % 0, FIELD_VALUE % "await (this.sales as any).getLength()")


def check_promise():
    with Cluster(SOURCE) as cluster:
        for _ in range(3):
            cluster.fetch_result(cluster.root, "sell")
        cluster.deploy_source(UPGRADED_SOURCE)
        cluster.fetch_result(cluster.root, "getTitle")
        stored = cluster.run_json("inspect", "root")["fields"]["sales"]
        changes = [change for turn in cluster.run_json("record", "root") for change in turn["changes"]]
        values = [change["value"] for change in changes if change["action"] == "set" and "key" not in change]
        return values == [3], f"expected the recorded values=[3] of sales={stored}, got values={values}"


run_script(check_promise)
