// The classes of the scenarios. Their objects live in the accounts' vats, so the same faults hit them.

import { Counter, Persistent, PersistentMap, create, destroy, getRef, send, tryCall, type Ref } from "vatline";

/** Has no collection, and nearly all objects have equal fields, so callers execute on guessed rows. */
export class Tally extends Persistent {
  static queries = ["getTotal", "readTotals"];

  total: Counter;

  constructor(
    public multiplier: number,
    max: number,
  ) {
    super();
    this.total = new Counter(0, { max });
  }

  async pay(amount: number, payees: Ref<Tally>[]) {
    const shares = await Promise.all(payees.map((payee) => payee.addShare(amount)));
    this.total.add(-shares.reduce((sum, share) => sum + share));
    return shares;
  }

  addShare(amount: number) {
    this.total.add(amount * this.multiplier);
    return amount * this.multiplier;
  }

  getTotal() {
    return this.total.get();
  }

  readTotals(tallies: Ref<Tally>[]): Promise<number[]> {
    return Promise.all(tallies.map((tally) => tally.getTotal()));
  }

  destroyTally() {
    destroy(this);
  }
}

export class Child extends Persistent {
  static queries = ["getUseCount"];

  useCount = 0;

  addUse() {
    return ++this.useCount;
  }

  getUseCount() {
    return this.useCount;
  }

  destroySelf() {
    const useCount = this.useCount;
    destroy(this);
    return useCount;
  }
}

/** Counts how often each labeled effect has occurred: in a map, a plain field and a counter. */
export class Ledger extends Persistent {
  static queries = ["describe"];

  effects = new PersistentMap<string, number>();
  effectCount = 0;
  effectTotal = new Counter();
  enabledLabels = new PersistentMap<string, boolean>();

  async addEffect(label: string) {
    this.effects.set(label, ((await this.effects.get(label)) ?? 0) + 1);
    this.effectCount++;
    this.effectTotal.add(1);
  }

  /** Returns the error message of each callee, or null. */
  async tryCallees(number: number, callees: [Ref<Ledger>, boolean][]): Promise<(string | null)[]> {
    const messages: (string | null)[] = [];
    await this.addEffect(`${number}/caller`);
    for (const [index, [callee, isFailing]] of callees.entries()) {
      const outcome = await tryCall(callee).runCallee(`${number}/${index}`, getRef<Ledger>(this), isFailing);
      messages.push(outcome.ok ? null : outcome.error.message);
    }
    return messages;
  }

  async runCallee(label: string, caller: Ref<Ledger>, isFailing: boolean): Promise<void> {
    await this.addEffect(`${label}/call`);
    await caller.addEffect(`${label}/callback`);
    send(caller).addEffect(`${label}/message`);
    if (isFailing) throw new Error(label);
  }

  async createChild(number: number, isNewVat: boolean, isFailing: boolean) {
    const child = await (isNewVat ? create(Child, [], { newVat: true }) : create(Child, []));
    await this.addEffect(`${number}/createChild`);
    if (isFailing) throw new Error(String(number));
    return child;
  }

  async useChild(number: number, child: Ref<Child>) {
    await this.addEffect(`${number}/useChild`);
    return child.addUse();
  }

  async destroyChild(number: number, child: Ref<Child>) {
    await this.addEffect(`${number}/destroyChild`);
    return child.destroySelf();
  }

  sendLetter(label: string, receiver: Ref<Ledger>) {
    send(receiver).handleLetter(label);
  }

  async handleLetter(label: string) {
    await this.addEffect(label);
    if (!(await this.enabledLabels.has(label))) throw new Error(label);
  }

  enableLabel(label: string) {
    this.enabledLabels.set(label, true);
  }

  async describe() {
    return { effects: Object.fromEntries(await this.effects.scan({})), totals: [this.effectCount, await this.effectTotal.get()] };
  }
}

const ROW_BYTES = 500;

/** One transaction rewrites all rows of a group of tables. */
export class Table extends Persistent {
  static queries = ["readTables"];

  generation = 0;
  rows = new PersistentMap<number, string>();

  async writeTables(tables: Ref<Table>[], rowCount: number): Promise<number> {
    const generation = ++this.generation;
    await Promise.all(tables.map((table) => table.writeRows(generation, rowCount)));
    return generation;
  }

  writeRows(generation: number, rowCount: number) {
    const row = String(generation).padStart(ROW_BYTES);
    for (let index = 0; index < rowCount; index++) this.rows.set(index, row);
  }

  /** Returns the generation, and how many rows of each table have it. */
  async readTables(tables: Ref<Table>[]): Promise<[number, number[]]> {
    return [this.generation, await Promise.all(tables.map((table) => table.countRows(this.generation)))];
  }

  async countRows(generation: number) {
    const expected = String(generation).padStart(ROW_BYTES);
    return (await this.rows.scan({})).filter(([, row]) => row === expected).length;
  }
}

/** More new vats than one transaction may have. */
const EXCESS_VAT_COUNT = 3000;

/** The two cursors of a pair are in different vats, and have equal positions in every committed state. */
export class Cursor extends Persistent {
  static queries = ["getPosition", "comparePair"];

  position = 0;

  getPosition() {
    return this.position;
  }

  advancePosition() {
    this.position++;
  }

  async advancePair(other: Ref<Cursor>): Promise<boolean> {
    this.advancePosition();
    await other.advancePosition();
    return this.comparePair(other, "error");
  }

  /** Fails in the given way if the positions differ. */
  async comparePair(other: Ref<Cursor>, failure: "error" | "vat_limit" | "memory_limit"): Promise<boolean> {
    if ((await other.getPosition()) === this.position) return true;
    if (failure === "error") throw new Error("the positions differ");
    if (failure === "memory_limit") new Uint8Array(1 << 30).fill(1);
    else await Promise.all(Array.from({ length: EXCESS_VAT_COUNT }, () => create(Cursor, [], { newVat: true })));
    return false;
  }
}
