// An application that stores, logs and throws its arguments.

import { Persistent, create, send, type Ref } from "vatline";

export class Account extends Persistent {
  static queries = ["storeLink", "failWith", "measureText"];
  link = "";

  storeLink(link: string) {
    this.link = link;
    console.log("stored", link, { link });
    send(this).failWith(link, null);
  }

  failWith(link: string, account: Ref<Account> | null) {
    throw Object.assign(new Error(link), { data: { link, account } });
  }

  measureText(text: string) {
    return text.length;
  }

  spin(link: string) {
    for (console.log(link); ; );
  }
}

export default class Bank extends Persistent {
  openAccount() {
    return create(Account, [], { newVat: true });
  }
}
