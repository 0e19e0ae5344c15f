"""A follower that starts with `skip_to_end` must not get a transaction that was answered before.

--control waits for the transaction's turn before `skip_to_end`.
"""
from harness import IS_CONTROL, Cluster, SetupError, run_script, wait_until

ATTEMPT_COUNT, ENTRY_COUNT = 6, 60000
SOURCE = """import { Persistent, PersistentMap, create, type Ref } from "vatline";
export class Catalog extends Persistent {
  prices = new PersistentMap<number, number>();
  setPrices(count: number, price: number) { for (let key = 0; key < count; key++) this.prices.set(key, price); }
}
export default class Shop extends Persistent {
  addCatalog() { return create(Catalog, [], { newVat: true }); }
  async importPrices(catalog: Ref<Catalog>, count: number) { await catalog.setPrices(count, 1); }
}"""


def check_promise():
    with Cluster(SOURCE) as cluster:
        def read_page(**fields):
            status, body = cluster.post_request("record", {"timelines": [timeline], **fields})
            if status != 200:
                raise SetupError(f"/v1/record failed: fields={fields} status={status} body={body}")
            return body

        cluster.move_object(cluster.root, [1, 2, 3])
        for attempt in range(ATTEMPT_COUNT):
            catalog = cluster.fetch_result(cluster.root, "addCatalog")
            cluster.move_object(catalog, [2, 3, 1])
            timeline = cluster.locate_object(catalog)["timeline"]
            initial_cursor = read_page(skip_to_end=True)["cursor"]
            cluster.fetch_result(cluster.root, "importPrices", {"$ref": catalog}, ENTRY_COUNT, timeout_ms=60000)
            has_turn = lambda: read_page(cursor=initial_cursor, wait_ms=1000)["turns"]
            if IS_CONTROL:
                wait_until(has_turn, 60, "the record had the turn")
            cursor = read_page(skip_to_end=True)["cursor"]
            wait_until(has_turn, 60, "the record had the turn")
            if turns := read_page(cursor=cursor, wait_ms=1000)["turns"]:
                return False, f"expected turn_count=0 after the end's cursor, got turn_count={len(turns)} in attempt={attempt}"
        return True, f"got turn_count=0 after the end's cursor in attempt_count={ATTEMPT_COUNT} attempts"


run_script(check_promise)
