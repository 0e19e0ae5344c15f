// The application behind the browser test. Its text would run or load something if the console parsed it as markup.

import { Counter, Persistent, PersistentMap, create, facet, send, type Ref } from "vatline";

const MARKUP = `<img src=x onerror="document.title='injected'"><script>document.title='injected'</script>`;

export class Account extends Persistent {
  balance = new Counter(100, { min: 0 });
  isOpen = false;
  deliveryCount = 0;
  constructor(public name: string) {
    super();
  }
  open() {
    this.isOpen = true;
  }
  deposit(amount: number) {
    this.balance.add(amount);
  }
  withdraw(amount: number) {
    this.balance.add(-amount);
  }
  receiveStatement(_period: string, _account: Ref<Account>) {
    if (!this.isOpen) throw new Error(MARKUP);
    this.deliveryCount += 1;
  }
}

export default class Bank extends Persistent {
  accounts = new PersistentMap<string, Ref<Account>>();
  scores = new PersistentMap<number, number>();
  codes = new PersistentMap<string, number>();
  genres = new PersistentMap<[string, number], number>();
  plainData = { type: "Counter", value: 5 };
  paymentCount = 0;
  note = "";
  donations?: Ref<Account>;
  details = {
    [MARKUP]: MARKUP,
    openedAt: new Date(0),
    reserve: 2n ** 70n,
    seal: new Uint8Array([1, 171]),
    rates: new Map([["EUR", [1.5, NaN]]]),
    imitation: { $ref: "javascript:alert(1)" },
  };

  async openAccount(name: string) {
    const account = await create(Account, [name], { newVat: true });
    this.accounts.set(name, account);
    this.donations = await facet(account, ["deposit"]);
    return account;
  }
  fillScores(count: number) {
    for (let key = 0; key < count; key++) this.scores.set(key, key * key);
  }
  fillGenres() {
    for (const genre of ["jazz", "pop"]) for (let index = 0; index < 3; index++) this.genres.set([genre, index], index);
  }
  sumNumbers(count: number) {
    let sum = 0;
    for (let index = 0; index < count; index++) sum += index;
    return sum;
  }
  setNote(note: string) {
    this.note = note;
  }
  async pay(account: Ref<Account>) {
    this.paymentCount += 1;
    await account.deposit(1);
  }
  fillCodes(token: string) {
    for (let index = 0; index < 60; index++) {
      for (const key of [String(index).padStart(3, "0"), `${100 + index}`, `${token} ${index}`]) this.codes.set(key, index);
    }
  }
  sendStatements(account: Ref<Account>, count: number) {
    for (let index = 0; index < count; index++) send(account).receiveStatement(`period ${index}`, account);
  }
}
