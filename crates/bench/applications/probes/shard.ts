import { Persistent, create, send, type Ref } from "vatline";

import { Release, Wallet } from "./wallet.ts";

function computeSum(numbers: number[]) {
  return numbers.reduce((sum, number) => sum + number, 0);
}

export async function sumShards(shards: Ref<Shard>[]): Promise<number> {
  return computeSum(await Promise.all(shards.map((shard) => shard.sumBalances())));
}

/** The first object of a vat. */
export class Shard extends Persistent {
  static queries = ["readWallets", "sumBalances", "readBlob", "getMessageCounts"];

  wallets: Ref<Wallet>[] = [];
  blob?: Uint8Array;
  receivedCount = 0;
  misorderedCount = 0;

  /** Replaces the shard's wallets with new ones. */
  async createWallets(count: number) {
    this.wallets = await Promise.all(Array.from({ length: count }, () => create(Wallet, [])));
    return this.wallets;
  }

  createRelease() {
    return create(Release, []);
  }

  readWallets() {
    return Promise.all(this.wallets.map((wallet) => wallet.getState()));
  }

  async sumBalances() {
    return computeSum((await this.readWallets()).map(([balance]) => balance ?? 0));
  }

  async payConcurrently(wallets: Ref<Wallet>[]) {
    await Promise.all(wallets.map((wallet) => wallet.deposit(1)));
  }

  async paySequentially(wallets: Ref<Wallet>[]) {
    for (const wallet of wallets) await wallet.deposit(1);
  }

  writeBlob(blob: Uint8Array) {
    this.blob = blob;
  }

  readBlob() {
    return this.blob;
  }

  sendMessages(receiver: Ref<Shard>, firstSequence: number, count: number) {
    for (let index = 0; index < count; index++) send(receiver).receiveMessage(firstSequence + index);
  }

  receiveMessage(sequence: number) {
    if (sequence !== this.receivedCount) this.misorderedCount += 1;
    this.receivedCount += 1;
  }

  getMessageCounts() {
    return [this.receivedCount, this.misorderedCount];
  }
}
