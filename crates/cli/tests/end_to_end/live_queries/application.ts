import { Persistent, create, type Ref } from "vatline";

export class Account extends Persistent {}

export default class Root extends Persistent {
  static queries = ["getAccount", "getPrice", "getText", "getNumbers"];
  account: Ref<Account> | null = null;
  price = 0;
  length = 0;

  async createAccount() {
    return (this.account = await create(Account, []));
  }

  getAccount() {
    return this.account;
  }

  setPrice(price: number) {
    this.price = price;
  }

  /** `_filter` only distinguishes watches. */
  getPrice(_filter?: string) {
    return this.price;
  }

  setLength(length: number) {
    this.length = length;
  }

  getText(prefix: string) {
    return prefix + "x".repeat(this.length);
  }

  getNumbers() {
    return new Array<number>(this.length).fill(100);
  }
}
