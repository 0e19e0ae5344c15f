"""A query gets an answer if one of its upgrades fails while others are running.

Each migration succeeds only in the order in which the query reads the items. With --control it succeeds in any order.
"""
import threading

from harness import IS_CONTROL, Cluster, run_script

ROOT_SOURCE = """export class Group extends Persistent {
  items: Ref<Item>[] = []; nextIndex = 0;
  addItem(item: Ref<Item>) { this.items.push(item); }
  takeIndex() { return this.nextIndex++; }
  async sumIndexes(stores: Ref<Store>[]) {
    let sum = 0;
    for (const store of stores) await store.getCount();
    for (const item of this.items) sum += await item.getIndex();
    return sum;
  }
}
export class Store extends Persistent {
  count = 0;
  getCount() { return this.count; }
  incrementCount() { this.count++; }
  createItem(group: Ref<Group>, index: number) { return create(Item, [group, index]); }
}
export default class Root extends Persistent {
  createStore() { return create(Store, [], { newVat: true }); }
  async createGroup(stores: Ref<Store>[]) {
    const group = await create(Group, []);
    for (let index = 0; index < 24; index++) await group.addItem(await stores[index % stores.length].createItem(group, index));
    return group;
  }
}"""
ITEM_SOURCE = """export class Item extends Persistent {
  constructor(public group: Ref<Group>, public index: number) { super(); }
  getIndex() { return this.index; }
  %s
}"""
MIGRATION_SOURCE = """static version = 2;
  protected async migrate() { if (await this.group.takeIndex() %s) throw new Error("wrong order"); }
""" % ("< 0" if IS_CONTROL else "!== this.index")


def check_promise() -> tuple[bool, str]:
    with Cluster(3) as cluster:
        cluster.deploy_source(ITEM_SOURCE % "" + ROOT_SOURCE)
        stores = [cluster.fetch_result(cluster.root, "createStore") for _ in range(6)]
        groups = [cluster.fetch_result(cluster.root, "createGroup", stores) for _ in range(300)]
        # The backfill must leave the items to the queries.
        assert not cluster.try_deploy(ITEM_SOURCE % "static version = 2; migrate() { throw 0; }" + ROOT_SOURCE, "--check-limit=0")
        assert cluster.run_command("migration", "pause").returncode == 0
        assert not cluster.try_deploy(ITEM_SOURCE % MIGRATION_SOURCE + ROOT_SOURCE, "--hotfix", "--check-limit=0")

        def write_store(store: dict) -> None:
            while True:
                cluster.call_method(store, "incrementCount")

        # A query validates its reads only if their timelines change.
        for store in stores:
            threading.Thread(target=write_store, args=[store], daemon=True).start()
        failure_count = 0
        for index, group in enumerate(groups):
            reply = cluster.post_request("query", {"ref": group["$ref"], "method": "sumIndexes", "args": [stores], "timeout_ms": 10_000})
            if "wrong order" in str(reply.body):
                failure_count += 1
            elif reply.body.get("result") != sum(range(24)):
                return False, f"expected the sum or the migration's error for group={index}, got {reply}"
        assert IS_CONTROL or failure_count, "no upgrade failed"
        return True, f"query_count={len(groups)} were answered, with failure_count={failure_count}"


run_script(check_promise)
