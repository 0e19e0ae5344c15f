// Programs whose functions end out of call order. `../engine/execution_order.rs` runs each in the engine and on Node.js.

const runAll = (...functions) => Promise.all(functions.map((run) => run()));
const makeCalls = async (peer, callCount) => { for (let index = 0; index < callCount; index++) await peer.getBalance(); };
/** Runs `step` for 1, 2 and 3, in three functions that end in reverse order. */
const runReversed = (peer, step) =>
  Promise.all([1, 2, 3].map(async (amount) => { await makeCalls(peer, 4 - amount); return await step(amount); }));

function createGate() {
  const gate = {};
  gate.promise = new Promise((resolve) => { gate.resolve = resolve; });
  return gate;
}

class Peer extends Persistent {
  balance = 0;
  getBalance() { return this.balance; }
  deposit(cents) { this.balance += cents; }
}

export default class Root extends Persistent {
  total = 0;
  other = 0;
  log = [];
  totals = new PersistentMap();
  stock = new Counter(0, { min: 0 });

  async run(method) { return await this[method](await create(Peer, [], { newVat: true })); }
  async credit(amount) { this.totals.set("ada", (await this.totals.get("ada") ?? 0) + amount); }
  setAndFail() { this.totals.set("ada", 1); throw new Error("refused"); }
  addStock(count) { this.stock.add(count); }
  async payAndVerify(peer) {
    await Promise.all([1, 2].map(async (cents) => { const { total } = this; await peer.getBalance(); this.total = total + cents; }));
    if (this.total !== 3) throw new Error("underpaid");
  }
  async refillAndCharge(peer) {
    const charge = async () => { if (this.total < 5) throw new Error("declined"); this.total -= 5; };
    await runAll(async () => { await peer.getBalance(); this.total += 5; }, charge);
  }

  // Each `commit...` method has the result and the messages that Node.js gives.

  async commitPushes(peer) { await runReversed(peer, (amount) => this.log.push(amount)); return this.log; }
  commitIds(peer) { return runReversed(peer, () => ++this.total); }
  commitMessages(peer) { return runReversed(peer, (amount) => { send(peer).deposit(amount); return amount; }); }
  commitMessagesAroundCalls(peer) {
    return Promise.all([1, 2].map(async (cents) => { send(peer).deposit(cents); await peer.getBalance(); send(peer).deposit(-cents); return 0; }));
  }
  commitStaggeredTimers(peer) {
    return runReversed(peer, (amount) => { send(peer, { delayMs: 1000 * (++this.total + Math.random()) }).deposit(amount); return this.total; });
  }
  async commitLastAssignment(peer) {
    await runAll(async () => { await peer.getBalance(); this.total = 1; }, async () => { this.total = 2; });
    return this.total;
  }
  async commitMaximum(peer) {
    await runReversed(peer, (amount) => { this.total = Math.max(this.total, amount % 3); });
    return this.total;
  }
  async commitLastLocalAssignment(peer) {
    let slowest = 0;
    await runReversed(peer, (amount) => this.log.push(slowest = amount));
    return slowest;
  }
  commitBalancesOfLocalSum(peer) {
    let net = 0;
    return runReversed(peer, (amount) => { net += amount > 1 ? 10 * amount : -amount; return this.total += net; });
  }
  commitIdsNextToLocalCache(peer) {
    const rates = new Map();
    return runReversed(peer, async () => { if (!rates.has("euro")) rates.set("euro", await peer.getBalance()); return ++this.total; });
  }
  commitFilledTemplates(peer) {
    return runReversed(peer, (amount) => { const balance = this.total += amount; return "balance: #".replace("#", () => balance); });
  }
  async commitLocalBudget(peer) {
    let spent = 0;
    const rows = [];
    await runReversed(peer, (amount) => {
      const granted = Math.min(amount, 3 - spent);
      spent += granted;
      rows.push({ amount, balance: this.total += 1000 * granted * amount + amount });
    });
    for (const row of rows) this.other += row.amount;
    return [this.total, rows];
  }
  async commitLateLocalFee(peer) {
    let fee = 0;
    const logFee = (callCount) => async () => { await makeCalls(peer, callCount); this.log.push(this.total += fee); };
    await runAll(logFee(3), logFee(2), async () => { fee = 5 + await peer.getBalance(); });
    return this.log;
  }
  async commitSharedLocalRead(peer) {
    let fee = 0;
    await runReversed(peer, (amount) => { this.log.push(100 * amount + fee); if (amount === 3) fee = 5; });
    return this.log;
  }
  async commitLocalShares(peer) {
    const shares = [60, 35, 4, 1];
    const payments = [3, 2].map(async (callCount) => { const share = shares.shift(); await makeCalls(peer, callCount); this.log.push([share, shares[0], fee]); });
    shares.reverse();
    const fee = shares.shift();
    await Promise.all(payments);
    return this.log;
  }
  async commitAuction(peer) {
    let highest = 0;
    await Promise.all([20, 30, 10].map(async (cents) => {
      highest = Math.max(highest, cents);
      await makeCalls(peer, cents === 20 ? 2 : 1);
      this.log.push({ cents, hasWon: cents === highest });
    }));
    return this.log;
  }
  commitRaceOnLocalVariable(peer) {
    let isSold = false;
    const buy = async () => { if (isSold) return false; await peer.getBalance(); return isSold = true; };
    return runAll(buy, buy);
  }
  commitReadAfterLaterWrite(peer) {
    const readLater = async () => { await peer.getBalance(); return this.total; };
    return runAll(async () => [await runAll(readLater, async () => this.total = 500), this.total]);
  }
  async commitCreditsOfOneEntry() {
    const open = async () => { if (!await this.totals.has("ada")) this.totals.set("ada", 1); };
    await Promise.all([open(), getRef(this).credit(10), this.credit(100)]);
    return await this.totals.get("ada");
  }
  async commitCreditAfterLaterReset() {
    await runAll(() => this.credit(10), async () => this.totals.set("ada", 1000));
    return await this.totals.get("ada");
  }
  async commitEarlyFailureOfTriedCall(peer) { return (await tryCall(getRef(this)).refillAndCharge(peer)).ok; }
  commitTriedAdditions(peer) {
    const addStock = async (count) => (await tryCall(getRef(this)).addStock(count)).ok;
    return runAll(async () => { await peer.getBalance(); return await addStock(-1); }, () => addStock(1));
  }

  // Each `abort...` method has a race, or the accesses of one.

  abortConditionalMaximum(peer) {
    return runReversed(peer, (amount) => { if (amount % 3 > this.total) this.total = amount % 3; });
  }
  abortCrossedSweeps(peer) {
    const sweep = async (source, target) => { const cents = this[source]; this[source] -= cents; await peer.getBalance(); this[target] += cents; };
    return Promise.all([sweep("total", "other"), sweep("other", "total")]);
  }
  abortContributionToClosedPool(peer) {
    const contribute = async () => { if (this.other) return; await peer.getBalance(); this.total += 100; };
    return runAll(contribute, async () => { const cents = this.total; this.other = 1; this.total -= cents; await peer.deposit(cents); });
  }
  abortTieredPrices(peer) {
    const getPrice = async () => { const cents = this.total++ < 2 ? 100 : 0; await peer.getBalance(); this.total++; return cents; };
    return runAll(getPrice, getPrice);
  }
  abortTwoAdditions(peer) {
    return Promise.all([1, 2, 3].map(async (cents) => { this.total += cents; await peer.deposit(cents); this.total += 5; }));
  }
  abortAdditionsBeforeAndInCallbacks(peer) {
    return Promise.all([1, 2, 3].map((cents) => { this.total += cents; return peer.deposit(cents).then(() => { this.total += 5; }); }));
  }
  abortAdditionsAroundBarrier() {
    const barrier = createGate();
    return Promise.all([1, 2].map(async (cents) => { this.total += cents; if (cents === 2) barrier.resolve(); await barrier.promise; this.total += 5; }));
  }
  abortPushAndSplice(peer) {
    return Promise.all([1, 2, 3].map(async (id) => { this.log.push(id); await peer.deposit(id); this.log.splice(this.log.indexOf(id), 1); }));
  }
  async abortReadBetweenJoins(peer) {
    const pay = async (cents) => { await peer.deposit(cents); this.total += cents; }, first = pay(1), second = pay(2);
    await first;
    return [this.total, await second];
  }
  abortCycleThroughCallOrderOfCallbacks(peer) {
    const copy = async () => { await makeCalls(peer, 2); this.other = this.total; };
    const append = async () => { await makeCalls(peer, 3); this.log.push(this.other); };
    return Promise.all([append(), makeCalls(peer, 4).then(() => this.log[0]), makeCalls(peer, 1).then(() => { this.total = 5; }), copy()]);
  }
  abortBatchesForOnePayee(peer) {
    return Promise.all([[1, 2], [3]].map(async (batch) => { for (const cents of batch) await peer.deposit(cents); }));
  }
  abortWorkerLoops(peer) {
    const jobs = [1, 2, 3];
    const work = async () => { while (jobs.length > 0) { const job = jobs.shift(); await makeCalls(peer, 4 - job); this.log.push(job); } };
    return runAll(work, work);
  }
  abortWriteThatOvertakesTriedCall() {
    return runAll(() => tryCall(getRef(this)).setAndFail(), () => this.credit(10), async () => this.totals.set("ada", 1000));
  }
  abortLostUpdateInFailedCall(peer) { return tryCall(getRef(this)).payAndVerify(peer); }
  abortFailedAdditionBetweenTwoAdditions(peer) {
    this.stock.add(1);
    const borrow = async () => { this.stock.add(-1); await makeCalls(peer, 2); this.stock.add(1); };
    return runAll(borrow, async () => await tryCall(getRef(this)).addStock(-1));
  }
}
