import { Counter, create, Persistent, PersistentMap, type Ref, send, type Migrations } from "vatline";

// The simulator replaces each name that begins with `$`.
const VERSION = $VERSION;
const REVISION = $REVISION;
const FAILING_ID = $FAILING_ID;

/** Counts the effects that migrations have outside their objects. */
export class Ledger extends Persistent {
  effectCounts = new PersistentMap<number, number>();
  serial = 0;

  async countEffect(id: number) {
    this.effectCounts.set(id, ((await this.effectCounts.get(id)) ?? 0) + 1);
  }

  async countContendedEffect(id: number) {
    this.serial += 1;
    await this.countEffect(id);
    return this.serial;
  }

  listEffectCounts() {
    return this.effectCounts.scan();
  }
}

export class Item extends Persistent {
  steps: { fromVersion: number; toVersion: number; revision: number; timeMs: number }[] = [];
  callCount = new Counter();
  lastSerial = 0;

  constructor(
    public id: number,
    public firstVersion: number,
    public ledger: Ref<Ledger>,
    public peer?: Ref<Item>,
  ) {
    super();
  }

  static $MIGRATIONS: Migrations<Item> = {
    async $VERSION() {
      this.steps.push({ fromVersion: VERSION - 1, toVersion: VERSION, revision: REVISION, timeMs: Date.now() });
      const kind = this.id % 16;
      if (kind === 1) await this.ledger.countEffect(this.id);
      if (kind === 2) {
        const serial = await this.ledger.countContendedEffect(this.id);
        if (serial <= this.lastSerial) throw new Error(`serial=${serial} comes from a stale row`);
        this.lastSerial = serial;
      }
      if (kind === 3) send(this.ledger).countEffect(this.id);
      // This upgrades an item of another vat too.
      if (kind === 4 && this.peer) await this.peer.describe();
      // Only the background lane allows this size.
      if (this.id % 128 === 5) new Uint8Array(1 << 20);
      if (this.id === FAILING_ID) throw new Error(`cannot convert id=${this.id}`);
    },
  };

  countCall() {
    this.callCount.add(1);
  }

  async describe() {
    const { id, firstVersion, steps } = this;
    return { id, firstVersion, steps, callCount: await this.callCount.get(), hasEffect: [1, 2, 3].includes(id % 16) };
  }
}

/** The items of one vat. */
export class Shard extends Persistent {
  items = new PersistentMap<number, Ref<Item>>();

  constructor(
    public ledger: Ref<Ledger>,
    public previous?: Ref<Shard>,
  ) {
    super();
  }

  async addItems(firstId: number, count: number) {
    const peer = this.previous && (await this.previous.getFirstItem());
    const items: Ref<Item>[] = [];
    for (let id = firstId; id < firstId + count; id++) {
      const item = await create(Item, [id, $VERSION, this.ledger, peer]);
      this.items.set(id, item);
      items.push(item);
    }
    return items;
  }

  async getFirstItem(): Promise<Ref<Item> | undefined> {
    return (await this.items.scan({ limit: 1 }))[0]?.[1];
  }

  async describeItems() {
    return Promise.all((await this.items.scan()).map(([, item]) => item.describe()));
  }
}

export default class Root extends Persistent {
  createLedger() {
    return create(Ledger, [], { newVat: true });
  }

  createShard(ledger: Ref<Ledger>, previous?: Ref<Shard>) {
    return create(Shard, [ledger, previous], { newVat: true });
  }
}
