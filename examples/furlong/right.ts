import { Persistent, facet, revoke, send, type Ref } from "vatline";

import { checkAmount, type Account } from "./account.ts";
import type { Catalog } from "./catalog.ts";

/** Splits `price` equally. The first payee also receives the remainder. */
function computeShare(price: number, payeeCount: number, payeeIndex: number) {
  return Math.floor(price / payeeCount) + (payeeIndex === 0 ? price % payeeCount : 0);
}

/** The right to one music sample. It has one valid license at a time. */
export class Right extends Persistent {
  static queries = ["download", "auditSale", "getState"];

  playCount = 0;
  saleCount = 0;
  /** A facet that allows only `download`. */
  license?: Ref<Right>;
  /** The catalog's serial number of the sale that issued `license`. */
  licenseSerial = 0;

  constructor(
    public price: number,
    public payees: Ref<Account>[],
    public catalog: Ref<Catalog>,
  ) {
    super();
    if (payees.length === 0) throw new RangeError("payees must not be empty");
  }

  /** Issues the first license, which the label holds. */
  async publish() {
    if (this.license) throw new Error("the right is already published");
    this.license = await facet(this, ["download"]);
  }

  recordPlay() {
    this.playCount += 1;
  }

  setPrice(price: number) {
    checkAmount(price);
    this.price = price;
  }

  /** One transaction, however many vats the buyer, the payees and the catalog are in. */
  async purchase(buyer: Ref<Account>, sendsStatement: boolean) {
    const { price, payees } = this;
    await buyer.withdraw(price);
    await Promise.all(payees.map((payee, index) => payee.deposit(computeShare(price, payees.length, index))));
    const serial = await this.catalog.recordSale(price);
    if (this.license) await revoke(this.license);
    const license: Ref<Right> = await facet(this, ["download"]);
    this.license = license;
    this.licenseSerial = serial;
    this.saleCount += 1;
    if (sendsStatement && payees[0]) send(payees[0]).recordStatement(computeShare(price, payees.length, 0));
    return { license, price, serial, saleCount: this.saleCount };
  }

  /** Stands for the sample itself. Returns the serial number of the license. */
  download(): number {
    return this.licenseSerial;
  }

  /** Reads both sides of the latest sale from one snapshot. */
  async auditSale(buyer: Ref<Account>) {
    const [[catalogSalesCount, catalogRevenue], balances] = await Promise.all([
      this.catalog.getTotals(),
      Promise.all([buyer, ...this.payees].map((account) => account.getBalance())),
    ]);
    return { saleCount: this.saleCount, serial: this.licenseSerial, catalogSalesCount, catalogRevenue, balances };
  }

  /** Fails with `reference_revoked` if the stored license is not valid. */
  async getState(): Promise<[number, number, number, number | undefined, Ref<Right> | undefined]> {
    return [this.price, this.playCount, this.saleCount, await this.license?.download(), this.license];
  }
}
