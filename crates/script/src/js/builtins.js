// Corrects built-in functions that a patch to the C sources of QuickJS cannot.

import { host } from "vatline:host";

/** A comparison cannot be interrupted. */
const MAX_COLLATED_LENGTH = 16_384;
/** The collator's time is superlinear in such a run. Unicode's stream-safe format also allows 30. */
const hasLongMarkRun = (text) => text.length > 30 && /[\p{Mark}\p{Grapheme_Extend}]{31}/u.test(text);

// QuickJS compares code points.
Object.assign(String.prototype, {
  localeCompare(other) {
    const [first, second] = ["".toWellFormed.call(this), `${other}`.toWellFormed()];
    const length = Math.max(first.length, second.length);
    if (length > MAX_COLLATED_LENGTH) {
      throw new RangeError(`localeCompare: length=${length} exceeds max_length=${MAX_COLLATED_LENGTH}: compare a prefix`);
    }
    if (hasLongMarkRun(first) || hasLongMarkRun(second)) {
      throw new RangeError("localeCompare: a run of combining marks exceeds max_mark_count=30");
    }
    return host.collateText(first, second);
  },
});

/** QuickJS has no locale data, and would ignore a locale and options. They start at the argument `localeIndex`. */
function refuseLocales(prototype, names, localeIndex = 0) {
  for (const name of names) {
    const original = prototype[name];
    const methods = {
      [name](...parameters) {
        if (parameters[localeIndex] !== undefined || parameters[localeIndex + 1] !== undefined) {
          throw new RangeError(`${name} supports no locale and no options: format and collate text in the client`);
        }
        return Reflect.apply(original, this, parameters);
      },
    };
    Object.defineProperty(prototype, name, { value: methods[name], writable: true, configurable: true });
  }
}

for (const { prototype } of [Array, BigInt, Number, Object.getPrototypeOf(Uint8Array)]) {
  refuseLocales(prototype, ["toLocaleString"]);
}
refuseLocales(Date.prototype, ["toLocaleString", "toLocaleDateString", "toLocaleTimeString"]);
refuseLocales(String.prototype, ["toLocaleLowerCase", "toLocaleUpperCase"]);
refuseLocales(String.prototype, ["localeCompare"], 1);

// QuickJS ships this function as bytecode, which closes an iterator that has ended and does not await the closing.
Object.assign(Array, {
  async fromAsync(items, transform = undefined, receiver = undefined) {
    if (transform !== undefined && typeof transform !== "function") throw new TypeError("not a function");
    const [getAsyncIterator, Result] = [items[Symbol.asyncIterator], typeof this === "function" ? this : Array];
    const getIterator = getAsyncIterator ?? items[Symbol.iterator];
    const length = getIterator == null ? Math.max(Math.trunc(items.length) || 0, 0) : undefined;
    const result = length === undefined ? new Result() : new Result(length);
    let index = 0;
    const append = (value) =>
      Object.defineProperty(result, index++, { value, writable: true, enumerable: true, configurable: true });
    if (length === undefined) {
      const key = getAsyncIterator == null ? Symbol.iterator : Symbol.asyncIterator;
      for await (const value of { [key]: () => getIterator.call(items) }) {
        append(transform ? await transform.call(receiver, value, index) : value);
      }
    }
    while (index < length) {
      const value = await items[index];
      append(transform ? await transform.call(receiver, value, index) : value);
    }
    result.length = index;
    return result;
  },
});
