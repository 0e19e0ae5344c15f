import { v4 } from "uuid";
import { Persistent, getRef, tryCall } from "vatline";
import { z } from "zod";

import { CASES } from "./cases.js";

const Price = z.object({ cents: z.number() });
const LIMITS = { count: 1 };

export default class Root extends Persistent {
  price?: z.infer<typeof Price>;

  async run(name: string) {
    return JSON.stringify(await CASES[name]());
  }

  async runAndFail(name: string) {
    throw new Error(await this.run(name));
  }

  async runAfterFailure(name: string) {
    await tryCall(getRef(this as Root)).runAndFail(name);
    return await this.run(name);
  }

  replacePrice(price: unknown) {
    const previous = this.price;
    this.price = Price.parse(price);
    return previous;
  }

  describeSchema(): unknown {
    return z.toJSONSchema(z.number());
  }

  generateId() {
    return v4();
  }

  changeConstant() {
    const alias = LIMITS;
    alias.count++;
  }

  exhaustMemory() {
    CASES.state();
    return new Uint8Array(2 ** 30);
  }
}
