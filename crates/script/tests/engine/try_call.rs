//! The cases of `tryCall` that the random programs in `model` do not have.

use vatline_model::{ErrorCode, KeySpace};

use crate::harness::*;

const APPLICATION: &str = "
class Peer extends Persistent {
  constructor(isRefused = false) { if (isRefused) throw new Error('refused'); super(); }
  async changeAndFail(root: Ref<Root>) { await root.change(); await create(Peer, [true]); }
  forgetRejection() { Promise.reject(new Error('unhandled')); }
  failWithPendingJob(root: Ref<Root>) { Promise.resolve().then(() => send(root).change()); throw new Error('early'); }
  forgetAwait(root: Ref<Root>) { root.change(); }
  recurse(): Promise<unknown> { return tryCall(getRef(this)).recurse(); }
  requireNumber(_: number) {}
}
export default class Root extends Persistent {
  peer: any; state: any = { list: [1, , 2], map: new Map([[1, [1]]]), set: new Set([1]), at: new Date(1), bytes: Uint8Array.of(1) };
  counter: any = new Counter(5); entries = new PersistentMap<number, number[]>();
  async link() { this.peer = await create(Peer, []); }
  change() {
    const { list, map, set, at, bytes } = this.state;
    list.fill(0).push(3); map.get(1).pop(); map.set(2, 2); set.clear(); at.setTime(2); bytes[0] = 2;
    delete this.state.list; this.state.added = 1; this.state = 0;
    (this as any).moved = this.counter; this.counter = undefined; this.entries.delete(1);
    destroy(this);
  }
  async undoChange() {
    const { state, counter } = this, { ok } = await tryCall(this.peer).changeAndFail(getRef(this));
    return [ok, state === this.state, await counter.get()];
  }
  async loseWrite() { const entry = [0]; this.entries.set(1, entry); await this.undoChange(); entry[0]++; }
  async tryMethod(name: string) {
    const own = Promise.reject(), args = (Peer.prototype as any)[name].length > 0 ? [getRef(this)] : [];
    const { error } = await tryCall(this.peer)[name](...args);
    return own.catch(() => error.code);
  }
}";

#[test]
fn failed_call_leaves_the_objects_of_its_caller_unchanged() {
    let mut harness = Harness::new(APPLICATION);
    harness.expect_success("link");
    let rows = harness.store.rows.clone();
    harness.expect_result("undoChange", "[false, true, 5]");
    assert_eq!((harness.count_rows(KeySpace::Object), &harness.trace.writes), (2, &Vec::new()));
    assert_eq!(harness.store.rows, rows);
    harness.expect_failure("loseWrite", ErrorCode::InvalidValue, "Root.entries[1]");
}

#[test]
fn only_failures_of_the_call_itself_are_returned() {
    let mut harness = Harness::new(APPLICATION);
    harness.expect_success("link");
    let mut try_method = |name: &str| harness.call("tryMethod", &[name.into()]);
    expect_json(try_method("forgetRejection"), r#""application_error""#);
    expect_json(try_method("failWithPendingJob"), r#""application_error""#);
    expect_json(try_method("requireNumber"), r#""invalid_argument""#);
    expect_failure(try_method("forgetAwait"), ErrorCode::UnawaitedCall, "Peer.forgetAwait");
    expect_failure(try_method("recurse"), ErrorCode::LimitExceeded, "");
    assert_eq!(harness.store.messages.len(), 0);
}

#[test]
fn thrown_error_keeps_its_name_and_data() {
    let mut harness = Harness::new(
        "class SoldOutError extends Error { data = { remaining: 0n }; }
         const withData = (data: unknown) => Object.assign(new Error('text'), { name: 'Custom', data });
         export default class Root extends Persistent {
           fail(index: number) {
             const unsendable = [getRef(this), 'vt1_secret', () => 1, 'x'.repeat(20_000)].map(withData);
             throw [new SoldOutError(), new TypeError(), withData([1]), { name: 'Plain', data: 2 }, 'text', ...unsendable][index];
           }
           tryToFail(index: number) { return tryCall(getRef(this)).fail(index); }
         }",
    );
    let sent = [
        r#"["SoldOutError",{"remaining":{"$bigint":"0"}}]"#,
        r#"["TypeError",null]"#,
        r#"["Custom",[1]]"#,
        r#"["Plain",2]"#,
        "[null,null]",
    ];
    for (index, expected) in (0..).zip(sent.into_iter().chain([r#"["Custom",null]"#; 4])) {
        let direct = vatline_value::describe_failure(&harness.call("fail", &[index.into()]).unwrap_err());
        let tried = harness.call("tryToFail", &[index.into()]).unwrap()["error"].to_json();
        for error in [direct, tried] {
            assert_eq!(serde_json::json!([error["name"], error["data"]]).to_string(), expected);
            assert_eq!(error["message"].to_string().contains("data is omitted"), index >= sent.len() as i32);
        }
    }
}

#[test]
fn an_undone_call_does_not_disturb_a_loop_of_its_caller() {
    for collection in ["new Map([[1, 1], [2, 2], [3, 3]])", "new Set([1, 2, 3])"] {
        for change in ["has(key)", "delete(key)", "delete(1)", "delete(3)", "clear()"] {
            let mut harness = Harness::new(&format!(
                "export default class Root extends Persistent {{
                   keys: any = {collection};
                   fail(key: number) {{ this.keys.{change}; throw new Error(); }}
                   async run() {{
                     const visited = [];
                     for (const key of this.keys.keys()) {{
                       if (visited.push(key) > 9) break;
                       await tryCall(getRef(this)).fail(key);
                     }}
                     return [visited, [...this.keys.values()].filter((key) => this.keys.has(key)), this.keys.size];
                   }}
                 }}"
            ));
            harness.expect_result("run", "[[1, 2, 3], [1, 2, 3], 3]");
        }
    }
}

#[test]
fn freezing_and_sealing_are_undone() {
    for (value, expected) in [("{ 0: 1 }", r#"{"0": 1, "1": 3}"#), ("[1]", "[1, 3]")] {
        for restriction in ["freeze", "seal", "preventExtensions"] {
            let mut harness = Harness::new(&format!(
                "export default class Root extends Persistent {{
                   terms: any = {value}; sealed: any;
                   fail() {{ this.terms[0] = this.terms[2] = this.sealed[0] = 2; Object.{restriction}(this.terms); throw new Error(); }}
                   async run() {{
                     const {{ terms }} = this;
                     this.sealed = Object.seal({value});
                     await tryCall(getRef(this)).fail();
                     terms[1] = 3;
                     return [terms, this.sealed[0], Object.isSealed(this.sealed)];
                   }}
                 }}"
            ));
            harness.expect_result("run", &format!("[{expected}, 1, true]"));
        }
    }
}
