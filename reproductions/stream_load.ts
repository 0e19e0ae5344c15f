// The application of stream_load.py: an interpreter whose reads steer its later steps. Deploys replace VERSION.
import { Counter, Persistent, PersistentList, PersistentMap, create, destroy, facet, getRefStatus, revoke, send, tryCall } from "vatline";

const VERSION = 1;

function mixValue(state: any, value: number) { state.hash = (state.hash * 31 + value + 1000) % 1000003; }
function evaluateOperand(state: any, [kind, base, modulus]: any) {
  return base + (kind === "hash" ? state.hash % modulus : kind === "serial" ? state.serial % modulus : kind === "epoch" ? Math.floor(state.serial / 50) % modulus : 0);
}

export class Cell extends Persistent {
  scaledSerial = 0;
  x: any = 0;
  y: any = 0;
  stock = new Counter(10, { min: 0, max: 20 });
  total = new Counter(0);
  map = new PersistentMap<number, number>();
  other = new PersistentMap<number, number>();
  list = new PersistentList<number>();
  child: any = null;
  grant: any = null;
  padding = "";
  static nextMigrations = { 1() { this.scaledSerial = (this.scaledSerial / (VERSION - 1)) * VERSION; } };

  run0(refs: any, program: any) { return this.runProgram({ hash: 1, serial: 0 }, refs, program); }
  run1(refs: any, program: any) { return this.run0(refs, program); }
  run2(refs: any, program: any) { return this.run0(refs, program); }
  run3(refs: any, program: any) { return this.run0(refs, program); }
  run4(refs: any, program: any) { return this.run0(refs, program); }
  run5(refs: any, program: any) { return this.run0(refs, program); }
  handleMessage(state: any, refs: any, program: any) { return this.runProgram(state, refs, program); }
  getGrant() { return this.grant; }
  destroyCell() { destroy(this); }
  async readPart(part: string) {
    if (part === "serial") return this.scaledSerial / VERSION;
    if (part === "fields") return [this.x, this.y, (this as any).z ?? -1, this.padding.length];
    if (part === "counters") return [await this.stock.get(), await this.total.get()];
    if (part === "map") return [await this.map.scan({ limit: 3 }), await this.map.scan({ limit: 3, reverse: true })];
    if (part === "size") return await this.map.getSize();
    if (part === "list") return [await this.list.getLength(), await this.list.slice(-2)];
    return [await this.map.scan({}), await this.other.scan({}), await this.list.slice()];
  }
  async readParts(reads: any) { return await Promise.all(reads.map(([ref, part]: any) => ref.readPart(part))); }

  async runProgram(state: any, refs: any, program: any): Promise<any> {
    // oxlint-disable-next-line typescript/no-this-alias -- the alias only drops the type
    const self: any = this;
    for (const [name, first, second, third] of program) {
      const evaluate = (operand: any) => evaluateOperand(state, operand);
      const select = () => refs[evaluate(first) % refs.length];
      switch (name) {
        case "next": this.scaledSerial += VERSION; state.serial = this.scaledSerial / VERSION; mixValue(state, state.serial); break;
        case "peek": state.serial = this.scaledSerial / VERSION; mixValue(state, state.serial); break;
        case "get": mixValue(state, self[first] ?? -1); break;
        case "set": self[first] = evaluate(second); break;
        case "unset": delete self.z; break;
        case "keys": mixValue(state, Object.keys(this).includes("z") ? 1 : 0); break;
        case "pad": this.padding = String(state.hash % 10).repeat(evaluate(first)); break;
        case "add": self[first].add(evaluate(second)); break;
        case "count": mixValue(state, Math.abs(await self[first].get())); break;
        case "reset": await self[first].set(evaluate(second)); break;
        case "recount": this.stock = new Counter(evaluate(first), { min: 0, max: 20 }); break;
        case "lookup": mixValue(state, (await this.map.get(evaluate(first))) ?? -1); break;
        case "insert": this.map.set(evaluate(first), state.hash); break;
        case "remove": this.map.delete(evaluate(first)); break;
        case "size": mixValue(state, await this.map.getSize()); break;
        case "scan":
          for (const [key, value] of await this.map.scan(third ? { end: evaluate(first), limit: second, reverse: true } : { start: evaluate(first), limit: second })) mixValue(state, key + value);
          break;
        case "pop":
          for (const [key, value] of await this.map.scan({ limit: first, reverse: second })) { mixValue(state, key + value); this.map.delete(key); }
          break;
        case "clear": this.map = new PersistentMap(); break;
        case "swap": { const [map, other] = [this.map, this.other]; this.map = other; this.other = map; break; }
        case "append": await this.list.append(state.hash); break;
        case "slice": for (const value of await this.list.slice(-first)) mixValue(state, value); break;
        case "call": state = await select().runProgram(state, refs, second); break;
        case "try": {
          const outcome = await (tryCall(select()) as any).runProgram(state, refs, second);
          if (outcome.ok) state = outcome.value; else mixValue(state, outcome.error.data ?? outcome.error.code.length);
          break;
        }
        case "if": state = await this.runProgram(state, refs, evaluate(first) === 0 ? second : third); break;
        case "throw": throw Object.assign(new Error("thrown by the program"), { data: state.hash });
        case "send": (send(select(), { delayMs: third }) as any).handleMessage(state, refs, second); break;
        case "spawn": this.child = await create(Cell, [], second ? { newVat: true } : { near: select() }); break;
        case "child": if (this.child) state = await this.child.runProgram(state, [], first); break;
        case "status": if (this.child) mixValue(state, (await getRefStatus(this.child)).length); break;
        case "destroy": if (this.child) await this.child.destroyCell(); break;
        case "grant": this.grant = await facet(this, ["runProgram"]); break;
        case "revoke": if (this.grant) await revoke(this.grant); break;
        case "use": { const grant = await select().getGrant(); if (grant) state = await grant.runProgram(state, [], second); break; }
        case "burn": for (let index = 0; index < first; index++); break;
      }
    }
    return state;
  }
}

export default class Root extends Persistent {
  createCell(near: any) { return create(Cell, [], near ? { near } : { newVat: true }); }
}
