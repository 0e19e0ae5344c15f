// The workloads of `src/quickjs/allocation_sweep.rs`. Each takes the size of its input.

const createRange = (size) => Array.from({ length: size }, (_, index) => index);
const createWords = (size) => createRange(size).map((index) => `w${(index * 7919) % 1009}_${index}`);
const createRecords = (size) => createRange(size).map((id) => ({ id, name: `n${id}`, tags: [id % 3] }));
const createText = (size) => "Héllo wörld 12, ".repeat(size);
const createWideText = (size) => "Привет ǆ ß 😀 e\u0301 ".repeat(size);

function createDictionary(size) {
  const dictionary = {};
  for (let index = 0; index < size; index++) dictionary[`k${index}`] = index;
  return dictionary;
}

/** Returns an array that holds the result once all jobs have run. */
globalThis.runWorkload = (index, size) => {
  const results = [];
  Promise.resolve(workloads[index](size)).then((result) => results.push(result));
  return results;
};

const workloads = [
  (size) => createRange(size).length,
  (size) => {
    const a = createRecords(size);
    a.unshift(...a);
    return a.length;
  },
  (size) => {
    const a = createRecords(size);
    a.splice(3, size >> 1, ...a);
    return a.splice(1).length;
  },
  (size) => {
    const a = createRecords(size);
    return a.concat(a, [1], a).length;
  },
  (size) => createRecords(size).slice(1).length,
  (size) => {
    const a = createRecords(size);
    return [...a, ...a].length;
  },
  (size) => createWords(size).sort()[5],
  (size) => createRecords(size).sort((a, b) => b.id - a.id)[0].id,
  (size) => createRange(size).sort()[7],
  (size) => {
    const a = createWords(size);
    delete a[3];
    a[5] = undefined;
    a[size + 9] = "z";
    return a.sort().length;
  },
  (size) => createWords(size).toSorted()[5],
  (size) => createRecords(size).toReversed()[0].id,
  (size) => createRecords(size).toSpliced(1, 2, {}, {}, {}).length,
  (size) => createRecords(size).with(2, {}).length,
  (size) => {
    const a = new Array(size);
    a[size - 1] = {};
    a[2] = "x" + size;
    return a.toReversed().length + a.toSorted().length + a.with(1, 1).length + a.toSpliced(1, 1, 2).length;
  },
  (size) => {
    const a = createRecords(size);
    delete a[1];
    a.reverse();
    a.shift();
    a.unshift(1);
    a.copyWithin(0, 3);
    a.fill({}, size >> 1);
    return a.slice(1).concat(a).length;
  },
  (size) => {
    const a = createRecords(size);
    a[size + 5] = 1;
    a.length = 4;
    return a.length;
  },
  (size) => Object.freeze(createRecords(size)).length,
  (size) => Object.seal(createRecords(size)).length,
  (size) => Object.freeze(createDictionary(size)).k1,
  (size) => new Array(size).fill({}).map((x, i) => i).length,
  (size) => Array.from({ length: size }, (_, i) => ({ i })).length,
  (size) => Array.from(new Set(createWords(size))).length,
  (size) => Array.of(...createRecords(size)).length,
  (size) => new Array(...createRecords(size)).length,
  (size) =>
    createRecords(size)
      .map((r) => [r, [r]])
      .flat(2).length,
  (size) => createRecords(size).flatMap((r) => [r, r]).length,
  (size) => createRecords(size).filter((r) => r.id % 5).length,
  (size) => createWords(size).join(", ").length,
  (size) => [...createWords(size), "é😀"].join("–").length,
  (size) => Math.max(...createRange(size)) + Math.min.apply(null, createRange(size)),
  (size) => ((...a) => a.length)(...createRecords(size)),
  (size) =>
    (function () {
      return arguments.length + [...arguments].length;
    })(...createRecords(size)),
  (size) => ((...a) => a.length).bind(null, ...createRecords(size))(1),
  (size) =>
    (async (...a) => {
      await 0;
      return a.length;
    })(...createRecords(size)),
  (size) =>
    (function* (...a) {
      yield a.length;
    })(...createRecords(size)).next().value,
  async (size) =>
    (
      await (async function* (...a) {
        yield a.length;
      })(...createRecords(size)).next()
    ).value,
  (size) => createDictionary(size).k5,
  (size) => Object.keys(createDictionary(size)).length,
  (size) => Object.entries(createDictionary(size)).length,
  (size) => Object.values(createRecords(size)).length,
  (size) => Object.assign({}, createDictionary(size)).k3,
  (size) => ({ ...createDictionary(size), a: 1 }).k3,
  (size) => {
    const { k1: _first, ...r } = createDictionary(size);
    return r.k3;
  },
  (size) => {
    const a = createDictionary(size),
      b = createDictionary(size),
      c = { ...a };
    b.x = 1;
    delete c.k3;
    Object.defineProperty(a, "k1", { enumerable: false });
    return Object.keys(b).length;
  },
  (size) => Object.keys(Object.fromEntries(createWords(size).map((w) => [w, {}]))).length,
  (size) => {
    let c = 0;
    for (const _key in createDictionary(size)) c++;
    for (const _key in Object.create(createDictionary(size))) c++;
    return c;
  },
  (size) => {
    const o = createDictionary(size);
    for (const k of Object.keys(o)) delete o[k];
    o.a = 1;
    return Object.keys(o).length;
  },
  (size) => {
    const o = {};
    for (let i = 0; i < size; i++) o[(i * 7919) % 100003] = {};
    return Object.keys(o)[3];
  },
  (size) => Object.keys(Object.defineProperties({}, Object.getOwnPropertyDescriptors(createDictionary(size)))).length,
  (size) => createRange(size).map((i) => ({ ["p" + i]: 1 })).length,
  (size) => createRange(size * 3).map((i) => Symbol("s" + i)).length,
  (size) => Object.keys(Object.groupBy(createRecords(size), (r) => (r.id % 2 ? r.name : "z"))).length,
  (size) => Map.groupBy(createRecords(size), (r) => (r.id % 2 ? r.name : "z")).size,
  (size) => {
    const m = new Map(createWords(size).map((w) => [w, {}]));
    for (const k of m.keys()) if (k.length % 2) m.delete(k);
    return m.size + [...m].length;
  },
  (size) => new Set(createRecords(size)).size,
  (size) => {
    const m = new WeakMap(),
      a = createRecords(size);
    a.forEach((r) => m.set(r, {}));
    return m.has(a[0]);
  },
  (size) => {
    const a = new Set(createWords(size)),
      b = new Set(createWords(size * 2).slice(size >> 1));
    return [
      a.union(b).size,
      a.intersection(b).size,
      b.intersection(a).size,
      a.difference(b).size,
      b.difference(a).size,
      a.symmetricDifference(b).size,
      a.isSubsetOf(b),
      b.isSupersetOf(a),
      a.isDisjointFrom(b),
    ].join();
  },
  (size) => JSON.stringify(createRecords(size), null, 2).length,
  (size) => JSON.stringify(createDictionary(size), (k, v) => v).length,
  (size) => JSON.stringify(createDictionary(size), createWords(size >> 2)).length,
  (size) => JSON.stringify({ a: createText(size), [createWideText(size)]: createWideText(size) }).length,
  (size) => JSON.parse("[" + '{"a":[1,"x"]},'.repeat(size) + "1]").length,
  (size) => JSON.parse(JSON.stringify(createDictionary(size))).k4,
  (size) => JSON.parse("[" + '{"a":[1,"x"]},'.repeat(size) + "1]", (k, v) => v).length,
  (size) => JSON.parse(JSON.stringify(createDictionary(size)), (k, v) => v).k4,
  (size) => JSON.parse('"' + createWideText(size) + '"').length,
  (size) => {
    try {
      JSON.parse("[" + "1,".repeat(size * 3));
    } catch (e) {
      return e.name;
    }
  },
  (size) => {
    let s = "";
    for (let i = 0; i < size * 4; i++) s += "line " + i + "\n";
    return s.indexOf("zz") + s.length;
  },
  (size) => {
    let s = createText(size);
    s += createWideText(size);
    s = "a" + s;
    const t = s;
    return s.slice(3).length + t.charCodeAt(9) + new Map([[s, 1]]).size + Object.keys({ [s]: 1 }).length;
  },
  (size) => `${createText(size)}-${size}-${createWideText(size)}`.length,
  (size) => createText(size).split(" ").length + createText(size).split("").length,
  (size) => createText(size).split(/(\s|,)/).length,
  (size) => createText(size).replace(/l+/g, "[$&]").length,
  (size) => createWideText(size).replace(/(?<a>\S)(\s)/gu, (m, a) => a + a).length,
  (size) => createText(size).replace(/l/g, "").length,
  (size) => createText(size).replaceAll("l", "ллл").length,
  (size) => createText(size).match(/\w+/g).length,
  (size) => [...createText(size).matchAll(/(?<w>\w)+/dg)].length,
  (size) => /^(?:(a)|b)*$/.test("ab".repeat(size)),
  (size) => new RegExp(createWords(size).join("|"), "i").test("zz"),
  (size) => new RegExp("[\\p{L}\\p{N}]+\\p{Lu}[^\\p{Ll}]" + size, "iu").test("zz"),
  (size) => new RegExp("[\\p{L}--[a-z]]\\p{RGI_Emoji}" + size, "v").test("zz"),
  (size) => RegExp.escape(createText(size)).length,
  (size) => String(new RegExp("a/".repeat(size * 3))).length,
  (size) => createWideText(size).toUpperCase().toLowerCase().length,
  (size) => createWideText(size).normalize("NFKD").normalize("NFC").length + createText(size).normalize().length,
  (size) => ("a" + "\u0301\u0323".repeat(size)).normalize().length,
  (size) =>
    "a"
      .padStart(size * 20, "é😀")
      .padEnd(size * 40)
      .trim().length,
  (size) => (createWideText(size) + "\ud800").toWellFormed().length,
  (size) => createText(size).concat(createWideText(size), "x").length,
  (size) =>
    String.fromCharCode(...createRange(size * 3)).length + String.fromCodePoint(...createRange(size * 3)).length,
  (size) => String.raw({ raw: createWords(size) }, ...createRange(size)).length,
  (size) =>
    decodeURIComponent(encodeURIComponent(createWideText(size))).length + unescape(escape(createWideText(size))).length,
  (size) => atob(btoa(createText(size))).length,
  (size) => [...createWideText(size)].length,
  (size) => Number("1".repeat(size * 8)) + parseFloat("0." + "3".repeat(size * 8)) + "",
  (size) => new Date(createText(size)).getTime() + "",
  (size) => {
    const a = Float64Array.from(createRange(size));
    return (
      a.map((x) => -x).sort()[0] +
      a.toSorted((x, y) => y - x)[0] +
      a.filter((x) => x % 9).length +
      a.slice(1).toReversed().with(0, 1).length +
      a.join().length +
      new Int32Array(a).length +
      new Int32Array(createRange(size * 2)).length
    );
  },
  (size) =>
    Uint8Array.fromHex(new Uint8Array(size * 9).toHex()).length +
    Uint8Array.fromBase64(new Uint8Array(size * 9).toBase64()).length,
  (size) => {
    const b = new ArrayBuffer(size * 9, { maxByteLength: size * 99 }),
      v = new Uint8Array(b);
    b.resize(size * 30);
    return v.length + b.slice(1).transfer(size * 60).byteLength + b.transferToFixedLength(size * 50).byteLength;
  },
  (size) =>
    createRecords(size)
      .values()
      .map((r) => r)
      .filter(() => 1)
      .flatMap((r) => [r, r])
      .drop(2)
      .take(size)
      .toArray().length,
  (size) =>
    Iterator.concat(createRecords(size), new Set(createWords(size))).toArray().length +
    Iterator.from(createRange(size)).reduce((a, b) => a + b),
  (size) => (Iterator.zip ? Iterator.zip([createRange(size), createWords(size)]).toArray().length : size),
  (size) => {
    function* g() {
      try {
        yield* createRecords(size);
      } finally {
        size++;
      }
    }
    return [...g()].length;
  },
  async (size) =>
    (
      await Promise.all(
        createRange(size).map(async (i) => {
          await 0;
          return { i };
        }),
      )
    ).length,
  async (size) => {
    const r = [];
    const p = Promise.all(createRange(size).map(() => new Promise((f) => r.push(f))));
    r.reverse().forEach((f) => f({}));
    return (await p).length;
  },
  async (size) =>
    (
      await Promise.allSettled(
        createRange(size).map(async (i) => {
          if (i % 2) throw new Error("x");
          return i;
        }),
      )
    ).length,
  async (size) => {
    try {
      await Promise.any(
        createRange(size).map(async (i) => {
          throw i;
        }),
      );
    } catch (e) {
      return e.errors.length;
    }
  },
  async (size) => await Promise.race(createRange(size).map(async (i) => i)),
  (size) => createRange(size).reduce((p, i) => p.then((x) => x + i).finally(() => 0), Promise.resolve(0)),
  async (size) => {
    async function* g() {
      try {
        for (const r of createRecords(size)) yield r;
      } finally {
        await 0;
      }
    }
    async function* h() {
      yield* g();
      yield* [1, 2];
    }
    let c = 0;
    for await (const r of h()) if ((c = r.id) === size - 2) break;
    return c;
  },
  async (size) => (await Array.fromAsync(createRecords(size))).length,
  async (size) => {
    let c = 0;
    for await (const r of createRecords(size)) c += r.id;
    return c;
  },
  (size) => {
    const f = async (d) => (d ? 1 + (await f(d - 1)) : 0);
    return f(size >> 1);
  },
  (size) => Promise.try((...a) => a.length, ...createRange(size)),
  (size) => {
    let c = 0;
    for (let i = 0; i < size >> 3; i++)
      try {
        c += null.x;
      } catch {
        c++;
      }
    return (
      c +
      String(new Error(createText(size), { cause: 1 })).length +
      new AggregateError(createRecords(size)).errors.length
    );
  },
  (size) => {
    try {
      return undefined[createWideText(size)];
    } catch (e) {
      return e.name;
    }
  },
  (size) => {
    const o = {
      [createText(size)]() {
        return null.x;
      },
    };
    try {
      o[createText(size)]();
    } catch (e) {
      return e.name;
    }
  },
  (size) => {
    for (let i = 0; i < size * 4; i++) {
      const a = { f: () => a };
    }
    return 1;
  },
  (size) =>
    createRange(size >> 2).map(
      (i) =>
        new (class {
          #p = i;
          get p() {
            return this.#p;
          }
        })().p,
    ).length,
  (size) => {
    if (typeof DisposableStack === "undefined") return size;
    let c = 0;
    const s = new DisposableStack();
    for (let i = 0; i < size; i++) s.defer(() => c++);
    s.move().dispose();
    return c;
  },
  (size) => {
    const B = BigInt,
      a = B(7) ** B(size * 14),
      b = a * a + a;
    return (
      ((b / a) % B(1000)).toString() +
      (a << B(size * 40)).toString(16).length +
      (-a & b).toString().length +
      B("9".repeat(size * 11)).toString(2).length +
      B.asUintN(size * 60, -a).toString(32).length
    );
  },
];
