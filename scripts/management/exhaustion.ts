/** The application of `exhaustion.py`. */
import { Persistent, PersistentMap, create, getRef, send, type Ref } from "vatline";

function mapRange<T>(count: number, action: (index: number) => T) {
  return Array.from({ length: count }, (_, index) => action(index));
}

export class Store extends Persistent {
  static queries = ["getCount", "getEntryCount", "sumContentLengths", "createText", "runLoop"];
  count = 0;
  content: Uint8Array;
  entries = new PersistentMap<number, string>();
  children = new PersistentMap<number, Ref<Store>>();

  constructor(byteCount = 0) {
    super();
    this.content = new Uint8Array(byteCount);
  }

  getContentLength() {
    return this.content.length;
  }

  increment() {
    return ++this.count;
  }

  getCount() {
    return this.count;
  }

  getEntryCount() {
    return this.entries.getSize();
  }

  overwriteContent(byteCount: number) {
    this.content = new Uint8Array(byteCount).fill(++this.count);
  }

  setEntries(firstKey: number, count: number, length: number) {
    const value = "x".repeat(length);
    for (let key = firstKey; key < firstKey + count; key++) this.entries.set(key, value);
  }

  async setEntriesOf(other: Ref<Store>, count: number, length: number) {
    await other.setEntries(0, count, length);
  }

  async incrementOther(other: Ref<Store>) {
    await other.increment();
  }

  async readEntries(count: number) {
    this.count++;
    return (await Promise.all(mapRange(count, (key) => this.entries.get(key)))).filter(Boolean).length;
  }

  async scanEntries(scanCount: number, limit: number) {
    this.count++;
    return (await Promise.all(mapRange(scanCount, (start) => this.entries.scan({ start, limit })))).flat().length;
  }

  sendIncrements(target: Ref<Store>, count: number) {
    for (let index = 0; index < count; index++) send(target).increment();
  }

  sendOverwrites(target: Ref<Store>, count: number, byteCount: number) {
    for (let index = 0; index < count; index++) send(target).overwriteContent(byteCount);
  }

  sendEntries(target: Ref<Store>, count: number) {
    send(target).setEntries(0, count, 1);
  }

  sendIndirectIncrement(target: Ref<Store>, other: Ref<Store>) {
    send(target).incrementOther(other);
  }

  startTimers(count: number) {
    for (let delayMs = 1; delayMs <= count; delayMs++) send(getRef(this), { delayMs }).increment();
  }

  async createChildren(firstKey: number, count: number, byteCount: number, hasOwnVat: boolean) {
    const createChild = () => (hasOwnVat ? create(Store, [byteCount], { newVat: true }) : create(Store, [byteCount]));
    const children = await Promise.all(mapRange(count, createChild));
    children.forEach((child, index) => this.children.set(firstKey + index, child));
    return children;
  }

  async createVatsForever() {
    for (;;) await create(Store, [], { newVat: true });
  }

  async incrementChildren(limit: number) {
    return (await Promise.all((await this.children.scan({ limit })).map(([, child]) => child.increment()))).length;
  }

  async sumContentLengths() {
    const counts = await Promise.all((await this.children.scan({})).map(([, child]) => child.getContentLength()));
    return counts.reduce((sum, count) => sum + count, 0);
  }

  createText(length: number) {
    return "x".repeat(length);
  }

  runLoop(iterationCount: number) {
    let sum = 0;
    for (let index = 0; index < iterationCount; index++) sum++;
    return sum;
  }

  freeWeakMapChain(length: number) {
    const map = new WeakMap<symbol, symbol>();
    let key = Symbol();
    for (let index = 0; index < length; index++) {
      const previous = Symbol();
      map.set(previous, key);
      key = previous;
    }
    return length;
  }

  testBoundFunctions(depth: number) {
    let target = function () {};
    for (let index = 0; index < depth; index++) {
      target = Object.defineProperty(target.bind(null), "name", { value: "" });
    }
    return {} instanceof target;
  }

  async appendToEntry(key: number, other: Ref<Store>) {
    this.entries.set(key, `${(await this.entries.get(key)) ?? ""}x`);
    await other.increment();
  }
}

export default class Root extends Store {}
