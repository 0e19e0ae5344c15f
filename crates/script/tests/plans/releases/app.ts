import { Counter, Persistent, PersistentMap, create, getRef, send } from "vatline";

// Each release has deployed this file twice, and stored the bundle with its name. The first deploy lacked the lines that
// are marked `second`, and the second lacked those that are marked `first`.

enum State {
  Open,
  Sold,
}

enum Seat {
  Free,
  Taken,
}

enum Limit {
  Dollars = 7,
}

class Converter {
  static rate = 100;
  toCents(dollars: number) {
    return dollars * Converter.rate;
  }
}

export class Item extends Persistent {
  static version = 2; // second
  state = State.Sold;
  seats = new Array(3).fill(Seat.Free);
  pair: [price: number, fee: number] = [500, 5];
  sales = new PersistentMap<string, number>();
  budget = new Counter(0, { max: new Converter().toCents(Limit.Dollars) + this.getMargin() });
  cents = 5;
  note = "a"; // first
  mills = 0; // second

  constructor(public rate = 3) {
    super();
  }

  migrate(fromVersion: number) { if (fromVersion < 2) this.mills = this.cents * 10; } // second

  getMargin(): number {
    return 1;
  }

  start() {
    send(getRef(this), { delayMs: 1000 }).setState(State.Open);
  }

  setState(state: State) {
    this.state = state;
  }
}

export default class Root extends Persistent {
  make() {
    return create(Item, []);
  }
}
