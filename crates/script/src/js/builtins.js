// Caps the built-in functions whose work the heap limit does not bound and which never poll for an interrupt: loops
// over the length of a sparse array, sorting, and quadratic string algorithms.

import { host } from "vatline:host";

const { chargeSteps } = host;
const { isArray } = Array;
const { apply } = Reflect;
/** Calls with fewer steps are not announced to the host. */
const FREE_STEP_COUNT = 256;
/** The number of character comparisons that take as long as one visit of an array element. */
const COMPARISONS_PER_STEP = 256;

/** Replaces each method with `wrap(original)`. */
function wrapMethods(prototype, names, wrap) {
  for (const name of names) {
    const original = prototype[name];
    prototype[name] = Object.defineProperties(wrap(original), {
      name: { value: name },
      length: { value: original.length },
    });
  }
}

/** Returns the length that a built-in function will read. A getter could report another one the second time. */
function getLength(value) {
  if (isArray(value) || typeof value === "string" || ArrayBuffer.isView(value)) return value.length;
  for (let object = Object(value); object !== null; object = Object.getPrototypeOf(object)) {
    const descriptor = Object.getOwnPropertyDescriptor(object, "length");
    if (descriptor === undefined) continue;
    return descriptor.get !== undefined || typeof descriptor.value === "object" ? Infinity : Number(descriptor.value) || 0;
  }
  return 0;
}

function chargeLength(value) {
  if (!isArray(value) || value.length > FREE_STEP_COUNT) chargeSteps(getLength(value));
}

const TypedArray = Object.getPrototypeOf(Uint8Array);
const LINEAR_METHODS = ["copyWithin", "fill", "join", "reverse", "shift", "slice", "splice", "toLocaleString"];
const COPYING_METHODS = ["toReversed", "toSpliced", "unshift", "with"];
const chargeReceiver = (original) =>
  function (...parameters) {
    chargeLength(this);
    return apply(original, this, parameters);
  };
wrapMethods(Array.prototype, [...LINEAR_METHODS, ...COPYING_METHODS], chargeReceiver);
wrapMethods(TypedArray.prototype, ["join", "sort", "toLocaleString", "toSorted"], chargeReceiver);

wrapMethods(Array.prototype, ["concat"], (original) =>
  function (...parts) {
    let stepCount = getLength(this);
    for (const part of parts) if (isArray(part) || part?.[Symbol.isConcatSpreadable]) stepCount += getLength(part);
    if (stepCount > FREE_STEP_COUNT) chargeSteps(stepCount);
    return apply(original, this, parts);
  });

// The default order compares strings natively. This comparator is equivalent, and QuickJS polls when it calls it.
function compareAsStrings(first, second) {
  const firstText = `${first}`;
  const secondText = `${second}`;
  return firstText < secondText ? -1 : firstText > secondText ? 1 : 0;
}

wrapMethods(Array.prototype, ["sort", "toSorted"], (original) =>
  function (compare = compareAsStrings) {
    chargeLength(this);
    return original.call(this, compare);
  });

// `forEach` polls, also at holes.
const { forEach, map } = Array.prototype;

function flatten(output, array, depth) {
  forEach.call(array, (element) => {
    if (depth >= 1 && isArray(element)) flatten(output, element, depth - 1);
    else output.push(element);
  });
  return output;
}

wrapMethods(Array.prototype, ["flat"], () =>
  function (depth = 1) {
    return flatten([], this, Number(depth));
  });
wrapMethods(Array.prototype, ["flatMap"], () =>
  function (transform, receiver) {
    return flatten([], map.call(this, transform, receiver), 1);
  });

wrapMethods(String.prototype, ["includes", "indexOf", "lastIndexOf", "replace", "replaceAll", "split"], (original) =>
  function (pattern, option) {
    // The regular expression engine polls for interrupts.
    if (pattern instanceof RegExp || pattern === undefined || this == null) return original.call(this, pattern, option);
    const text = `${this}`;
    const search = `${pattern}`;
    const stepCount = ((text.length - search.length + 1) * search.length) / COMPARISONS_PER_STEP;
    if (stepCount > FREE_STEP_COUNT) chargeSteps(stepCount);
    return original.call(text, search, option);
  });

// The regular expression engine polls every 10,000 steps, and a backreference compares a whole capture in one step.
const BACKREFERENCE = /\\[1-9k]/;
const REGEXP_POLL_INTERVAL = 10_000;

wrapMethods(RegExp.prototype, ["exec"], (original) =>
  function (input) {
    const text = `${input}`;
    if (text.length > FREE_STEP_COUNT && original.call(BACKREFERENCE, this.source) !== null) {
      chargeSteps((text.length * REGEXP_POLL_INTERVAL) / COMPARISONS_PER_STEP);
    }
    return original.call(this, text);
  });

wrapMethods(Iterator.prototype, ["drop"], (original) =>
  function (count) {
    const stepCount = Number(count);
    chargeSteps(stepCount);
    return original.call(this, stepCount);
  });

// QuickJS calls the `next` of a built-in iterator directly, without a poll or a check of the stack. So a chain of
// helpers would overflow the stack, and a native loop over the holes of an array would not end.
for (const iterator of [[].values().take(0), Iterator.from({ next() {} })]) {
  wrapMethods(Object.getPrototypeOf(iterator), ["next"], (original) =>
    function () {
      return original.call(this);
    });
}

function* iterateWithPolls(iterable) {
  for (const value of iterable) yield value;
}

const continueWithPolls = (iterator) => iterateWithPolls({ [Symbol.iterator]: () => iterator });

wrapMethods(Math, ["sumPrecise"], (original) => (numbers) => original(iterateWithPolls(numbers)));

wrapMethods(Iterator.prototype, ["includes", "join"], (original) =>
  function (...parameters) {
    return apply(original, continueWithPolls(this), parameters);
  });

const SET_METHODS = ["difference", "intersection", "isDisjointFrom", "isSupersetOf", "symmetricDifference", "union"];
wrapMethods(Set.prototype, SET_METHODS, (original) =>
  function (other) {
    const { size, has, keys } = other;
    return original.call(this, { size, has: has.bind(other), keys: () => continueWithPolls(keys.call(other)) });
  });

// Normalization sorts each run of combining marks by insertion.
const LONG_MARK_RUN = /\p{M}{32}/u;

function chargeNormalization(text) {
  if (text.length > FREE_STEP_COUNT && LONG_MARK_RUN.test(text)) chargeSteps(text.length ** 2 / 16);
  return text;
}

wrapMethods(String.prototype, ["normalize"], (original) =>
  function (form) {
    return original.call(chargeNormalization(`${this}`), form);
  });
wrapMethods(String.prototype, ["localeCompare"], (original) =>
  function (other) {
    return original.call(chargeNormalization(`${this}`), chargeNormalization(`${other}`));
  });

wrapMethods(String, ["raw"], (original) => (template, ...substitutions) => {
  const { raw } = template;
  chargeLength(raw);
  return original({ raw }, ...substitutions);
});
wrapMethods(JSON, ["stringify"], (original) => (value, replacer, indentation) => {
  if (isArray(replacer)) chargeSteps(replacer.length ** 2 / 16);
  return original(value, replacer, indentation);
});
