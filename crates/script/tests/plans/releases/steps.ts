import { Counter, Persistent, create } from "vatline";

// Release 0.4.0 has compiled this file to `steps-0.4.0.bin`.

enum Tier {
  Basic,
  Gold,
}

export class Base extends Persistent {
  static version = 3;
  // oxlint-disable-next-line no-unused-private-class-members
  #cents = 5;
  tier = Tier.Basic;
  visits = new Counter(0);

  protected async migrate(fromVersion: number) {
    const old = this as unknown as { dollars?: number };
    if (fromVersion < 2) this.#cents = (old.dollars ?? 0) * 100;
    switch (fromVersion) {
      case 1:
        delete old.dollars;
      case 2:
        this.tier = (await this.visits.get()) > 1e3 ? Tier.Gold : Tier.Basic;
    }
  }
}

export class Item extends Base {
  static version = 4;
  label = "";

  protected async migrate(fromVersion: number) {
    if (fromVersion < 2) await super.migrate(fromVersion);
    if (fromVersion < 3) await super.migrate.call(this, fromVersion);
    if (fromVersion < 4) this.label = `tier ${this.tier}`;
  }
}

export default class Root extends Persistent {
  make() {
    return create(Item, []);
  }
}
