// The application that the client's tests deploy. Compiling it also checks the types of the application API.

import { Counter, Persistent, create, facet, getRef, isSameObject, replaceRef, revoke, send, tryCall, type Ref } from "vatline";

class SelfPaymentError extends Error {
  constructor(readonly data: { owner: string; amount: bigint }) {
    super(`${data.owner} cannot pay itself`);
  }
}

export class Account extends Persistent {
  static queries = ["getBalance", "deposit"];
  balance = new Counter(0, { min: 0 });
  viewer?: Ref<Account>;
  successors: Ref<Account>[] = [];

  constructor(public owner: string) {
    super();
  }

  deposit(amount: number) {
    this.balance.add(amount);
  }

  async transfer(payee: Ref<Account>, amount: number) {
    if (isSameObject(payee, this)) throw new SelfPaymentError({ owner: this.owner, amount: BigInt(amount) });
    this.balance.add(-amount);
    await payee.deposit(amount);
    return amount;
  }

  getBalance() {
    return this.balance.get();
  }

  async replaceViewer() {
    if (this.viewer) await revoke(this.viewer);
    this.viewer = await facet(this, ["getBalance"]);
    return this.viewer;
  }

  resetAccess() {
    return replaceRef<Account>(this);
  }

  async scheduleDeposit(amount: number) {
    send(getRef(this), { delayMs: 1 }).deposit(amount);
    this.successors.push(getRef(this), await facet(getRef(this), ["deposit"]));
    return getRef(this).getBalance();
  }

  _audit() {}
}

export class Savings extends Account {
  #rate = 1;

  getRate() {
    return this.#rate;
  }
}

export default class Bank extends Persistent {
  static queries = ["readAmbientInputs"];
  openAccount(owner: string) {
    return create(Account, [owner], { newVat: true, replicaCount: 3 });
  }

  describeShapes(_reference: unknown, values: object[]) {
    return values.map((value) => (Object.getPrototypeOf(value) === null ? "no prototype" : Object.keys(value).join()));
  }

  findFirstIndexes(_reference: unknown, values: unknown[]) {
    const flattened = values.flat();
    return flattened.map((value) => flattened.indexOf(value));
  }

  readAmbientInputs() {
    return `${Date.now()} ${Math.random()}`;
  }

  echo<Value>(value: Value) {
    return value;
  }
}

/** Never runs. Each line with a directive must fail to compile. */
export async function checkTypes(bank: Ref<Bank>, savings: Ref<Savings>, object: Account) {
  const account: Ref<Account> = savings;
  const balance: number = await (await (await bank.openAccount("ada")).replaceViewer()).getBalance();
  await create(Savings, ["ada"], { near: account });
  // @ts-expect-error The argument has the wrong type.
  await account.deposit(`${balance}`);
  // @ts-expect-error The reference is of another class.
  await account.transfer(bank, 1);
  // @ts-expect-error A reference to the parent class is not one to the subclass.
  savings = account;
  // @ts-expect-error An object is not a reference.
  await savings.transfer(object, 1);
  // @ts-expect-error A field is not available through a reference.
  account.owner.toUpperCase();
  // @ts-expect-error A name that starts with an underscore is not callable.
  await account._audit();
  // @ts-expect-error The constructor needs an argument.
  await create(Account, []);
  // @ts-expect-error The class has no such method.
  await facet(account, ["withdraw"]);
  const outcome = await tryCall(account).getBalance();
  if (outcome.ok) await account.deposit(outcome.value);
  // @ts-expect-error Only a successful outcome has a value.
  await account.deposit(outcome.value);
  // @ts-expect-error A message has no result.
  return send(account).getBalance().then;
}
