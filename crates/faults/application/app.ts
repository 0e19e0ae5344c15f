// Accounts that log every transaction that changes them, so that the final state shows the order of all commits.

import { Counter, Persistent, PersistentMap, create, facet, getRef, revoke, send, type Ref, type Migrations } from "vatline";
import { createDispatchers } from "./effects.js";
import { startVisits } from "./groups.js";
import { REVISION } from "./revision.js";
import { Cursor, Ledger, Table, Tally } from "./scenarios.js";

type Change = [account: Ref<Account>, delta: number];
type Entry = { transaction: number; balance: number; revision: number; serial: number | null };
type Message = { receiver: Ref<Account>; relay: Ref<Account> | null; delayMs: number | null; isFailing: boolean };
type Observation = { account: number; version: number; balance: number; credit?: number };
type Result = { observations: Observation[]; license?: Ref<Account> };

/** A sale whose number is a multiple of this succeeds only at an even version of the catalog. */
const CONDITIONAL_SALE_STRIDE = 199;
/** A few milliseconds of execution. */
const MIGRATION_ITERATION_COUNT = 150_000;

export class Account extends Persistent {
  static queries = ["preview", "read", "audit", "scanLog", "scanCreditLog", "describe"];

  /** The number of entries in `log`. */
  entryCount = 0;
  log = new PersistentMap<number, Entry>();
  credit = new Counter(0, { min: 0 });
  /** The delta of each transaction that moved credit. */
  creditLog = new PersistentMap<number, number>();
  license?: Ref<Account>;
  migratedVersions: number[] = [];

  constructor(
    public index: number,
    public balance: number,
    credit: number,
  ) {
    super();
    this.credit.add(credit);
  }

  // Each deploy replaces this key with its revision.
  static migrations: Migrations<Account> = {
    2() {
      this.migratedVersions.push(REVISION - 1);
    },
  };

  record(transaction: number, delta: number, serial: number | null = null): Observation {
    if (this.balance + delta < 0) throw new Error(JSON.stringify(this.observe()));
    this.balance += delta;
    this.log.set(++this.entryCount, { transaction, balance: this.balance, revision: REVISION, serial });
    return this.observe();
  }

  /** The new version is the serial number of the sale. */
  recordSale(transaction: number): Observation {
    const isRejected = transaction % CONDITIONAL_SALE_STRIDE === 0 && this.entryCount % 2 === 1;
    if (isRejected) throw new Error(JSON.stringify(this.observe()));
    return this.record(transaction, 0, this.entryCount + 1);
  }

  /**
   * The serial number from `catalog` goes into every entry and into the message. The debit comes last, so that a lack of
   * funds has the most to undo.
   */
  async transfer(transaction: number, changes: Change[], message: Message | null, catalog: Ref<Account> | null): Promise<Result> {
    const observations = catalog ? [await catalog.recordSale(transaction)] : [];
    const serial = observations[0]?.version ?? null;
    if (message) {
      const options = message.delayMs === null ? {} : { delayMs: message.delayMs };
      send(message.receiver, options).receive(-transaction, message.relay, message.isFailing, serial);
    }
    const record = ([account, delta]: Change) => account.record(transaction, delta, serial);
    const ordered = changes.toSorted((first, second) => second[1] - first[1]);
    if (transaction % 2 === 0) return { observations: [...observations, ...(await Promise.all(ordered.map(record)))] };
    for (const change of ordered) observations.push(await record(change));
    return { observations };
  }

  /** Every other license is derived from the revocable facet. */
  async purchase(transaction: number, changes: Change[], message: Message | null, catalog: Ref<Account> | null): Promise<Result> {
    if (this.license) await revoke(this.license);
    this.license = await facet(this, ["download", "preview", "observe"]);
    const license = transaction % 2 === 0 ? this.license : await facet(this.license, ["download", "preview"]);
    return { ...(await this.transfer(transaction, changes, message, catalog)), license };
  }

  download(transaction: number): Result {
    return { observations: [this.record(transaction, 0)] };
  }

  preview(): Result {
    return { observations: [this.observe()] };
  }

  async receive(transaction: number, relay: Ref<Account> | null, isFailing: boolean, serial: number | null) {
    this.record(transaction, 0, serial);
    await relay?.record(transaction, 0, serial);
    if (isFailing) throw new Error(String(-transaction));
  }

  async moveCredit(transaction: number, receiver: Ref<Account>, amount: number): Promise<Result> {
    await receiver.addCredit(transaction, amount);
    await this.addCredit(transaction, -amount);
    return { observations: [] };
  }

  addCredit(transaction: number, delta: number) {
    this.credit.add(delta);
    this.creditLog.set(transaction, delta);
  }

  observe(): Observation {
    return { account: this.index, version: this.entryCount, balance: this.balance };
  }

  /** Like `observe`, but a concurrent transaction conflicts with it only as a phantom. */
  async observeLog(): Promise<Observation> {
    const [last] = await this.log.scan({ reverse: true, limit: 1 });
    return last ? { account: this.index, version: last[0], balance: last[1].balance } : this.observe();
  }

  async observeCredit(): Promise<Observation> {
    return { ...this.observe(), credit: await this.credit.get() };
  }

  /** Reads one account after the other, which leaves the most time for a commit in between. */
  async read(accounts: Ref<Account>[], isScanning: boolean): Promise<Result> {
    const observations: Observation[] = [];
    for (const account of accounts) observations.push(await (isScanning ? account.observeLog() : account.observe()));
    return { observations };
  }

  async audit(accounts: Ref<Account>[]): Promise<Result> {
    return { observations: await Promise.all(accounts.map((account) => account.observeCredit())) };
  }

  spin(iterationCount: number) {
    let sum = 0;
    for (let index = 0; index < iterationCount; index++) sum += index % 7;
    return sum;
  }

  scanLog(start: number, limit: number) {
    return this.log.scan({ start, limit });
  }

  scanCreditLog(start: number, limit: number) {
    return this.creditLog.scan({ start, limit });
  }

  async describe() {
    const sizes = [await this.log.getSize(), await this.creditLog.getSize()];
    return { observation: await this.observeCredit(), sizes, revision: REVISION, migrated_versions: this.migratedVersions };
  }
}

/** Nothing calls it until the end of a fault, so only a backfill upgrades it. */
export class IdleObject extends Persistent {
  migratedVersions: number[] = [];

  // Each deploy replaces this key with its revision.
  static migrations: Migrations<IdleObject> = {
    2() {
      for (let iteration = 0; iteration < MIGRATION_ITERATION_COUNT; iteration++);
      this.migratedVersions.push(REVISION - 1);
    },
  };

  formatMigrations() {
    return this.migratedVersions.join();
  }
}

export class IdleGroup extends Persistent {
  static queries = ["listMigrations"];

  constructor(public members: Ref<IdleObject>[]) {
    super();
  }

  /** Returns the distinct histories of the members. */
  async listMigrations() {
    return [...new Set(await Promise.all(this.members.map((member) => member.formatMigrations())))];
  }
}

export default class Bank extends Persistent {
  async createIdleGroup(near: Ref<Account>, memberCount: number) {
    const members: Ref<IdleObject>[] = [];
    while (members.length < memberCount) members.push(await create(IdleObject, [], { near }));
    return create(IdleGroup, [members], { near });
  }

  async createVat(firstIndex: number, accountCount: number, balance: number, credit: number) {
    const first = await create(Account, [firstIndex, balance, credit], { newVat: true });
    const accounts = [first];
    for (let offset = 1; offset < accountCount; offset++) {
      accounts.push(await create(Account, [firstIndex + offset, balance, credit], { near: first }));
    }
    return accounts;
  }

  createDispatchers(neighbors: Ref<Account>[]) {
    return createDispatchers(getRef(this), neighbors);
  }

  startVisits(jobId: string) {
    return startVisits(this, jobId);
  }

  createAccount(near: Ref<Account>) {
    return create(Account, [0, 0, 0], { near });
  }

  createTally(multiplier: number, max: number, near: Ref<Account>) {
    return create(Tally, [multiplier, max], { near });
  }

  createLedger(near: Ref<Account>) {
    return create(Ledger, [], { near });
  }

  createCursor(near: Ref<Account>) {
    return create(Cursor, [], { near });
  }

  createTable(near: Ref<Account>) {
    return create(Table, [], { near });
  }
}
