/** The application of `vatline bench hot-object` and `vatline bench width`. */
import { Persistent, create, type Ref } from "vatline";

import { getRevision } from "./revision.ts";
import { Shard, sumShards } from "./shard.ts";

export default class Probes extends Persistent {
  static queries = ["sumBalances", "getRevision"];

  createShards(count: number) {
    return Promise.all(Array.from({ length: count }, () => create(Shard, [], { newVat: true })));
  }

  sumBalances(shards: Ref<Shard>[]) {
    return sumShards(shards);
  }

  getRevision() {
    return getRevision();
  }
}
