// Uses of popular packages. Each case must give the same result in Node.js and in a method.

import Big from "big.js";
import { addBusinessDays, differenceInCalendarMonths, eachWeekOfInterval, format, formatDistance, parse, parseISO } from "date-fns";
import { de } from "date-fns/locale/de";
import Decimal from "decimal.js";
import _, { memoize, uniqueId } from "lodash-es";
import * as uuid from "uuid";
import * as v from "valibot";
import { z } from "zod";

Decimal.set({ precision: 30 });
Big.DP = 4;

const FEES = { platform: new Decimal("0.15"), payout: new Big("0.25") };
const double = memoize((value) => value * 2);
const Order = z.object({
  id: z.uuid(),
  email: z.email(),
  site: z.url(),
  cents: z.number().int().positive(),
  placed: z.iso.datetime().transform((text) => new Date(text)),
  tags: z.array(z.enum(["sync", "master"])).default([]),
});
const { shape } = Order;
const Payee = v.object({
  name: v.pipe(v.string(), v.trim(), v.maxBytes(6)),
  site: v.pipe(v.string(), v.url()),
  share: v.optional(v.pipe(v.number(), v.maxValue(1)), 1),
});
const DATE = "2024-01-31T10:00:00-05:00";
const URLS = ["https://user:secret@Bücher.example:8443/a/../b c?q=1#top", "mailto:a@example.com", "http://", "example"];

export const CASES = {
  zod: async () => [
    Order.parse({ id: uuid.NIL, email: "a@example.com", site: URLS[0], cents: 5, placed: "2024-01-02T03:04:05Z" }),
    Order.safeParse({ id: "x", email: "a@", site: "a", cents: -1.5, tags: ["x"] }).error.issues,
    (await shape.cents.refine(async (cents) => cents > 9).safeParseAsync(1)).error.message,
    z.toJSONSchema(Order, { io: "input" }),
  ],
  valibot: () => [v.parse(Payee, { name: " Zoë ", site: URLS[0] }), v.flatten(v.safeParse(Payee, { name: "ééééé", site: "a", share: 2 }).issues)],
  decimal: () => [new Decimal(1).div(3), FEES.platform.times("19.99").toFixed(2), Decimal.ln(2), new Decimal(2).sqrt(), Decimal.sin(1)],
  big: () => [new Big(1).div(3), FEES.payout.plus(0.1).pow(3), new Big("1234.565").round(2, Big.roundHalfEven), new Big(2).sqrt()],
  dates: () => [
    format(addBusinessDays(parseISO(DATE), 23), "PPPPpppp ww", { locale: de }),
    differenceInCalendarMonths(DATE, parse("2 March 2021", "d MMMM yyyy", 0)),
    eachWeekOfInterval({ start: DATE, end: "2024-02-20" }),
    formatDistance(DATE, 0),
  ],
  lodash: () => [
    _.chain([3, 1, 2, 5]).map(double).groupBy((value) => value % 4).mapValues(_.sum).value(),
    _.isEqual(_.cloneDeep({ map: new Map([[1, new Date(0)]]) }), { map: new Map([[1, new Date(0)]]) }),
    [_.merge({ a: [{ b: 1 }] }, _.set({}, "a[0].c", 2)), _.camelCase("Déjà vu"), _.isPlainObject({}), _.isNative(Map)],
    _.uniq(_.range(300).map((index) => index % 7)),
  ],
  uuid: () => [uuid.v5("Zoë", uuid.v5.URL), uuid.v3("a", uuid.v3.DNS), [uuid.v1(), uuid.v4(), uuid.v7()].map(uuid.version)],
  web: () => [
    URLS.filter((text) => URL.canParse(text)).map((text) => _.pick(new URL(text), "href origin protocol username password host hostname port pathname search hash".split(" "))),
    new URL("../c", "https://example.com/a/b/"),
    [...new TextEncoder().encode("é😀\ud800")],
    new TextEncoder().encodeInto("a😀😀", new Uint8Array(7)),
    new TextDecoder().decode(Uint8Array.of(0, 239, 187, 191, 97, 195, 240, 159).subarray(1)),
    new Set(crypto.getRandomValues(new Uint8Array(20_000))).size,
    [new Float32Array(1), new Uint8Array(65_537)].map((array) => {
      try {
        return crypto.getRandomValues(array).length;
      } catch (error) {
        return error.name;
      }
    }),
  ],
  // Node.js runs it once, and the engine must give that result every time.
  state() {
    const before = [uniqueId(), Decimal.precision, Big.DP, double.cache.has("seen"), z.globalRegistry.has(Order), "seen" in globalThis];
    Decimal.set({ precision: 5 });
    Big.DP++;
    double("seen");
    z.globalRegistry.add(Order, { title: "Order" });
    Reflect.set(globalThis, "seen", _.times(5000, (index) => ({ [`key${index}`]: index })));
    return [before, Decimal.precision];
  },
};
