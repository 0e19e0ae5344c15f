import { Persistent, create, getRef, send } from "vatline";

// Releases 0.1.0 and 0.2.0 have compiled this file to the two bundles beside it, and missed a part of each type.

enum Action {
  Renew,
  Revoke,
}

enum Use {
  Sync,
}

interface State {
  kind: "open" | "sold";
  sales: { isSold: boolean }[];
  note?: string;
}

type Element<List> = List extends (infer Item)[] ? Item : never;

const INITIAL: State = { kind: "open", sales: [] };

abstract class Registry<Key extends string | number> extends Persistent {
  keys: Key[] = [];
}

export class Item extends Registry<string> {
  state = INITIAL;
  terms = { kind: "open" as State["kind"], totals: {} as Record<"usd" | "eur", number> };
  uses = { all: [] as Use[] };
  step: 1n | 2n = 1n;
  isVoid: Exclude<boolean, true> = false;
  last?: Element<number[]>;

  start() {
    this.keys.push("a");
    this.state = { kind: "sold", sales: [{ isSold: true }] };
    this.terms.totals.usd = this.last = 5;
    send(getRef(this), { delayMs: 1000 }).expire(Action.Renew);
  }

  expire(action: Action, state = INITIAL, { count = 1 } = {}) {
    return [Action[action], state.kind, count];
  }

  read() {
    return { ...this };
  }
}

export default class Root extends Persistent {
  make() {
    return create(Item, []);
  }
}
