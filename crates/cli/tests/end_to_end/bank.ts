import { Counter, Persistent, PersistentList, create, facet, revoke, send, type Ref } from "vatline";

export class Account extends Persistent {
  static queries = ["getBalance", "getNotes", "deposit"];
  balance = new Counter(0, { min: 0 });
  notes: string[] = [];
  isFrozen = false;

  constructor(public name: string) {
    super();
  }

  deposit(amount: number) {
    this.balance.add(amount);
  }

  getBalance() {
    return this.balance.get();
  }

  async transfer(receiver: Ref<Account>, amount: number) {
    this.balance.add(-amount);
    await receiver.deposit(amount);
    return amount;
  }

  setFrozen(isFrozen: boolean) {
    this.isFrozen = isFrozen;
  }

  addNote(note: string) {
    if (this.isFrozen) throw Object.assign(new Error("the account is frozen"), { name: "FrozenError", data: [1n] });
    console.log("note:", note);
    return this.notes.push(note);
  }

  getNotes() {
    return this.notes;
  }

  sendNote(receiver: Ref<Account>, note: string) {
    send(receiver).addNote(note);
  }

  createViewer() {
    return facet(this, ["getBalance"]);
  }

  revokeViewer(viewer: Ref<Account>) {
    return revoke(viewer);
  }
}

export default class Bank extends Persistent {
  static queries = ["echo"];
  squares = new PersistentList<number>();

  async appendSquares(count: number) {
    for (let index = 0; index < count; index++) await this.squares.append(index * index);
  }

  openAccount(name: string) {
    return create(Account, [name], { newVat: true });
  }

  echo(value: unknown) {
    return value;
  }

  /** Takes too long for the protocol thread, so it runs in the background lane. */
  spin(iterationCount: number) {
    let sum = 0;
    for (let index = 0; index < iterationCount; index++) sum += index % 2;
    return sum;
  }
}
