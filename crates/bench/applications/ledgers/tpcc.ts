/** NewOrder and Payment of TPC-C, without rollbacks and lookups by name. A warehouse shares its vat with its districts. */
import { Persistent, PersistentMap, create, getRef, type Ref } from "vatline";

import type { Tally } from "./tally.ts";

type Stock = { quantity: number; yearToDate: number; orderCount: number; remoteCount: number; price: number };
type Customer = { discount: number; balance: number; yearToDate: number; paymentCount: number };
type OrderLine = { itemId: number; quantity: number; amount: number };

export class Warehouse extends Persistent {
  tax = 0.1;
  yearToDate = 0;
  paymentCount = 0;
  stock = new PersistentMap<number, Stock>();

  addStock(firstItemId: number, count: number) {
    for (let itemId = firstItemId; itemId < firstItemId + count; itemId++) {
      this.stock.set(itemId, { quantity: 50, yearToDate: 0, orderCount: 0, remoteCount: 0, price: 1 + (itemId % 100) });
    }
  }

  createDistrict(customerCount: number) {
    return create(District, [getRef(this), customerCount]);
  }

  getTax() {
    return this.tax;
  }

  /** Returns the amount and the order count of each item. */
  async takeStock(itemIds: number[], quantity: number, isRemote: boolean) {
    const lines: [number, number][] = [];
    for (const itemId of itemIds) {
      const stock = (await this.stock.get(itemId))!;
      stock.quantity += stock.quantity >= quantity + 10 ? -quantity : 91 - quantity;
      stock.yearToDate += quantity;
      stock.orderCount++;
      if (isRemote) stock.remoteCount++;
      this.stock.set(itemId, stock);
      lines.push([stock.price * quantity, stock.orderCount]);
    }
    return lines;
  }

  addPayment(amount: number) {
    this.yearToDate += amount;
    return ++this.paymentCount;
  }

  async getTally(table: string, index: number): Promise<Tally> {
    if (table === "payments") return [this.paymentCount, this.yearToDate];
    const stock = (await this.stock.get(index))!;
    return [stock.orderCount, stock.yearToDate];
  }
}

export class District extends Persistent {
  tax = 0.05;
  yearToDate = 0;
  paymentCount = 0;
  orderCount = 0;
  customers = new PersistentMap<number, Customer>();
  orders = new PersistentMap<number, { requestId: number; customerId: number; total: number; lines: OrderLine[] }>();
  undeliveredOrders = new PersistentMap<number, boolean>();
  history = new PersistentMap<number, { customerId: number; amount: number }>();

  constructor(
    private warehouse: Ref<Warehouse>,
    customerCount: number,
  ) {
    super();
    for (let customerId = 0; customerId < customerCount; customerId++) {
      this.customers.set(customerId, { discount: 0.02, balance: 0, yearToDate: 0, paymentCount: 0 });
    }
  }

  async createOrder(
    requestId: number,
    customerId: number,
    quantity: number,
    itemIds: number[],
    remoteItemIds: number[],
    supplier: Ref<Warehouse>,
  ) {
    const tax = this.tax + (await this.warehouse.getTax());
    const customer = (await this.customers.get(customerId))!;
    const taken = await this.warehouse.takeStock(itemIds, quantity, false);
    if (remoteItemIds.length > 0) taken.push(...(await supplier.takeStock(remoteItemIds, quantity, true)));
    const lines = [...itemIds, ...remoteItemIds].map((itemId, index) => ({ itemId, quantity, amount: taken[index][0] }));
    const total = lines.reduce((sum, line) => sum + line.amount, 0) * (1 + tax) * (1 - customer.discount);
    const orderId = ++this.orderCount;
    this.orders.set(orderId, { requestId, customerId, total, lines });
    this.undeliveredOrders.set(orderId, true);
    return [orderId, ...taken.map(([, orderCount]) => orderCount)];
  }

  async createPayment(requestId: number, customerDistrict: Ref<District>, customerId: number, amount: number) {
    const warehouseCount = await this.warehouse.addPayment(amount);
    const customerCount = await customerDistrict.chargeCustomer(customerId, amount);
    this.yearToDate += amount;
    this.history.set(requestId, { customerId, amount });
    return [warehouseCount, ++this.paymentCount, customerCount];
  }

  async chargeCustomer(customerId: number, amount: number) {
    const customer = (await this.customers.get(customerId))!;
    customer.balance -= amount;
    customer.yearToDate += amount;
    customer.paymentCount++;
    this.customers.set(customerId, customer);
    return customer.paymentCount;
  }

  async getTally(table: string, index: number): Promise<Tally> {
    if (table === "payments") return [this.paymentCount, this.yearToDate];
    if (table === "orderCount") return [this.orderCount, 0];
    if (table === "history") {
      const payment = await this.history.get(index);
      return payment ? [1, payment.amount] : [0, 0];
    }
    if (table === "orders") {
      const [order, isUndelivered] = [await this.orders.get(index), await this.undeliveredOrders.get(index)];
      return [isUndelivered ? 1 : 0, order?.requestId ?? 0];
    }
    const customer = (await this.customers.get(index))!;
    return [customer.paymentCount, customer.yearToDate];
  }
}
