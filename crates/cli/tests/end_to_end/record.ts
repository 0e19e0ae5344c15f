import { Counter, Persistent, PersistentMap, create, destroy, facet, send, type Ref } from "vatline";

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

export default class Ledger extends Persistent {
  openAccount() {
    return create(Account, [], { newVat: true });
  }
}
