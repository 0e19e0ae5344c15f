import { Persistent, PersistentMap, create, getRef, send, type Ref } from "vatline";

export class Item extends Persistent {
  static queries = ["getCount"];
  count = 0;
  content: Uint8Array;

  constructor(byteCount: number) {
    super();
    this.content = new Uint8Array(byteCount);
  }

  increment() {
    return ++this.count;
  }

  getCount() {
    return this.count;
  }

  overwrite(byteCount: number) {
    this.content = new Uint8Array(byteCount).fill(++this.count);
  }

  sendReport(collector: Ref<Item>, length: number) {
    send(collector).processText("x".repeat(length), 4);
  }

  /** It exceeds the budget of the protocol thread. */
  processText(text: string, stride: number) {
    let sum = 0;
    for (let index = 0; index < text.length; index += stride) sum += text.charCodeAt(index);
    this.count += Math.sign(sum);
  }

  async processEntry(root: Ref<Root>) {
    this.processText((await root.getFirstEntry()) ?? "", 1);
  }
}

export default class Root extends Persistent {
  static queries = ["sumCounts", "createNumbers", "createText", "allocateBuffers", "getFirstEntry", "getEntryCount", "scanUnlessIndexed"];
  items = new PersistentMap<number, Ref<Item>>();
  entries = new PersistentMap<number, string>();
  isIndexed = false;

  async createItems(firstIndex: number, itemCount: number, byteCount: number, hasOwnVat: boolean) {
    const createItem = () => (hasOwnVat ? create(Item, [byteCount], { newVat: true }) : create(Item, [byteCount]));
    const items = await Promise.all(Array.from({ length: itemCount }, createItem));
    items.forEach((item, offset) => this.items.set(firstIndex + offset, item));
    return items;
  }

  async createVatsForever() {
    for (;;) await create(Item, [0], { newVat: true });
  }

  async sumCounts() {
    const counts = await Promise.all((await this.items.scan({})).map(([, item]) => item.getCount()));
    return counts.reduce((sum, count) => sum + count, 0);
  }

  async incrementAll(itemCount: number) {
    await Promise.all((await this.items.scan({ limit: itemCount })).map(([, item]) => item.increment()));
  }

  createNumbers(length: number) {
    return Array.from({ length: 16 }, () => Array.from(new Uint8Array(length)));
  }

  createText(length: number) {
    return "x".repeat(length);
  }

  allocateBuffers(mebibyteCount: number) {
    return Array.from({ length: mebibyteCount }, () => new Uint8Array(1 << 20).fill(1)).length;
  }

  sendOverwrites(item: Ref<Item>, messageCount: number, byteCount: number) {
    for (let index = 0; index < messageCount; index++) send(item).overwrite(byteCount);
  }

  async requestReports(collector: Ref<Item>, length: number) {
    for (const [, item] of await this.items.scan({})) send(item).sendReport(collector, length);
  }

  async requestEntryReads() {
    for (const [, item] of await this.items.scan({})) send(item).processEntry(getRef(this));
  }

  getFirstEntry() {
    return this.entries.get(0);
  }

  setEntries(firstKey: number, entryCount: number, length: number) {
    for (let key = firstKey; key < firstKey + entryCount; key++) this.entries.set(key, "x".repeat(length));
  }

  async countEntriesFrom(start: number, limit: number) {
    return (await this.entries.scan({ start, limit })).length;
  }

  async buildIndex() {
    this.isIndexed = await this.entries.has(0);
  }

  async scanUnlessIndexed() {
    return this.isIndexed ? 0 : (await this.entries.scan({})).length;
  }

  /** In the background lane `buildIndex` waits for a row, so `scanUnlessIndexed` is speculated without its effect. */
  async indexAndScan() {
    this.allocateBuffers(100);
    return (await Promise.all([getRef(this).buildIndex(), getRef(this).scanUnlessIndexed()]))[1];
  }

  async forwardText(item: Ref<Item>, text: string) {
    await item.increment();
    return text.length;
  }

  async loadEntries(entryCount: number) {
    const texts = [];
    for (let key = 0; key < entryCount; key++) texts.push(await this.entries.get(key));
    return texts.length;
  }

  async lookUpEntries(entryCount: number) {
    for (let start = 0; start < entryCount; start += 1000) {
      await Promise.all(Array.from({ length: 1000 }, (_, offset) => this.entries.get(start + offset)));
    }
  }

  async deleteEntriesAndFindLast(keys: number[]) {
    this.allocateBuffers(8);
    keys.forEach((key) => this.entries.delete(key));
    return (await this.entries.scan({ limit: 1, reverse: true }))[0]?.[0];
  }

  getEntryCount() {
    return this.entries.getSize();
  }
}
