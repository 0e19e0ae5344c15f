// The grammar of the generated cases. `<name>` expands to a random alternative of that rule, and `<name*>` to up to
// three, separated by commas. Beyond a certain depth, a rule yields its first alternative, which must terminate.

const splitWords = (text) => text.trim().split(/\s+/);
const splitLines = ({ raw }) => raw[0].trim().split(/\s*\n\s*/);
/** Omits what this version of Node.js lacks. */
const listMethods = (holder, names) => splitWords(names).filter((name) => name in holder);

const values = {
  digit: splitWords("1 0 2 3 4 5 6 7 8 9"),
  digits: ["<digit>", "<digit><digits>", "<digit><digit><digit><digit><digits>"],
  sign: ["", "-"],
  power: splitWords("7 8 15 16 30 31 32 33 52 53 54 62 63 64 65 96 127 128"),
  small: splitWords("1 0 2 3 4 5 7 10 16 31 32 33 64 (-1) (-2) (-5) (-0) 0.5 1.5 (-1.5)"),
  number: [
    "<small>",
    "(<sign>1<digits>)",
    "(<sign><digit>.<digits>)",
    "(<sign><digit>.<digit>5)",
    "(<sign><digit>.<digits>e<sign><digit><digit>)",
    "(<sign>Number(1n << <power>n) + <small>)",
    "(<sign><extreme>)",
  ],
  extreme: splitWords("NaN Infinity 0 5e-324 1.7976931348623157e308 1e21 1e-7 2147483647 2147483648 0.49999999999999994"),
  bigint: ["(<sign><digit>n)", "(<sign>1<digits>n)", "(<sign>9<digits><digits><digits>n)", "(<sign>(1n << <power>n) + <sign><digit>n)", "(<sign>(1n << <power>n))"],
  character: [..."aabbcAB01 ,-._$ßéİΣ😀", "\\n", "\\ud83d", "\\u0301", "\\u00a0", "$&", "$1", "%41"],
  characters: ["<character>", "", "<character><characters>", "<character><character><characters>"],
  numeral: [...splitWords("<digits> -<digits> +<digit>.<digits> .<digit> <digit>. <digit>e<digit> 0x<digits> -0x1 0b1 0o7 1_0 1n -"), " <digit> ", ""],
  // A long concatenation is a rope in QuickJS, and a long substring is a slice.
  string: ['"<characters>"', '"<characters><characters>"', '"<numeral>"', "(<string> + <string>)", "`${<primitive>}<characters>`", "<longString>"],
  longString: ['("1".padStart(600) + "<digit>".padEnd(600))', '["1".padStart(600), "<digit>".padEnd(600)].join("")', '"<character>b".repeat(700).slice(<digit>)'],
  primitive: ["<number>", "<number>", "<bigint>", "<string>", "<keyword>"],
  keyword: splitWords("undefined null true false"),
  array: ["[<small*>]", "[<primitive*>]", "[<small>, , <primitive>, <small>, <value>]", "[3, 1, 2, 10, <small>]"],
  key: ["a", "b", "1", "0", "length", '"-0"', "4294967295", "[<primitive>]", "[observeConversion(<small>)]"],
  property: ["a: <small>", "<key>: log(<small>)", "b: <value>", "...<array>"],
  object: ["({ <property*> })"],
  value: ["<primitive>", "<primitive>", "<primitive>", "<array>", "<object>", "observeConversion(<primitive>)", "Object(<primitive>)"],
  index: ["<small>", "<small>", "<small>", "<keyword>", "NaN", "(<sign>Infinity)", '"<digit>"', "observeConversion(<small>)"],
};

const operators = {
  numeric: ["<number>", "<bigint>"],
  arithmetic: splitWords("+ - * / % & | ^"),
  comparison: splitWords("< <= > >= == != === !=="),
  logical: splitWords("&& || ??"),
  shift: splitWords("<< >> >>>"),
  unary: splitWords("- + ~ ! typeof void"),
  numberExpression: ["<number>", "(<numberExpression> <arithmetic> <numberExpression>)", "(<number> <shift> <number>)"],
  bigintExpression: ["<bigint>", "(<bigintExpression> <arithmetic> <bigintExpression>)", "(<bigint> <shift> <sign><power>n)", "(<bigint> ** <digit>n)"],
  // No case orders a bigint and an object: V8 then converts a string to a number, against the specification.
  expression: splitLines`
    <value>
    <numberExpression>
    <bigintExpression>
    (<numeric> <comparison> <numeric>)
    (<bigintExpression> <comparison> <numberExpression>)
    (<longString> <comparison> <longString>)
    (<primitive> <comparison> <primitive>)
    [<value> == <value>, (<value> <comparison> <number>), <string> <comparison> <value>]
    (<expression> <arithmetic> <expression>)
    (<expression> <logical> <expression>)
    (<expression> ? <expression> : <expression>)
    (<unary> <expression>)
    ((x) => [x++, ++x, x--, x <arithmetic>= <value>, x <logical>= <value>])(<value>)
    ((x) => [x == Number(x), x <comparison> Number(x), x <comparison> String(x), new Set([x, -(-x), x * 2n / 2n])])(<bigintExpression>)
    ((x) => [x[<index>] = log(<small>), delete x[<index>], <index> in x, x?.[<index>]?.a, x])(<array>)
    (({ a = log(<small>), [<index>]: b, ...rest }, [c = a, , ...others]) => [a, b, c, rest, others])(<object>, observeIteration(<array>))`,
};

const builtIns = {
  regexCharacter: splitWords(String.raw`a b . \d \w \s \W [a-c] [^a] [\d-] é 😀 \p{L}`),
  regexAtom: splitWords(String.raw`<regexCharacter> <regexCharacter> <regexCharacter> <regexCharacter> (<regexTerms>) (?:<regexTerms>) (<regexTerms>|<regexTerms>) (a|b)\1`),
  regexTerm: splitWords(String.raw`<regexAtom> <regexAtom> <regexAtom><quantifier> <regexAtom><quantifier> ^ $ \b (?=<regexTerms>) (?!<regexTerms>) (?<=<regexAtom>)`),
  quantifier: splitWords("* + ? *? +? {2} {0,2} {1,}?"),
  regexTerms: ["<regexTerm>", "<regexTerm><regexTerms>"],
  regexFlags: ["", "g", "gi", "y", "ms", "d"],
  // With the flag u, V8 tests an assertion inside a surrogate pair, against the specification.
  regex: ['new RegExp(String.raw`<regexTerms>`, "<regexFlags>")', "/<regexCharacter><quantifier><regexCharacter>/u<regexFlags>"],
  pattern: ['"<character>"', "<regex>", "<regex>", "<value>"],
  callback: ["(x, y) => log([x, y])", "(x) => x <comparison> <small>", "(x) => log(x)"],
  searchMethod: splitWords("indexOf lastIndexOf includes startsWith endsWith split"),
  stringMethod: listMethods(String.prototype, "at charAt charCodeAt codePointAt slice substring substr padStart padEnd concat repeat trim trimStart trimEnd toLowerCase toUpperCase toWellFormed"),
  arrayMethod: splitWords("at concat copyWithin fill flat includes indexOf join lastIndexOf pop push reverse shift slice splice toReversed toSpliced unshift with entries"),
  iterationMethod: splitWords("every filter find findIndex findLast findLastIndex flatMap forEach map reduce reduceRight some"),
  typedArray: splitWords("Uint8Array Uint8ClampedArray Int16Array Uint32Array Float32Array Float64Array"),
  exactFunction: splitWords("abs ceil clz32 floor fround imul max min round sign sqrt trunc"),
  conversion: splitWords("Number BigInt String Boolean parseInt parseFloat isNaN Number.isSafeInteger JSON.stringify JSON.parse encodeURIComponent decodeURIComponent Object.entries"),
  builtIn: splitLines`
    <string>.<stringMethod>(<index*>)
    <string>.<searchMethod>(<pattern>, <index*>)
    "<characters><characters>".replace(<pattern>, "<characters>")
    "<characters><characters>".replaceAll(<pattern>, <callback>)
    ((x, y) => [x.exec(y), x.test(y), x, y.match(x), y.search(x)])(<regex>, "ab<characters><characters>")
    ["NFC", "NFD", "NFKC"].map((form) => ("<characters>" + "\u0301\u0323".repeat(<digit> * 4)).normalize(form))
    ((x) => [x.<arrayMethod>(<index*>), x])(<array>)
    ((x) => [Array.prototype.<arrayMethod>.call(x, <index*>), x])({ 0: 1, 2: <primitive>, length: <digit> })
    ((x) => [x.<arrayMethod>(<small>, <small*>), x])(<typedArray>.of(<number>, <number>, <number*>))
    <array>.<iterationMethod>(<callback>, <value*>)
    [[<primitive>, <primitive>, <primitive*>].sort(), [<bigint>, <small>, <bigint>, <small*>].sort((x, y) => (x > y) - (x < y))]
    ((x) => [x.has(<primitive>), x.delete(<small>), x])(new Set([<primitive>, <longString>, <longString>, <small*>]))
    Math.<exactFunction>(<number>, <value*>)
    <conversion>(<value>)
    parseInt("<digit><character><digit>", <index>)
    (<number>).toFixed(<index>)
    (<number>).toPrecision(<index>)
    (<number>).toExponential(<index>)
    [<bigint>.toString(<index>), (<number> | 0).toString(<index>)]
    [BigInt.asIntN(<power>, <bigintExpression>), BigInt.asUintN(<power>, <bigintExpression>), Number(<bigintExpression>)]
    JSON.stringify(<value>, <array>, <digit>)
    JSON.parse(JSON.stringify([<value*>]), (key, value) => (log(key), value))`.concat(
    "groupBy" in Map && "union" in Set.prototype
      ? splitLines`
        [Object.groupBy(observeIteration(<array>), <callback>), Map.groupBy(<array>, <callback>)]
        Iterator.from(observeIteration(<array>)).<iteratorStep>.<iteratorStep>.toArray()
        new Set(<array>).<setMethod>(new Set(<array>))`
      : [],
  ),
  iteratorStep: ["take(<digit>)", "drop(<digit>)", "map(<callback>)", "filter(<callback>)", "flatMap(() => observeIteration(<array>))"],
  setMethod: splitWords("union intersection difference symmetricDifference isSubsetOf isSupersetOf isDisjointFrom"),
};

const dates = {
  year: splitWords("2024 1970 1969 2000 1900 2038 9999"),
  month: splitWords("01 02 06 11 12 13"),
  monthName: splitWords("Jan February mar Sept Dec"),
  day: splitWords("01 02 12 28 29 30 31 32"),
  time: splitWords("10:00 00:00:00 12:30:59 23:59:59.999 24:00:00 01:02:03.4 01:02:03.456789"),
  offset: ["", "Z", "+01:00", "-05:00", "+0530", "-00:30"],
  zone: [" <offset>", " GMT", " UTC", " GMT+0200", " GMT-5", " EST", " PDT", " GMT+0100 (CET)"],
  meridiem: ["", "", " AM", " PM", " pm"],
  calendarDate: ["<year>-<month>-<day>", "<month>/<day>/<year>", "<year>/<month>/<day>", "<year>-2-3", "1/2/<digit><digit>", "<monthName> <day>, <year>", "Tue, <day> <monthName> <year>", "<day>-<monthName>-<year>"],
  dateText: ["<calendarDate>", "<year>-<month>", "<year>-<month>-<day>T10:60", "<year>-<month>-<day>T<time><offset>", "-00<year>-<month>-<day>T<time>Z", "<calendarDate> <time><offset>", "<calendarDate> <time><meridiem><zone>"],
  date: ['new Date("<dateText>")', 'new Date(observeConversion("<dateText>"))', "new Date(<number>)", "new Date(<sign>1<digits>e5)", "new Date(<year>, <index>, <index*>)", "new Date(Date.UTC(<index*>))"],
  dateUnit: splitWords("FullYear Month Date Hours Minutes Seconds Milliseconds UTCMonth UTCHours Time"),
  dateMethod: splitWords("get<dateUnit> getDay getTimezoneOffset toISOString toJSON toUTCString toDateString"),
  // Node.js 20 converts only the first argument of a setter if the date is invalid.
  dateExpression: ["<date>", "<date>.<dateMethod>()", "((x) => [x.set<dateUnit>(<index>, <number*>), x])(<date>)", "(<date> - <date>)"],
};

// The generator supplies `<jump>` and `LABEL`, which depend on the enclosing loops.
const statements = {
  variable: ["a", "b", "i"],
  operand: ["<variable>", "<digit>", "<variable>++", "(<variable> += <operand>)", "(<operand> + <operand>)", "log(<operand>)", "(() => <variable>++)()", "<suspension>", "<suspension>"],
  condition: ["(a++ % 2)", "(<operand> % 3 === 0)", "(<operand> > <operand>)"],
  block: ["<statement>", "<statement> <statement>", "<statement> <statement> <block>"],
  statement: splitLines`
    log(<operand>);
    closures.push(() => [a, b, i]);
    closures.push(() => <variable>++);
    <variable> = <operand>;
    [a, b = <operand>] = [b, <operand>];
    if (<condition>) { <block> } else { <block> }
    if (<condition>) <jump>
    if (<condition>) <jump>
    { let b = <digit>; <block> }
    { attempt(() => b); closures.push(get); let b = a; function get() { return b; } <block> }
    try { <block> } catch (error) { log(error); closures.push(() => error); <block> }
    try { <block> } finally { <block> }
    switch (<operand> % 3) { case 0: <block> case 1: { let b = 1; <block> break; } default: <block> }
    <loop>
    <loop>
    <loop>
    attempt(() => { <plainBody> });
    { const iterator = (function* () { <generatorBody> })(); attempt(() => [iterator.next(), iterator.<resumption>(1), iterator.<resumption>(2), iterator.next()]); }
    (async () => { <asyncBody> })().then(log, log);
    { const iterator = (async function* () { <asyncGeneratorBody> })(); for (const name of ["next", "<resumption>", "<resumption>", "next"]) iterator[name](1).then(log, log); }
    Promise.<combinator>([tasks.<task>(1), tasks.<task>(2)]).finally(() => log(a)).then(log, log);
    attempt(() => { <classes> });`,
  loop: splitLines`
    LABEL: for (let i = 0, count = 0; count++ < 3; i++) { <block> }
    LABEL: for (let i = 0, count = closures.push(() => i) * 0; count++ < 2; ) { i++; <block> }
    LABEL: for (let i = 0, count = 0; count++ < 2; closures.push(() => i++)) { <block> }
    LABEL: <iteration> { <block> }
    LABEL: <iteration> { <block> }
    LABEL: for (let i in [1, 2]) { <block> }
    { let count = 0; LABEL: while (count++ < 2) { let i = count; <block> } }
    { let count = 0; LABEL: do { let i = count; <block> } while (count++ < 1); }`,
  resumption: ["next", "next", "return", "throw"],
  combinator: splitWords("all allSettled any race"),
  task: splitWords("pass pass countTicks countTicks createThenable reject"),
};

const classes = {
  static: ["", "static "],
  // The keys are computed, because TypeScript refuses a repeated name.
  member: splitLines`
    <static>[String("x")] = log(<variable>++);
    <static>[log("y")] = log(this.x);
    <static>[String("x")];
    <static>get [String("x")]() { return log(super.x); }
    <static>set [String("x")](value) { log(value); }
    <static>[String("run")]() { return [super.run?.(), <access>]; }
    <static>[String("arrow")] = () => <access>;
    static { attempt(() => <access>); }`,
  privateMember: ["<static>#p = <variable>++;", "<static>#p() { return 1; }", "<static>get #p() { return a; }", "get #p() { return a; } set #p(value) { a = value; }"],
  access: ["this.x", "this.#p", "this?.#p", "this.#p++", "(this.#p <logical>= 5)", "this.#p?.()", "#p in this", "([this.#p] = [7])", "(super.x = 3)", "this.x++", "Object.keys(this)"],
  members: ["<privateMember> <member> <member> <member>", "<member> <privateMember> constructor() { super(); attempt(() => <access>); log(new.target.name); }"],
  classes: [
    `const extend = (Base) => class extends Base { <members> };
     class Derived extends extend(extend(Object)) { <members> }
     for (const x of [Derived, new Derived()]) { attempt(() => x.run()); attempt(() => x.arrow()); attempt(() => x.run.call({})); log({ ...x }); }`,
  ],
};

const iteration = ["for (let i of observeIteration([1, 2]))"];
const asyncIteration = [
  ...iteration,
  "for await (let i of observeIteration([1, 2]))",
  "for await (let i of observeIteration([1, 2], Symbol.asyncIterator))",
  "for await (const x of (async function* () { try { yield 1; <asyncGeneratorBody> } finally { await tasks.<task>(0); } })())",
];

/** The rules that depend on the kind of the enclosing function. */
export const FUNCTION_RULES = {
  plainBody: { iteration, suspension: ["<variable>"] },
  generatorBody: { iteration, suspension: ["(yield <variable>)", "(yield* observeIteration([1, 2]))"] },
  asyncBody: {
    iteration: asyncIteration,
    // These forms give a method a blocking variant.
    suspension: splitLines`
      (await tasks.<task>(<operand>))
      (await tasks?.<task>(<variable>))
      (await Promise.all([tasks.<task>(<variable>), tasks.<task>(a++)]))[1]
      (await Promise.all([a, b].map((x) => tasks.<task>(x))))[0]`,
  },
  asyncGeneratorBody: {
    iteration: asyncIteration,
    suspension: ["(yield tasks.<task>(<variable>))", "(await tasks.<task>(<operand>))", "(yield* observeIteration([1], Symbol.asyncIterator))"],
  },
};

export const RULES = {
  ...values,
  ...operators,
  ...builtIns,
  ...dates,
  ...statements,
  ...classes,
  case: ["log(<expression>);", "log(<expression>);", "log(<builtIn>);", "log(<builtIn>);", "log(<dateExpression>);", "<asyncBody>", "<classes>"],
};
