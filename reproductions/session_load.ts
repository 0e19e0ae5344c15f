// The application of session_load.py. Each account logs the tags of its calls, so the final state gives the dependency graph.
import { Counter, Persistent, PersistentMap, create, send, type Ref } from "vatline";

const VERSION = 1;

class TraceError extends Error {
  constructor(readonly data: any) { super("requested failure"); }
}

export class Account extends Persistent {
  static queries = ["readSerials", "readGroup", "readSummary", "scanEntries"];
  serial = 0;
  receivedCount = 0;
  versions: number[] = [VERSION];
  total = new Counter(0);
  log = new PersistentMap<number, number>();
  traces = new PersistentMap<number, number[]>();
  inbox = new PersistentMap<number, number>();
  marks = new PersistentMap<number, number>();
  items = new PersistentMap<number, Ref<Account>>();
  // MIGRATIONS

  private checkVersion() {
    if (this.versions[this.versions.length - 1] !== VERSION) throw new Error(`versions=${this.versions} does not end with VERSION=${VERSION}`);
  }
  getSerial() { this.checkVersion(); return this.serial; }
  appendTag(tag: number) { this.checkVersion(); this.log.set(++this.serial, tag); return this.serial; }
  setItems(items: Ref<Account>[]) { items.forEach((item, index) => this.items.set(index, item)); }
  async selectItem(serial: number) { return (await this.items.get(serial % 48))!; }
  receiveTag(tag: number) { this.inbox.set(++this.receivedCount, tag); }

  /** The trace has the serials of `written` after the call, and then those of `read`. With `selectsItem`, the first serial selects a further account to write. */
  async runCall(tag: number, ending: string, written: Ref<Account>[], read: Ref<Account>[], receiver: Ref<Account> | null, selectsItem: boolean, _padding: string) {
    const trace: number[] = [];
    for (const account of written) trace.push(await account.appendTag(tag));
    if (selectsItem) trace.push(await (await written[0]!.selectItem(trace[0]!)).appendTag(tag));
    for (const account of read) trace.push(await account.getSerial());
    if (ending.endsWith("IfEven") && trace[0]! % 2 && tag % 2) throw new TraceError(trace);
    if (written.length && read.length) this.traces.set(tag, trace);
    if (receiver) send(receiver).receiveTag(tag);
    return ending.startsWith("trace") ? trace : undefined;
  }

  /** Reads no cell that another call writes. */
  markAccount(tag: number, amount: number) { this.marks.set(tag, amount); this.marks.set(0, tag); this.total.add(amount); }
  async markGroup(tag: number, group: Ref<Account>[]) {
    for (const [index, account] of group.entries()) await account.markAccount(tag, index ? 1 : 1 - group.length);
  }

  async readSerials(accounts: Ref<Account>[]) { return await Promise.all(accounts.map((account) => account.getSerial())); }
  async readMark() { return [(await this.marks.get(0)) ?? 0, await this.total.get()]; }
  async readGroup(group: Ref<Account>[]) { return await Promise.all(group.map((account) => account.readMark())); }
  async readSummary() { return { serial: this.serial, total: await this.total.get(), versions: this.versions }; }
  async scanEntries(field: string, start: number) { return await (this as any)[field].scan({ start, limit: 5000 }); }
}

export default class Root extends Persistent {
  createVat(replicaCount: number) { return create(Account, [], { newVat: true, replicaCount: replicaCount as 3 | 5 }); }
  async createAccounts(near: Ref<Account>, count: number) {
    const accounts = [];
    for (let index = 0; index < count; index++) accounts.push(await create(Account, [], { near }));
    return accounts;
  }
}
