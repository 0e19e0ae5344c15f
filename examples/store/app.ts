// A record store with sign-up, search, live stock and card payments. README.md has the commands to run it.

import { Counter, Persistent, PersistentMap, create, facet, getRef, type Ref } from "vatline";
import { Index, Indexed } from "vatline/indexes";
import { TaskQueue, type TaskOutcome } from "vatline/tasks";

/** `card` is the provider's token for a card. The record keeps every argument, so it must not be a card number. */
type Charge = { card: string; cents: number };
type ChargeQueue = TaskQueue<Charge, string>;
type Order = { number: number; title: string; status: "charging" | "delayed" | "paid" | "declined" };

const ORDER_STATUSES = { succeeded: "paid", failed: "declined", unknown: "delayed" } as const;

function splitWords(text: string): string[] {
  return text.toLowerCase().match(/[\p{L}\p{N}]+/gu) ?? [];
}

export class Product extends Indexed {
  static queries = ["getStock"];

  words: string[];
  stock = new Counter(0, { min: 0 });

  constructor(
    public title: string,
    public cents: number,
  ) {
    super();
    this.words = splitWords(title);
  }

  async publish(index: Ref<Index<Product>>): Promise<void> {
    await this.joinIndex(index, await facet<Product>(this, ["getStock"]));
  }

  getStock(): Promise<number> {
    return this.stock.get();
  }

  addStock(count: number): void {
    this.stock.add(count);
  }

  /** Returns the price in cents. */
  reserveCopy(): number {
    this.stock.add(-1);
    return this.cents;
  }
}

export class Account extends Persistent {
  static queries = ["getOverview"];

  /** By the id of the task that charges the order. */
  orders = new PersistentMap<string, Order>();

  constructor(
    private name: string,
    private store: Ref<Store>,
    private charges: Ref<ChargeQueue>,
  ) {
    super();
  }

  async getOverview(): Promise<{ name: string; orders: Order[] }> {
    const orders = (await this.orders.scan()).map(([, order]) => order);
    return { name: this.name, orders: orders.toSorted((first, second) => first.number - second.number) };
  }

  async checkOut(title: string, card: string): Promise<void> {
    const cents = await (await this.store.getProduct(title)).reserveCopy();
    const taskId = await this.charges.enqueueTask({ card, cents }, { replyTo: getRef<Account>(this), timeoutMs: 30_000 });
    this.orders.set(taskId, { number: (await this.orders.getSize()) + 1, title, status: "charging" });
  }

  /** After `unknown` the card may have been charged, so only `failed` returns the copy. */
  async handleTaskOutcome(taskId: string, { status }: TaskOutcome<string>): Promise<void> {
    const order = (await this.orders.get(taskId))!;
    this.orders.set(taskId, { ...order, status: ORDER_STATUSES[status] });
    if (status === "failed") await (await this.store.getProduct(order.title)).addStock(1);
  }
}

export default class Store extends Persistent {
  static queries = ["searchProducts"];

  products = new PersistentMap<string, Ref<Product>>();
  services?: { index: Ref<Index<Product>>; charges: Ref<ChargeQueue> };

  /** Returns the references for the web page and for the payment worker. */
  async openStore(): Promise<{ storefront: Ref<Store>; charges: Ref<ChargeQueue> }> {
    this.services ??= {
      index: await create(Index<Product>, [{ key: ["words"], include: ["title", "cents"] }], { newVat: true }),
      charges: await create(TaskQueue<Charge, string>, [], { newVat: true }),
    };
    return { storefront: await facet(this, ["signUp", "searchProducts"]), charges: await this.services.charges.createWorkerFacet() };
  }

  async addProduct(title: string, cents: number, stock: number): Promise<void> {
    if (await this.products.has(title)) throw new Error(`a product with title=${title} exists`);
    const { index } = this.getServices();
    const product = await create(Product, [title, cents], { near: index });
    await product.addStock(stock);
    await product.publish(index);
    this.products.set(title, product);
  }

  async getProduct(title: string): Promise<Ref<Product>> {
    const product = await this.products.get(title);
    if (!product) throw new Error(`no product has title=${title}`);
    return product;
  }

  /** Returns up to 50 products with a word that starts with the first word of `text`. */
  async searchProducts(text: string): Promise<{ title: string; cents: number; product: Ref<Product> }[]> {
    const [prefix = ""] = splitWords(text);
    const { items } = await this.getServices().index.listPage({ start: [prefix], end: [`${prefix}\uffff`] });
    const results = items.map(({ fields, ref }) => ({ title: fields.title!, cents: fields.cents!, product: ref }));
    // Several words of one title can match.
    return [...new Map(results.map((result) => [result.title, result])).values()];
  }

  /** The token of the result is the customer's only credential, so there is no password to store. */
  async signUp(name: string): Promise<Ref<Account>> {
    if (name.length < 1 || name.length > 100) throw new RangeError("name must have 1 to 100 characters");
    const account = await create(Account, [name, getRef<Store>(this), this.getServices().charges]);
    return facet(account, ["getOverview", "checkOut"]);
  }

  private getServices() {
    if (!this.services) throw new Error("openStore has not been called");
    return this.services;
  }
}
