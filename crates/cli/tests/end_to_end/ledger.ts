import { Counter, Persistent, PersistentList, PersistentMap, create, facet, getRef, getRefStatus, send, tryCall, type Ref } from "vatline";

/** Moves money in three ways: within one transaction, by a message, and by a timer. */
export class Account extends Persistent {
  static queries = ["getState", "countDocuments", "getReceivers", "getStatusOf"];
  balance = 0;
  creditCount = new Counter(0);
  documents = new PersistentMap<number, string>();
  receivers = new PersistentList<Ref<Account>>();
  /** Makes the row large enough to be replicated as a patch. */
  description = "account ".repeat(200);

  credit(amount: number) {
    this.balance += amount;
    this.creditCount.add(1);
  }

  async transfer(receiver: Ref<Account>, amount: number) {
    this.balance -= amount;
    await receiver.credit(amount);
  }

  sendAmount(receiver: Ref<Account>, amount: number) {
    this.balance -= amount;
    send(receiver).credit(amount);
  }

  scheduleAmount(receiver: Ref<Account>, amount: number, delayMs = 1500) {
    this.balance -= amount;
    send(receiver, { delayMs }).credit(amount);
  }

  /** Passes one message back and forth. */
  relay(peer: Ref<Account>, remainingCount: number) {
    this.creditCount.add(1);
    if (remainingCount > 0) send(peer).relay(getRef<Account>(this), remainingCount - 1);
  }

  sendFailure(receiver: Ref<Account>) {
    send(receiver).fail();
  }

  fail() {
    throw new Error("the handler failed");
  }

  async getState() {
    return [this.balance, await this.creditCount.get()];
  }

  setDescription(description: string) {
    this.description = description;
  }

  storeDocuments(firstKey: number, count: number, length: number) {
    for (let key = firstKey; key < firstKey + count; key++) this.documents.set(key, `${key}`.padEnd(length, "."));
  }

  /** Returns the number of documents that are as `storeDocuments` wrote them. */
  async countDocuments(length: number) {
    const entries = await this.documents.scan({ limit: 1000 });
    return entries.filter(([key, text]) => text === `${key}`.padEnd(length, ".")).length;
  }

  async addReceiver(receiver: Ref<Account>) {
    await this.receivers.append(receiver);
  }

  getReceivers() {
    return this.receivers.slice(0, 10);
  }

  getStatusOf(other: Ref<Account>) {
    return getRefStatus(other);
  }

  tryCredit(receiver: Ref<Account>) {
    return tryCall(receiver).credit(1);
  }

  openAccountNear(other: Ref<Account>) {
    return create(Account, [], { near: other });
  }

  sendTransfer(payer: Ref<Account>, receiver: Ref<Account>) {
    send(payer).transfer(receiver, 1);
  }

  createViewer() {
    return facet(this, ["getState"]);
  }
}

export default class Ledger extends Persistent {
  openAccount() {
    return create(Account, [], { newVat: true });
  }
}
