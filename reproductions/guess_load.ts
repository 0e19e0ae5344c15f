// The application of guess_load.py. Its rows hold only numbers, so calls execute on guessed rows, and the numbers decide the control flow.
import { Counter, Persistent, PersistentList, create, send, tryCall, type Ref } from "vatline";

type Step = [operation: string, index: number, target: any, amount: number];

class TraceError extends Error {
  constructor(readonly data: number[][]) { super("requested failure"); }
}

export class Receipt extends Persistent {
  constructor(private total: number) { super(); }
  getState() { return this.total; }
}

export class Mailbox extends Persistent {
  entries = new PersistentList<[string, number]>();
  async receiveMessage(id: string, total: number) { await this.entries.append([id, total]); }
  getState() { return this.entries.slice(); }
}

export class Wallet extends Persistent {
  balance = new Counter(50, { min: 0 });
  addAmount(amount: number) { this.balance.add(amount); }
  getState() { return this.balance.get(); }
}

/** Has two registers. Each write increments the register's sequence number. */
export class Account extends Persistent {
  static version = 1;
  sequence0 = 0; value0 = 50; sequence1 = 0; value1 = 50;
  protected migrate(_fromVersion: number) {}
  readRegister(register: number): number[] { return register ? [this.sequence1, this.value1] : [this.sequence0, this.value0]; }
  writeRegister(register: number, value: number) {
    if (register) { this.sequence1++; this.value1 = value; } else { this.sequence0++; this.value0 = value; }
    if (value < 0) throw new TraceError([]);
  }
  getState() { return [this.readRegister(0), this.readRegister(1)]; }
  runFixedSteps(id: string, steps: Step[]) { return this.runSteps(id, steps); }
  runOtherSteps(id: string, steps: Step[]) { return this.runSteps(id, steps); }

  /** `execute_steps` of guess_load.py is the model of this method. Returns the registers that it has read, its total and its receipts. */
  async runSteps(id: string, steps: Step[]): Promise<any> {
    const trace: number[][] = [], receipts: Ref<Receipt>[] = [];
    let total = 0;
    for (const [name, index, target, amount] of steps) {
      if (name.endsWith("IfOdd") && total % 2 === 0) continue;
      const operation = name.replace("IfOdd", "");
      if (operation === "stop") break;
      else if (operation === "throw") throw new TraceError(trace);
      else if (operation === "send") send(target as Ref<Mailbox>).receiveMessage(id, total);
      else if (operation === "create") receipts.push(await create(Receipt, [total], { near: target }));
      else if (operation === "add") await target.addAmount(amount);
      else if (operation === "addTotal") await target.addAmount(total % 30);
      else {
        const register = (operation === "select" ? total : amount) % 2;
        const [sequence, value] = await target.readRegister(register);
        trace.push([index, register, sequence, value]);
        if (operation === "debit" && value < amount) throw new TraceError(trace);
        if (operation === "debit") await target.writeRegister(register, value - amount);
        else if (operation === "tryDebit") total += Number((await tryCall(target as Ref<Account>).writeRegister(register, value - amount)).ok);
        else if (operation === "update" || operation === "select" || (operation === "updateLow" && value < 60)) await target.writeRegister(register, (value + total + amount) % 101);
        total += value + sequence;
      }
    }
    return [trace, total, receipts];
  }
}

export default class Root extends Persistent {
  createAccount(near: Ref<Account> | null) { return create(Account, [], near ? { near } : { newVat: true }); }
  createWallet(near: Ref<Account>) { return create(Wallet, [], { near }); }
  createMailbox(near: Ref<Account>) { return create(Mailbox, [], { near }); }
}
