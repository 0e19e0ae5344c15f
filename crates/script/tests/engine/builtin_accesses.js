// The application of `every_builtin_function_reports_what_it_reads_and_writes`.

const BYTES = { create: () => new Uint8Array([2, 1, 3, 0, 0, 0, 0, 0]), change: (bytes) => (bytes[0] = 7), read: (bytes) => bytes[0] };
const ARRAY = { create: () => [2, 1, 3], change: (array) => (array[0] = 7), read: (array) => [array[0], array[2], array[3]] };
/** `read` and `change` use single members, and `view` returns the operand of the built-in function. */
const KINDS = {
  array: ARRAY,
  object: { ...ARRAY, create: () => ({ 0: 2, 1: 1, 2: 3, length: 3 }) },
  map: { create: () => new Map([[2, 1]]), change: (map) => map.set(0, 7), read: (map) => [map.get(0), map.get(2)] },
  set: { create: () => new Set([2]), change: (set) => set.add(0), read: (set) => [set.has(0), set.has(2)] },
  date: { create: () => new Date(4e10 + 1234), change: (date) => date.setTime(7), read: (date) => date.getTime() },
  bytes: BYTES,
  words: { ...BYTES, view: (bytes) => new Uint16Array(bytes.buffer) },
  dataView: { ...BYTES, view: (bytes) => new DataView(bytes.buffer) },
  buffer: { ...BYTES, view: (bytes) => bytes.buffer },
};
/** Each returns a receiver and arguments. */
const OPERANDS = [
  (operand) => [operand],
  (operand) => [operand, 0],
  (operand) => [operand, 2],
  (operand) => [operand, 0, 2],
  (operand) => [operand, 1, 1n],
  (operand) => [operand, "abcd"],
  (operand) => [operand, [9]],
  (operand) => [operand, new Set([0])],
  (operand) => [operand, new Set([2])],
  (operand, holder, log) => [operand, (value) => void log.push(value)],
  (operand, holder) => [holder, operand],
  (operand, holder) => [holder, operand, 0],
  (operand, holder) => [holder, operand, [9]],
  (operand, holder) => [holder, operand, "length", 0],
  (operand, holder) => [holder, operand, 0, { value: 9 }],
  (operand, holder) => [holder, {}, operand],
  (operand) => [Math.max, null, operand],
];
const GLOBALS = ["Array", "Date", "JSON", "Map", "Math", "Object", "Reflect", "String", "Uint8Array"];

function createOperand(kind, value = KINDS[kind].create()) {
  return KINDS[kind].view?.(value) ?? value;
}

function getHolder(name) {
  return name in KINDS ? createOperand(name) : globalThis[name];
}

function findFunction(holder, key) {
  const descriptor = holder && Object.getOwnPropertyDescriptor(holder, key);
  return holder && (descriptor ? (descriptor.get ?? descriptor.value) : findFunction(Object.getPrototypeOf(holder), key));
}

function listKeys(holder) {
  return holder ? [...Object.getOwnPropertyNames(holder), ...listKeys(Object.getPrototypeOf(holder))] : [];
}

function invoke({ holderName, key, operandIndex, isConstructor }, operand) {
  const holder = getHolder(holderName), log = [];
  const [receiver, ...parameters] = OPERANDS[operandIndex](operand, holder, log);
  const target = findFunction(holder, key);
  try {
    return [isConstructor ? new target(...parameters) : target.apply(receiver, parameters), log];
  } catch {
    return "thrown";
  }
}

function serialize(result) {
  const replace = (_key, value) => {
    if (value instanceof ArrayBuffer) return value.detached || [...new Uint8Array(value)];
    return value instanceof Map || value instanceof Set ? [...value] : typeof value === "bigint" ? `${value}` : value;
  };
  try {
    return JSON.stringify(result, replace);
  } catch {
    return "a built-in prototype";
  }
}

/** Returns "write", "read" or `undefined`. */
function classifyAccess(testCase) {
  const { create, change, read } = KINDS[testCase.kind];
  const [first, second] = [create(), create()];
  const result = invoke(testCase, createOperand(testCase.kind, first));
  if (result === "thrown" || !Object.isExtensible(first) || Object.getPrototypeOf(first) !== Object.getPrototypeOf(second)) return undefined;
  if (serialize(read(first)) !== serialize(read(second))) return "write";
  if (serialize(first) !== serialize(second)) return undefined;
  // A result that only refers to its operand is equal after this.
  [first, second].forEach(change);
  return serialize(result) === serialize(invoke(testCase, createOperand(testCase.kind, second))) ? undefined : "read";
}

export default class Root extends Persistent {
  value;

  listCases() {
    const cases = [];
    for (const holderName of ["globalThis", ...GLOBALS, ...Object.keys(KINDS)]) {
      const holder = getHolder(holderName);
      for (const key of new Set(listKeys(holder))) {
        // The failure of `structuredClone` cannot be caught, and the last two defer their work.
        if (typeof findFunction(holder, key) !== "function" || /^(__|random|structuredClone|queueMicrotask|fromAsync)/.test(key)) continue;
        for (const kind of Object.keys(KINDS)) {
          const variants = OPERANDS.map((_, operandIndex) => ({ holderName, key, kind, operandIndex, isConstructor: holder === globalThis }));
          const groups = kind === holderName || (kind === "object" && holderName === "array") ? [variants.slice(0, 10)] : [];
          for (const group of [...groups, variants.slice(10)]) {
            const testCase = group.find(classifyAccess);
            if (testCase) cases.push({ ...testCase, access: classifyAccess(testCase) });
          }
        }
      }
    }
    return cases;
  }

  async race(testCase) {
    const { create, change, read } = KINDS[testCase.kind];
    const value = (this.value = create()), operand = createOperand(testCase.kind, value);
    const runBuiltin = () => invoke(testCase, operand);
    const [write, observe] = testCase.access === "write" ? [runBuiltin, read] : [change, runBuiltin];
    const writeLater = async () => void (await null, write(value));
    await Promise.all([writeLater(), void observe(value)]);
  }
}
