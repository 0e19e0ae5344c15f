import { Counter, Persistent, PersistentMap, create, destroy, facet, replaceRef, send, type Ref } from "vatline";

export class Account extends Persistent {
  balance = 0;
  creditCount = new Counter(0);
  notes = new PersistentMap<string, unknown>();

  credit(amount: number) {
    this.balance += amount;
    this.creditCount.add(1);
    return this.balance;
  }

  /** Returns the receiver's balance, so that the result depends on the order of a stream. */
  async transfer(receiver: Ref<Account>, amount: number) {
    this.balance -= amount;
    const balance = await receiver.credit(amount);
    if (amount % 11 === 0) throw new RangeError("refused amount");
    return balance;
  }

  sendAmount(receiver: Ref<Account>, amount: number, delayMs: number) {
    this.balance -= amount;
    send(receiver, { delayMs }).credit(amount);
  }

  async setNote(key: string, note: unknown) {
    if (note === undefined) await this.notes.delete(key);
    else await this.notes.set(key, note);
  }

  /** Random text does not compress. */
  async fillNotes(count: number, length: number) {
    const text = Array.from({ length: 5000 }, () => Math.random().toString(36).slice(2)).join("");
    for (let index = 0; index < count; index++) await this.notes.set(`${index}`, "".padEnd(length, text));
  }

  setNotes(count: number) {
    for (let index = 0; index < count; index++) void this.notes.set(`${index}`, index);
  }

  async importNotes(receiver: Ref<Account>, count: number) {
    await receiver.setNotes(count);
  }

  repeatNote(count: number, text: string, repeatCount: number) {
    for (let index = 0; index < count; index++) void this.notes.set(`${index}`, text.repeat(repeatCount));
  }

  async importText(receiver: Ref<Account>, text: string) {
    await receiver.credit(text.length);
  }

  createCreditFacet() {
    return facet(this, ["credit"]);
  }

  reset() {
    this.creditCount = new Counter(0);
  }

  close() {
    destroy(this);
  }
}

export class Period extends Persistent {
  current = new PersistentMap<string, string>();
  previous: PersistentMap<string, string> | Counter = new PersistentMap<string, string>();

  async setEntry(key: string, length = 1) {
    await this.current.set(key, "x".repeat(length));
  }

  async discardEntries() {
    await this.setEntry("discarded");
    this.current = new PersistentMap();
  }

  async moveEntries() {
    await this.setEntry("moved");
    this.previous = this.current;
    this.current = new PersistentMap();
  }

  countEntries() {
    this.previous = new Counter(1);
  }

  resetAccess(revokeFacets: boolean) {
    return replaceRef(this, { revokeFacets });
  }

  async close() {
    await this.setEntry("last");
    destroy(this);
  }
}

export default class Ledger extends Persistent {
  openPeriod() {
    return create(Period, []);
  }

  resetPeriod(period: Ref<Period>, revokeFacets: boolean) {
    return period.resetAccess(revokeFacets);
  }

  async fillPeriods(periods: Ref<Period>[]) {
    for (const period of periods) for (let index = 0; index < 4500; index++) await period.setEntry(`${index}`.padEnd(1000), 1);
  }

  openAccount() {
    return create(Account, [], { newVat: true });
  }
}
