import { Counter, Persistent, PersistentList, PersistentMap, type Ref } from "vatline";
import { Indexed } from "vatline/indexes";
export { TaskQueue } from "vatline/tasks";
import type { TaskQueue } from "vatline/tasks";

// Release 0.4.0 has deployed this file once, and stored `0.4.0.bin`. It recorded each field only in part.

const STATES = { open: 0, sold: 1 } as const;

class Money {
  cents = 0;
}

export class Item extends Indexed {
  sales: number[] | PersistentList<{ cents: number }> = [];
  notes: PersistentMap<string, number> | null = null;
  status: "open" | `frozen:${"debt" | "fraud"}` = "open";
  state?: typeof STATES.open | typeof STATES.sold;
  totals = new Array(3).fill(0);
  price?: Pick<Money, "cents">;
  summary?: ReturnType<Root["describe"]>;
  queue?: Ref<TaskQueue<{ id: string }>>;
  balance: Counter;

  constructor(isPremium: boolean) {
    super();
    if (isPremium) this.balance = new Counter(0, { min: -5000 });
    else this.balance = new Counter(0, { min: 0 });
  }
}

export default class Root extends Persistent {
  describe(): { cents: number } {
    return { cents: 0 };
  }
}
