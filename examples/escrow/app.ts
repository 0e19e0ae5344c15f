// An exchange of assets between parties who trust neither each other nor the exchange's other users.
//
// It shows references as rights. A wallet's holder hands out a facet that can only receive, an offer's maker keeps a
// facet that can only cancel, and everybody else gets one that can only accept.

import { Persistent, PersistentMap, create, facet, getRef, revoke, type Ref } from "vatline";

export interface Amount {
  asset: string;
  quantity: number;
}

export interface Terms {
  offered: Amount;
  requested: Amount;
}

/** An amount in transit. Only this application's classes create payments, and each can be redeemed once. */
export class Payment extends Persistent {
  #amount: Amount | undefined;

  constructor(amount: Amount) {
    super();
    checkAmount(amount);
    this.#amount = amount;
  }

  redeem(): Amount {
    const amount = this.#amount;
    if (amount === undefined) throw new Error("the payment has already been redeemed");
    this.#amount = undefined;
    return amount;
  }
}

export class Wallet extends Persistent {
  static queries = ["getQuantity"];

  #quantities = new Map<string, number>();

  // The guard of `Ref<Payment>` refuses every other class, so a forged payment cannot get in.
  async deposit(payment: Ref<Payment>) {
    const { asset, quantity } = await payment.redeem();
    const total = this.getQuantity(asset) + quantity;
    checkAmount({ asset, quantity: total });
    this.#quantities.set(asset, total);
  }

  withdraw({ asset, quantity }: Amount) {
    const available = this.getQuantity(asset);
    if (available < quantity) throw new Error(`insufficient ${asset}: available=${available}, requested=${quantity}`);
    this.#quantities.set(asset, available - quantity);
    return create(Payment, [{ asset, quantity }]);
  }

  getQuantity(asset: string) {
    return this.#quantities.get(asset) ?? 0;
  }

  createDepositFacet() {
    return facet(this, ["deposit"]);
  }
}

/** Holds the maker's side of a trade until a taker pays the other side or the maker cancels. */
export class Offer extends Persistent {
  #acceptFacet?: Ref<Offer>;
  #isOpen = true;

  constructor(
    private id: number,
    private terms: Terms,
    private maker: Ref<Wallet>,
    private exchange: Ref<Exchange>,
  ) {
    super();
  }

  async createFacets() {
    this.#acceptFacet = await facet(this, ["accept"]);
    return { accept: this.#acceptFacet, cancel: await facet(this, ["cancel"]) };
  }

  // One transaction over the vats of the offer, both wallets and the exchange.
  async accept(payment: Ref<Payment>, taker: Ref<Wallet>) {
    const [paid, { offered, requested }] = [await payment.redeem(), this.terms];
    if (paid.asset !== requested.asset || paid.quantity !== requested.quantity) {
      throw new Error(`expected ${requested.quantity} ${requested.asset}, got ${paid.quantity} ${paid.asset}`);
    }
    await this.#close();
    await this.maker.deposit(await create(Payment, [paid]));
    await taker.deposit(await create(Payment, [offered]));
  }

  async cancel() {
    await this.#close();
    await this.maker.deposit(await create(Payment, [this.terms.offered]));
  }

  async #close() {
    if (!this.#isOpen) throw new Error(`offer id=${this.id} is closed`);
    this.#isOpen = false;
    await revoke(this.#acceptFacet!);
    await this.exchange.removeOffer(this.id);
  }
}

/** The root reference can mint, so it stays with the operator. Traders get `createTraderFacet()`. */
export default class Exchange extends Persistent {
  static queries = ["listOffers"];

  #offers = new PersistentMap<number, Terms & { offer: Ref<Offer> }>();
  #nextOfferId = 1;

  mint(amount: Amount) {
    return create(Payment, [amount]);
  }

  createTraderFacet() {
    return facet(this, ["openWallet", "makeOffer", "listOffers"]);
  }

  openWallet() {
    return create(Wallet, [], { newVat: true });
  }

  /** Takes `payment` into escrow, and returns the right to cancel the offer. */
  async makeOffer(payment: Ref<Payment>, requested: Amount, maker: Ref<Wallet>) {
    checkAmount(requested);
    const [id, terms] = [this.#nextOfferId++, { offered: await payment.redeem(), requested }];
    const offer = await create(Offer, [id, terms, maker, getRef(this)], { near: maker });
    const { accept, cancel } = await offer.createFacets();
    this.#offers.set(id, { ...terms, offer: accept });
    return cancel;
  }

  async listOffers(firstId = 1) {
    const entries = await this.#offers.scan({ start: firstId, limit: 100 });
    return entries.map(([id, listing]) => ({ id, ...listing }));
  }

  removeOffer(id: number) {
    this.#offers.delete(id);
  }
}

function checkAmount({ quantity }: Amount) {
  if (!Number.isSafeInteger(quantity) || quantity <= 0) {
    throw new Error(`quantity=${quantity} must be a positive safe integer`);
  }
}
