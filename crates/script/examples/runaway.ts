// Each method other than `ping` exceeds a limit. The `measure_engine` example and the limit tests run all of them.

import { Persistent, getRef } from "vatline";

const HUGE = 2 ** 32 - 1;

function recurse(depth: number): number {
  return recurse(depth + 1) + 1;
}

/** Returns a string of length 1000 * 2 ** depth that takes almost no memory. */
function createRope(depth: number): string {
  let text = "a".repeat(1000);
  for (let level = 0; level < depth; level++) text += text;
  return text;
}

export default class Runaway extends Persistent {
  ping() { return 1; }

  loop() { for (;;); }
  loopAndCatch() { for (;;) try { for (;;); } catch {} }
  loopInPromiseExecutor() { for (;;) new Promise(() => { for (;;); }); }
  async loopOverJobs() { for (;;) await null; }
  async loopOverCalls() { for (;;) await getRef(this).ping(); }
  loopOverSlowBuiltin() { const text = "a".repeat(400_000); for (;;) text.indexOf("b"); }
  loopOverComparison() { const list = Array(30_000).fill("a".repeat(400_000)); for (;;) list.includes("a".repeat(399_999) + "b"); }
  loopInErrorMessage() { throw Object.defineProperty(new Error(), "message", { get() { for (;;); } }); }
  recurseAndCatch() { try { recurse(0); } catch {} }
  recurseOverCalls(): Promise<void> { return getRef(this).recurseOverCalls(); }
  allocateObjects() { const list = []; for (;;) list.push({ list: [1, 2, 3] }); }
  allocateAndCatch() { try { new Uint8Array(2 ** 30); } catch {} }
  doubleString() { let text = "ab"; for (;;) text = (text + text).toUpperCase(); }
  repeatString() { "a".repeat(2 ** 29).toUpperCase(); }
  joinSparse() { new Array(HUGE).join(""); }
  reverseSparse() { new Array(HUGE).reverse(); }
  sortSparse() { new Array(HUGE).sort(); }
  concatSparse() { [].concat(new Array(HUGE) as any); }
  flattenSparse() { [new Array(HUGE)].flat(); }
  searchSparse() { for (;;) new Array(HUGE).indexOf(1); }
  mapSparse() { for (;;) new Array(HUGE).map(String); }
  shiftArrayLike() { Array.prototype.shift.call({ length: 2 ** 50 }); }
  joinChangingLength() { let length = 0; Array.prototype.join.call({ get length() { return ++length * HUGE; } }, ""); }
  copySparse() { Array.from({ length: HUGE }); }
  spreadSparse() { return [...new Array(HUGE)]; }
  stringifySparse() { JSON.stringify(new Array(HUGE)); }
  returnSparse() { return new Array(HUGE); }
  returnExponential() { let list: unknown[] = []; for (let depth = 0; depth < 60; depth++) list = [list, list]; return list; }
  sortLongStrings() { const text = "a".repeat(200_000); for (;;) Array.from({ length: 20_000 }, (_, index) => (index % 2 ? text : text.slice(1))).sort(); }
  sortTypedArray() { for (;;) new Uint8Array(400_000).map((_, index) => index * 7).sort(); }
  searchQuadratically() { for (;;) "a".repeat(400_000).indexOf("a".repeat(200_000) + "b"); }
  normalizeMarks() { for (;;) ("\u0301".repeat(60_000) + "\u0323".repeat(60_000)).normalize(); }
  backtrack() { /^(a+)+$/.test("a".repeat(60) + "b"); }
  compareBackreferences() { for (;;) /^(a{50000})(?:\1b|a)*c/.test("a".repeat(200_000)); }
  compileAlternatives() { for (;;) new RegExp("a|".repeat(200_000)); }
  dropFromSparse() { new Array(HUGE).values().drop(HUGE).next(); }
  sumSparse() { for (;;) (Math as any).sumPrecise(new Array(HUGE).keys()); }
  searchIterator() { for (;;) (new Array(HUGE).values() as any).includes(1); }
  joinIterator() { for (;;) (new Array(HUGE).values() as any).join(""); }
  uniteWithSparse() { for (;;) (new Set() as any).union({ size: 1, has() {}, keys: () => new Array(HUGE).values() }); }
  chainIterators() { let iterator = [1].values() as any; for (let index = 0; index < 200_000; index++) iterator = iterator.take(1); iterator.next(); }
  collectSparse() { for (;;) new Set(new Array(HUGE)); }
  parseNumber() { const text = "1".repeat(400_000); for (;;) Number(text); }
  compareStrings() { const [first, second] = ["é", "😀"].map((last) => "a".repeat(200_000).concat(last).trim()); for (;;) first < second; }
  searchManyStrings() { const text = "a".repeat(200_000); const list = Array(30_000).fill(text + "b"); for (;;) list.indexOf(text + "c"); }
  hashLongKeys() { const text = "a".repeat(400_000); const set = new Set([text]); for (;;) set.has(text); }
  replaceEmptyString() { "a".repeat(200_000).replaceAll("", "$&".repeat(200_000)); }
  substituteEmptyCapture() { "a".repeat(200_000).replace(/(b?)a/g, "$1".repeat(200_000)); }
  substituteUnclosedName() { for (;;) "a".repeat(100).replace(/(?<name>a)/g, "€$<".repeat(80_000)); }
  stringifyExponential() { let tree = {}; for (let depth = 0; depth < 40; depth++) tree = { left: tree, right: tree }; JSON.stringify(tree); }
  searchLongRopes() { Array(20_000).fill(createRope(19) + "x").includes(createRope(19) + "y"); }
  searchManyRopes() { for (;;) Array(30_000).fill(createRope(16) + "x").lastIndexOf(createRope(16) + "y"); }
  hashLongRope() { const [text, set] = [createRope(20), new Set([""])]; for (;;) set.has(text); }
  convertManyStrings() { for (;;) new Float64Array(Array(30_000).fill("1".repeat(4_000_000))); }
  assignOverLongChain() { let target = {}; for (let depth = 0; depth < 10_000; depth++) target = Object.create(target); for (;;) Object.assign(target, new Uint8Array(4_000_000)); }
  deleteEmptyMatches() { "a".repeat(10_000_000).replace(/(?=a{3000})/g, ""); }
  matchLongLiteral() { new RegExp("a".repeat(500_000) + "b").test("a".repeat(10_000_000)); }
  compileForwardReferences() { for (;;) new RegExp("\\k<a>".repeat(900_000) + "(?<a>)"); }
}
