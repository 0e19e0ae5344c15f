import { Counter, Persistent, PersistentMap, create, facet, getRef, revoke, send, type Ref } from "vatline";

export class Account extends Persistent {
  static queries = ["getBalance"];

  balance = new Counter(0, { min: 0 });

  constructor(public name: string) {
    super();
  }

  deposit(amount: number) {
    checkAmount(amount);
    this.balance.add(amount);
  }

  withdraw(amount: number) {
    checkAmount(amount);
    this.balance.add(-amount);
  }

  getBalance() {
    return this.balance.get();
  }
}

function checkAmount(amount: number) {
  if (!Number.isSafeInteger(amount) || amount <= 0) throw new Error(`amount=${amount} must be a positive integer`);
}

export const RENTAL_MS = 48 * 3_600_000;

export class Film extends Persistent {
  static queries = ["watch"];

  rentalCount = 0;

  constructor(
    private url: string,
    private price: number,
    private seller: Ref<Account>,
  ) {
    super();
  }

  async rent(buyer: Ref<Account>) {
    await this.seller.deposit(this.price);
    await buyer.withdraw(this.price);
    this.rentalCount++;

    const ticket = await facet(this, ["watch"]);
    send(getRef(this), { delayMs: RENTAL_MS }).endRental(ticket);
    return ticket;
  }

  watch() {
    return this.url;
  }

  async endRental(ticket: Ref<Film>) {
    await revoke(ticket);
  }
}

export default class Market extends Persistent {
  static queries = ["findFilm"];

  films = new PersistentMap<string, Ref<Film>>();

  openAccount(name: string) {
    return create(Account, [name], { newVat: true });
  }

  async addFilm(title: string, url: string, price: number, seller: Ref<Account>) {
    checkAmount(price);
    if (await this.films.has(title)) throw new Error(`title=${title} is taken`);
    const film = await create(Film, [url, price, seller], { near: seller });
    this.films.set(title, await facet(film, ["rent"]));
  }

  async findFilm(title: string) {
    const film = await this.films.get(title);
    if (!film) throw new Error(`no film has title=${title}`);
    return film;
  }
}
