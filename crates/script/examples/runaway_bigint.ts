// Like `runaway.ts`. It is separate because an application that mentions `bigint` gets a lower inline limit.

import { Persistent } from "vatline";

export default class Runaway extends Persistent {
  ping() { return 1; }

  raiseToPower() { return 3n ** 600_000n; }
  multiply() { const factor = (1n << 500_000n) - 1n; for (;;) factor * factor; }
  multiplyBelowBlockLimit() { const factor = (1n << 80_000n) - 1n; for (;;) factor * factor; }
  print() { const integer = (1n << 60_000n) - 1n; for (;;) `${integer}`; }
  parse() { for (;;) BigInt("9".repeat(20_000)); }
}
