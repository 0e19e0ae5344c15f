use vatline_model::{ErrorCode, Execution, InvocationKind, TimelineId};
use vatline_value::Value;

use crate::harness::*;

const APPLICATION: &str = "
class Peer extends Persistent {
  items: number[] = [];
  keep(items: number[]) { this.items = items; items.push(0); return this.items; }
  fail() { throw new Error('refused'); }
  async failLater() { await null; this.fail(); }
  callBack(root: Ref<Root>) { return root.increment(); }
  async spawn() { await null; return create(Peer, []); }
  private hidden() {}
  _internal() {}
  get accessor() { return 1; }
}
export default class Root extends Persistent {
  count = 0; gate: any;
  increment() { return ++this.count; }
  makePeer() { return create(Peer, [], { newVat: true }); }
  async copy() { const items = [1]; const peer = await this.makePeer(); (await peer.keep(items)).push(9); return [items, await peer.keep([2])]; }
  async reenter() { this.count = 5; await (await this.makePeer()).callBack(getRef(this)); return this.count; }
  async catchFailure() { try { await (await this.makePeer()).failLater(); } catch { return 'caught'; } }
  async settleFailure() { await Promise.allSettled([(await this.makePeer()).fail()]); }
  catchOwnException() { try { throw new Error('own'); } catch { return 'caught'; } }
  async forgetAwait() { (await this.makePeer()).keep([]); }
  async forgetRejection() { Promise.reject(new Error('unhandled')); }
  async handleRejection() { const promise = Promise.reject(1); await this.makePeer(); return promise.catch(() => 'handled'); }
  throwString() { throw 'text'; }
  awaitForever() { return new Promise(() => {}); }
  async place() { const [a, b] = await Promise.all([this.makePeer(), this.makePeer()]);
    return Promise.all([a.spawn(), b.spawn(), create(Peer, [], { near: a }), create(Peer, [])]); }
  async compare() { const peer = await this.makePeer(); const narrow = await facet(peer, []);
    return [structuredClone([peer])[0] === peer, narrow === peer, isSameObject(narrow, peer), isSameObject(peer, getRef(this))]; }
  async callByName(name: string) { return ((await this.makePeer()) as any)[name](); }
  wait() { return new Promise((resolve) => { this.gate = resolve; }); }
  open() { this.gate(7); this.gate = undefined; }
  sharePromise() { return Promise.all([getRef(this).wait(), getRef(this).open()]); }
  notify(peer: Ref<Peer>) { send(peer).keep([1]); send(peer, { delayMs: 50 }).keep([2]); }
  async notifyWrongly() { send(await this.makePeer() as any).keep('text'); }
  typed(_amount: number, _options?: { tags: string[]; mode: 'a' | 'b' }, ..._peers: Ref<Peer>[]) {}
}";

#[test]
fn values_pass_by_copy_and_calls_reenter() {
    let mut harness = Harness::new(APPLICATION);
    harness.expect_result("copy", "[[1], [2, 0]]");
    harness.expect_result("reenter", "6");
    harness.expect_result("compare", "[true, false, true, false]");
}

#[test]
fn concurrent_calls_run_one_after_another() {
    let mut harness = Harness::new(
        "class Ledger extends Persistent {
           totals = new PersistentMap<string, number>();
           async credit(amount: number) { this.totals.set('k', ((await this.totals.get('k')) ?? 0) + amount); }
           getTotal() { return this.totals.get('k'); }
         }
         class Agent extends Persistent {
           async forward(ledger: Ref<Ledger>, amount: number) { await null; await ledger.credit(amount); }
         }
         class Right extends Persistent {
           isSold = false;
           async buy(ledger: Ref<Ledger>) { if (this.isSold) throw new Error('sold'); await ledger.credit(1); this.isSold = true; }
         }
         export default class Root extends Persistent {
           async payDirectly() {
             const ledger = await create(Ledger, []);
             return (await Promise.all([ledger.credit(700), ledger.credit(300), ledger.getTotal()]))[2];
           }
           async payThroughAgents() {
             const [ledger, first, second] = await Promise.all([create(Ledger, []), create(Agent, []), create(Agent, [])]);
             return (await Promise.all([first.forward(ledger, 700), second.forward(ledger, 300), ledger.getTotal()]))[2];
           }
           async buyTwice() {
             const [ledger, right] = await Promise.all([create(Ledger, []), create(Right, [])]);
             await Promise.all([right.buy(ledger), right.buy(ledger)]);
           }
         }",
    );
    harness.expect_result("payDirectly", "1000");
    harness.expect_result("payThroughAgents", "1000");
    harness.expect_failure("buyTwice", ErrorCode::ApplicationError, "sold");
}

#[test]
fn failures_abort_even_if_caught() {
    let mut harness = Harness::new(APPLICATION);
    harness.expect_failure("catchFailure", ErrorCode::ApplicationError, "refused");
    harness.expect_failure("settleFailure", ErrorCode::ApplicationError, "refused");
    harness.expect_failure("forgetAwait", ErrorCode::UnawaitedCall, "Root.forgetAwait");
    harness.expect_failure("forgetRejection", ErrorCode::ApplicationError, "unhandled");
    harness.expect_failure("throwString", ErrorCode::ApplicationError, "text");
    harness.expect_failure("awaitForever", ErrorCode::ApplicationError, "nothing can settle");
    harness.expect_failure("sharePromise", ErrorCode::ApplicationError, "nothing can settle");
    harness.expect_result("catchOwnException", r#""caught""#);
    harness.expect_result("handleRejection", r#""handled""#);
}

#[test]
fn stack_trace_has_source_positions_and_callers() {
    let stack = Harness::new(APPLICATION).call("catchFailure", &[]).unwrap_err().stack.unwrap();
    let lines: Vec<_> = stack.lines().map(str::trim).collect();
    assert!(lines[0].starts_with("at fail (app.ts:5:") && lines[1].starts_with("at failLater (app.ts:6:"), "{stack}");
    assert_eq!(lines[2..], ["in Peer.failLater", "in Root.catchFailure"]);
}

#[test]
fn objects_are_created_in_the_vat_of_the_running_object() {
    let peers = Harness::new(APPLICATION).call("place", &[]).unwrap();
    let timelines: Vec<_> =
        peers.as_array().unwrap().iter().map(|peer| peer.as_reference().unwrap().timeline).collect();
    assert_eq!(timelines, [2, 3, 2, 1].map(TimelineId));
}

#[test]
fn only_public_methods_are_callable() {
    let mut harness = Harness::new(APPLICATION);
    let peer = harness.call_for_reference("makePeer", &[]);
    for name in
        ["hidden", "_internal", "accessor", "items", "constructor", "toString", "__proto__", "migrate", "unknown"]
    {
        let execution = harness.execute(InvocationKind::Call, peer, name, &[]);
        assert!(matches!(execution, Execution::MethodMissing(_)), "name={name}, execution={execution:?}");
        expect_failure(harness.call("callByName", &[name.into()]), ErrorCode::MethodNotAllowed, name);
    }
}

#[test]
fn messages_keep_their_order_and_are_checked_at_the_sender() {
    let mut harness = Harness::new(APPLICATION);
    let peer = harness.call_for_reference("makePeer", &[]);
    harness.call("notify", &[Value::Reference(peer)]).unwrap();
    let messages: Vec<_> = (harness.store.messages.iter())
        .map(|(message, delay_ms)| {
            (message.target, &*message.method, Value::decode(&message.arguments).unwrap(), *delay_ms)
        })
        .collect();
    assert_eq!(messages, [(peer, "keep", parse_json("[[1]]"), 0), (peer, "keep", parse_json("[[2]]"), 50)]);
    harness.expect_failure("notifyWrongly", ErrorCode::InvalidArgument, "Peer.keep: items");
}

#[test]
fn guards_check_arguments() {
    let mut harness = Harness::new(APPLICATION);
    let [peer, root] = [harness.call_for_reference("makePeer", &[]), harness.root].map(Value::Reference);
    harness.call("typed", &[1.into()]).unwrap();
    harness.call("typed", &[1.into(), parse_json(r#"{"tags": ["x"], "mode": "a"}"#), peer.clone()]).unwrap();
    for (arguments, message) in [
        (vec!["5".into()], "Root.typed: _amount: expected number, got string"),
        (vec![], "expected number, got undefined"),
        (vec![1.into(), parse_json(r#"{"tags": [1], "mode": "a"}"#)], "_options.tags[0]: expected string, got number"),
        (vec![1.into(), parse_json(r#"{"tags": [], "mode": "c"}"#)], "_options.mode: expected"),
        (vec![1.into(), Value::Undefined, peer, root], "_peers[1]: expected Ref<Peer>, got Ref<Root>"),
    ] {
        expect_failure(harness.call("typed", &arguments), ErrorCode::InvalidArgument, message);
    }
    expect_failure(harness.call("increment", &[1.into()]), ErrorCode::InvalidArgument, "at most 0 arguments");
}

#[test]
fn the_arguments_of_a_call_are_one_value() {
    let mut harness = Harness::new(
        "class Order extends Persistent {
           constructor(private lines: any[], private linesById: Map<number, any>) { super(); }
           replace(lines: any[], _note: string, linesById: Map<number, any>) { Object.assign(this, { lines, linesById }); }
           update() { this.linesById.get(1).count += 4; return this.lines[0].count; }
         }
         export default class Root extends Persistent {
           async run() {
             const lines = [{ count: 1 }], linesById = new Map([[1, lines[0]]]);
             const order = await create(Order, [lines, linesById]), counts = [await order.update()];
             for (const target of [order, tryCall(order)]) {
               await target.replace(lines, '', linesById);
               counts.push(await order.update());
             }
             return [...counts, lines[0].count];
           }
           passFunction() { return create(Order, [[], new Map([[1, () => 0]])]); }
         }",
    );
    harness.expect_result("run", "[5, 5, 5, 1]");
    harness.expect_failure("passFunction", ErrorCode::InvalidValue, "Order.constructor: arguments[1]");
}
