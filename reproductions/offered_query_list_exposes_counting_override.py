#!/usr/bin/env python3
"""The lists that a refused deploy offers allow a query that release 0.4.0 refused: an override that counts attempts.

Needs VATLINE_V4_BINARY. The control omits the offered list of the base class.
"""
import re

import harness
from harness import IS_CONTROL, os, run_script, start_cluster

harness.ADDS_QUERY_LISTS = False
SOURCE = """
import { Persistent, create } from "vatline";
export class Lock extends Persistent {
  /* Lock */
  constructor(private pin: number) { super(); }
  protected recordFailure() {}
  isBlocked() { return false; }
  verifyPin(pin: number) {
    if (this.isBlocked()) return false;
    if (pin !== this.pin) this.recordFailure();
    return pin === this.pin;
  }
}
export class CardLock extends Lock {
  failureCount = 0;
  protected override recordFailure() { this.failureCount++; }
  override isBlocked() { return this.failureCount >= 3; }
}
export default class Root extends Persistent {
  /* Root */
  createLock() { return create(CardLock, [57]); }
}
"""


async def find_pin(cluster, lock):
    for pin in range(100):
        if (await cluster.send_until_final(lock, "verifyPin", pin, endpoint="query")).result:
            return pin


async def check_product():
    async with start_cluster(SOURCE, 1, binary=os.environ["VATLINE_V4_BINARY"]) as cluster:
        lock = await cluster.fetch_result(cluster.root, "createLock")
        await cluster.upgrade_binary()
        assert await find_pin(cluster, lock) is None, "the code of release 0.4.0 allows the query"
        exit_code, _, refusal = await cluster.deploy_source(SOURCE, requires_success=False)
        assert exit_code != 0, "the deploy without a list was accepted"
        print(refusal)
        source = SOURCE.replace("/* Root */", "static queries = [];")
        for class_name, query_list in [] if IS_CONTROL else re.findall(r"(\w+) in \S+: (static queries = .*;)", refusal):
            source = source.replace(f"/* {class_name} */", query_list)
        await cluster.deploy_source(source)
        pin = await find_pin(cluster, lock)
    return pin is None, f"expected that queries of CardLock.verifyPin stay refused; got pin={pin} from queries"


run_script(check_product)
