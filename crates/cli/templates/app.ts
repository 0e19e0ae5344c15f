import { Counter, Persistent, create, type Ref } from "vatline";

export class Account extends Persistent {
  static queries = ["getBalance"];

  // Every field persists. There is no save code.
  balance = new Counter(0, { min: 0 });

  constructor(public name: string) {
    super();
  }

  deposit(amount: number) {
    checkAmount(amount);
    this.balance.add(amount);
  }

  // One transaction, although the payee lives in another vat.
  async pay(payee: Ref<Account>, amount: number) {
    checkAmount(amount);
    this.balance.add(-amount);
    await payee.deposit(amount);
  }

  getBalance() {
    return this.balance.get();
  }
}

// The first deploy creates one object of the default export: the root.
export default class Bank extends Persistent {
  openAccount(name: string) {
    console.log("opening an account for", name);
    return create(Account, [name], { newVat: true });
  }
}

function checkAmount(amount: number) {
  if (!Number.isSafeInteger(amount) || amount <= 0) throw new Error(`amount=${amount} must be a positive integer`);
}
