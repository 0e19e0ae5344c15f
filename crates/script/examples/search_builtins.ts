// The application of `search_builtins.rs`.

import { Persistent } from "vatline";

type Factory = () => unknown;

const globals: any = globalThis;
const HUGE = 2 ** 32 - 1;

function nestValue(depth: number, leaf: any, wrap: (child: any) => unknown): unknown {
  for (let level = 0; level < depth; level++) leaf = wrap(leaf);
  return leaf;
}

const createIdeographs = (length: number) => String.fromCharCode(...new Uint16Array(length).map((_, index) => 0x9fa0 - 2 * index));

const STRINGS: Factory[] = [
  () => "a".repeat(200_000),
  () => "Σ\u0301".repeat(2) + "\u0301".repeat(100_000),
  () => nestValue(8, "a".repeat(1000), (text) => text + text),
];
const ARRAYS: Factory[] = [
  () => Array(HUGE),
  () => "a".repeat(20_000).split("").fill("a".repeat(199_999).padEnd(200_000, "b")),
  () => nestValue(40, [], (child) => [child, child]),
  () => nestValue(10_000, [], (child) => [child]),
  () => ({ length: 2 ** 53 - 1, raw: { length: HUGE } }),
];
const INPUTS: Factory[] = [
  () => undefined,
  () => "",
  () => 400_000,
  () => 3_000_000,
  () => HUGE,
  () => Boolean,
  ...STRINGS,
  ...ARRAYS,
  () => "$&".repeat(60_000),
  () => "$1".repeat(60_000),
  () => "$<".repeat(60_000),
  () => "9".repeat(60_000),
  () => " ".repeat(60_000),
  () => "%41".repeat(60_000),
  () => "a|".repeat(60_000),
  () => "(".repeat(60_000),
  () => "a=&".repeat(60_000),
  () => "../".repeat(60_000),
  () => "\ufdfa".repeat(60_000),
  () => "\\p{L}".repeat(60_000),
  () => "\\k<a>".repeat(60_000),
  () => `[${"{},".repeat(150_000)}0]`,
  () => `${"\\k<a>".repeat(90_000)}(?<a>)`,
  () => `(?<=${"a".repeat(200_000)})`,
  () => `[${"\\S".repeat(200_000)}]`,
  () => `[${createIdeographs(10_000).repeat(10)}]`,
  () => `http://${createIdeographs(10_000).repeat(10)}`,
  () => `http://${`${createIdeographs(900)}.`.repeat(150)}`,
  () => `http://xn--${"a".repeat(400_000)}`,
  () => "iv",
  () => `${"a".repeat(5000)}b`,
  () => nestValue(40, {}, (child) => ({ left: child, right: child })),
  () => nestValue(10_000, {}, Object.create),
  () => new Uint8Array(400_000),
  () => Array(HUGE).keys(),
  () => ({ size: HUGE, has: Boolean, keys: () => Array(HUGE).values() }),
];
const RECEIVERS: Factory[] = [
  ...STRINGS,
  ...ARRAYS,
  () => 1e308,
  () => Math.max,
  () => new Uint8Array(400_000),
  () => new Float64Array(60_000).fill(1 / 3),
  () => new ArrayBuffer(400_000),
  () => new Set(Array(10_000).keys()),
  () => new Map(Array(10_000).entries()),
  () => Array(HUGE).values(),
  () => /(?<a>b?)/dg,
  () => /[^b]*b/iu,
  () => /(?=a{3000})/g,
  () => new Date(0),
  () => new Error(),
  () => nestValue(10_000, {}, Object.create),
  () => new globals.TextEncoder(),
  () => new globals.TextDecoder(),
  () => new globals.URL("http://a"),
];

/** `holder` is the name of a global or an index of `RECEIVERS`. */
const createReceiver = (holder: string): any => (holder in globals ? globals[holder] : RECEIVERS[Number(holder)]());

/** Every receiver of `RECEIVERS` that has a length also gets the generic methods of arrays. */
function findFunction(receiver: any, name: string): any {
  const key = name.startsWith("Symbol.") ? globals.Symbol[name.slice("Symbol.".length)] : name.replace("new ", "");
  try { return receiver[key] ?? (receiver.length > 100 ? Array.prototype[key] : undefined); } catch {}
}

function listNames(object: object | null, isInheritedListed: boolean): string[] {
  if (object === null) return [];
  const names = Reflect.ownKeys(object).map((key) => (typeof key === "symbol" ? key.description! : key));
  return isInheritedListed ? [...names, ...listNames(Object.getPrototypeOf(object), true)] : names;
}

export default class Search extends Persistent {
  static queries = ["listBuiltins", "callBuiltin"];
  listBuiltins() {
    return [...Object.getOwnPropertyNames(globals), ...Object.keys(RECEIVERS)].flatMap((holder) => {
      const receiver = Object(createReceiver(holder));
      const names = holder in globals ? listNames(receiver, false) : [receiver, []].flatMap((object) => listNames(Object.getPrototypeOf(object), true));
      return [...new Set(names)].flatMap((name) => {
        const builtin = findFunction(receiver, name);
        if (typeof builtin !== "function" || name === "constructor" || name.startsWith("__")) return [];
        return (builtin.prototype ? [name, `new ${name}`] : [name]).map((form) => [holder, form, builtin.length, INPUTS.length]);
      });
    });
  }

  callBuiltin(holder: string, name: string, firstIndex: number, secondIndex: number) {
    const [receiver, parameters] = [createReceiver(holder), [INPUTS[firstIndex](), INPUTS[secondIndex]()]];
    const builtin = findFunction(receiver, name);
    try { name.startsWith("new ") ? new builtin(...parameters) : builtin.apply(receiver, parameters); } catch {}
  }
}
