// The start of each generated program. It follows the rules for the top level of an application.
/* oxlint-disable no-unused-vars, no-thenable */

function format(value, depth = 0) {
  if (typeof value === "string") return JSON.stringify(value);
  if (typeof value === "bigint") return `${value}n`;
  if (typeof value === "function") return "function";
  if (Object(value) !== value) return Object.is(value, -0) ? "-0" : String(value);
  // The specification leaves messages to the implementation.
  if (value instanceof Error) return value.name;
  if (value instanceof Date) return `Date(${value.getTime()})`;
  if (value instanceof RegExp) return `${value}@${format(value.lastIndex)}`;
  const tag = Object.prototype.toString.call(value).slice(8, -1);
  if (depth > 3) return tag;
  const isCollection = value instanceof Map || value instanceof Set || tag.includes("Iterator");
  const entries = isCollection ? [...value].entries() : Object.entries(value);
  const parts = Array.from(entries, ([key, item]) => `${JSON.stringify(key)}:${format(item, depth + 1)}`);
  return `${tag}${Array.isArray(value) ? value.length : ""}{${parts}}`;
}

/** Returns the functions through which a case makes its behavior observable. */
function createProbe() {
  const lines = [];
  const log = (value) => (lines.push(format(value)), value);
  return {
    lines,
    log,
    attempt(action) {
      try {
        log(action());
      } catch (error) {
        log(["thrown", error]);
      }
    },
    observeConversion: (value) => ({ [Symbol.toPrimitive]: (hint) => (log([hint, value]), value) }),
    observeIteration(values, key = Symbol.iterator) {
      const iterator = values.values();
      return { [key]: () => ({ next: () => log(iterator.next()), return: () => ({ value: log("closed") }) }) };
    },
    tasks: {
      pass: (value) => value,
      reject: (reason) => Promise.reject(reason),
      createThenable: (value) => ({ then: (resolve) => resolve(log(value)) }),
      async countTicks(value) {
        for (let tick = 0; tick < 3; tick++) log(await tick);
        return value;
      },
      async drainJobs() {
        for (let tick = 0; tick < 500; tick++) await tick;
      },
    },
  };
}
