//! Random programs, and their TypeScript.
//!
//! A method folds everything that it observes into the variable `state`, which it returns. `state` also chooses keys and
//! amounts, so any difference in order or visibility spreads to the results.

use std::fmt::Write;

use proptest::{collection::vec, prelude::*, sample::select};

pub const OBJECT_COUNT: usize = 4;
/// A method calls only methods of the next level.
pub const LEVEL_COUNT: usize = 3;
pub const METHODS_PER_LEVEL: usize = 3;
pub const KEY_COUNT: i64 = 5;
pub const MAX_COUNT: i64 = 60;
pub const MODULUS: i64 = 1009;
/// A statement that ends a transaction or an object takes effect for one state in this many.
pub const RARITY: i64 = 8;

#[derive(Clone, Debug)]
pub struct Program {
    /// By level, and then by index.
    pub methods: Vec<Vec<Vec<Statement>>>,
    /// It is at level 0.
    pub migration: Vec<Statement>,
}

#[derive(Clone, Copy, Debug)]
pub enum Target {
    Object(usize),
    /// The facet that the running object created last, or else the object itself.
    Grant,
}

#[derive(Clone, Copy, Debug)]
pub struct Call {
    pub target: Target,
    pub method_index: usize,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum CallStyle {
    InSequence,
    PromiseAll,
    AwaitedInReverse,
    /// Async callbacks, each of which changes a field after its call.
    Callbacks,
}

#[derive(Clone, Debug)]
pub enum Statement {
    /// Reads a field, makes the calls, and writes the field.
    Calls(CallStyle, Vec<Call>),
    Send(Call),
    /// Concurrent tried calls. The caller holds parts of its fields across them, and then changes those.
    TryCalls(Vec<Call>),
    GetStatus(Target),
    /// Creates a facet that allows the methods with an index below the count.
    Grant(Target, usize),
    Revoke,
    UpdateField,
    AddToCounter,
    GetCounter,
    SetCounter,
    UpdateEntry,
    SwapEntry,
    DeleteEntry,
    Scan {
        is_reverse: bool,
    },
    GetSize,
    ReplaceMap,
    Append,
    Slice,
    PushItem,
    ShiftItem,
    ChangeLatestItem,
    SumItems,
    LoseWrite,
    Throw,
    Destroy,
}

fn generate_statement(level: usize) -> BoxedStrategy<Statement> {
    use {CallStyle::*, Statement::*};
    let local = prop_oneof![
        8 => select(vec![UpdateField, AddToCounter, GetCounter, SetCounter, Append, Slice]),
        8 => select(vec![UpdateEntry, UpdateEntry, SwapEntry, DeleteEntry, GetSize]),
        2 => any::<bool>().prop_map(|is_reverse| Scan { is_reverse }),
        5 => select(vec![PushItem, ShiftItem, ChangeLatestItem, SumItems]),
        2 => select(vec![Revoke, Revoke, ReplaceMap, LoseWrite, Throw, Destroy]),
    ];
    if level + 1 == LEVEL_COUNT {
        return local.boxed();
    }
    let target = || prop_oneof![4 => (0..OBJECT_COUNT).prop_map(Target::Object), 1 => Just(Target::Grant)];
    let call = || (target(), 0..METHODS_PER_LEVEL).prop_map(|(target, method_index)| Call { target, method_index });
    let style = select(vec![InSequence, PromiseAll, PromiseAll, AwaitedInReverse, Callbacks]);
    prop_oneof![
        10 => local,
        6 => (style, vec(call(), 1..4)).prop_map(|(style, calls)| Calls(style, calls)),
        3 => vec(call(), 1..3).prop_map(TryCalls),
        1 => target().prop_map(GetStatus),
        1 => call().prop_map(Send),
        1 => (target(), METHODS_PER_LEVEL - 1..=METHODS_PER_LEVEL).prop_map(|(target, count)| Grant(target, count)),
    ]
    .boxed()
}

pub fn generate_program() -> impl Strategy<Value = Program> {
    let levels = (0..LEVEL_COUNT).map(|level| vec(vec(generate_statement(level), 1..6), METHODS_PER_LEVEL));
    (Vec::from_iter(levels), vec(generate_statement(0), 0..4))
        .prop_map(|(methods, migration)| Program { methods, migration })
}

pub fn format_method_name(level: usize, index: usize) -> String {
    format!("level{level}method{index}")
}

impl Target {
    fn format(self) -> String {
        match self {
            Self::Object(index) => format!("this.peers[{index}]"),
            Self::Grant => "(this.grant ?? getRef(this))".into(),
        }
    }
}

impl Statement {
    fn format(&self, level: usize) -> String {
        let format_call = |receiver: String, call: &Call| {
            format!("{receiver}.{}(state)", format_method_name(level + 1, call.method_index))
        };
        // Reading the field after a call has been made would race with that call.
        let read_grant_first =
            |source: String| format!("const {{ grant }} = this; {}", source.replace("this.grant", "grant"));
        let source = match self {
            Self::Calls(style, calls) => {
                let calls = Vec::from_iter(calls.iter().map(|call| match style {
                    CallStyle::Callbacks => format!("() => {}", format_call(call.target.format(), call)),
                    _ => format_call(call.target.format(), call),
                }));
                let results = match style {
                    CallStyle::InSequence => format!("[await {}]", calls.join(", await ")),
                    CallStyle::PromiseAll => format!("await Promise.all([{}])", calls.join(", ")),
                    CallStyle::AwaitedInReverse => format!("await awaitInReverse([{}])", calls.join(", ")),
                    CallStyle::Callbacks => format!(
                        "await Promise.all([{}].map(async (call) => this.total = mix(await call(), this.total)))",
                        calls.join(", ")
                    ),
                };
                let source = format!("this.total = state = mix(this.total, ...{results});");
                return if *style == CallStyle::InSequence { source } else { read_grant_first(source) };
            }
            Self::TryCalls(calls) => {
                let calls = calls.iter().map(|call| format_call(format!("tryCall({})", call.target.format()), call));
                return read_grant_first(format!(
                    "const {{ items }} = this, outcomes = await Promise.all([{}]);
                     state = mix(state, ...outcomes.map((outcome) => outcome.ok ? outcome.value : outcome.error.code.charCodeAt(0)));
                     items.push(this.latest = {{ count: state }});",
                    Vec::from_iter(calls).join(", ")
                ));
            }
            Self::GetStatus(target) => {
                return format!("state = mix(state, (await getRefStatus({})).length);", target.format());
            }
            Self::Send(call) => return format_call(format!("send({})", call.target.format()), call),
            Self::Grant(target, method_count) => {
                let names = (0..LEVEL_COUNT)
                    .flat_map(|level| (0..*method_count).map(move |index| format_method_name(level, index)));
                return format!("this.grant = await facet({}, {:?});", target.format(), Vec::from_iter(names));
            }
            Self::Scan { is_reverse } => {
                return format!(
                    "const entries = await this.entries.scan({{ start: getKey(state), limit: 2, reverse: {is_reverse} }});
                     state = mix(state, ...entries.flatMap(([key, entry]) => [key, entry.count]));"
                );
            }
            Self::Revoke => "if (this.grant) await revoke(this.grant);",
            Self::UpdateField => "this.total = state = mix(this.total, state);",
            Self::AddToCounter => "this.counter.add(state % 21 - 10);",
            Self::GetCounter => "state = mix(state, await this.counter.get());",
            Self::SetCounter => "await this.counter.set(state % MAX_COUNT);",
            Self::UpdateEntry => {
                "const key = getKey(state), entry = await this.entries.get(key) ?? { count: 0 };
                 entry.count = state = mix(state, entry.count); this.entries.set(key, entry);"
            }
            Self::SwapEntry => {
                "const previous = this.entries.get(getKey(state)); this.entries.set(getKey(state), { count: state });
                 state = mix(state, (await previous)?.count ?? 0);"
            }
            Self::DeleteEntry => "this.entries.delete(getKey(state));",
            Self::GetSize => "state = mix(state, await this.entries.getSize());",
            Self::ReplaceMap => "this.entries = new PersistentMap();",
            Self::Append => "await this.log.append(state);",
            Self::Slice => "state = mix(state, ...await this.log.slice(-2));",
            Self::PushItem => "this.items.push(this.latest = { count: state });",
            Self::ShiftItem => "this.items.shift();",
            Self::ChangeLatestItem => "this.latest.count = state = mix(state, this.latest.count);",
            Self::SumItems => "state = mix(state, ...this.items.map((item) => item.count));",
            Self::LoseWrite => "if (isRare(state)) { const entry = [0]; await this.lost.append(entry); entry[0]++; }",
            Self::Throw => "if (isRare(state)) throw new Error('refused');",
            Self::Destroy => "if (isRare(state)) destroy(this);",
        };
        source.into()
    }
}

impl Program {
    pub fn format_source(&self, version: usize) -> String {
        let format_body = |statements: &[Statement], level| {
            String::from_iter(statements.iter().map(|statement| format!("  {{ {} }}\n", statement.format(level))))
        };
        let mut members = match version {
            1 => String::new(),
            _ => {
                let body = format_body(&self.migration, 0);
                format!("static migrations = {{ async {version}() {{ let state = {version} - 1;\n{body}}} }};\n")
            }
        };
        for (level, methods) in self.methods.iter().enumerate() {
            for (index, statements) in methods.iter().enumerate() {
                let (name, body) = (format_method_name(level, index), format_body(statements, level));
                writeln!(members, "async {name}(state: number) {{\n{body}  return state;\n}}").unwrap();
            }
        }
        let mut added_fields = String::new();
        for added_version in 2..=version {
            writeln!(members, "added{added_version} = {added_version};").unwrap();
            write!(added_fields, "this.added{added_version}, ").unwrap();
        }
        format!(
            "const MAX_COUNT = {MAX_COUNT};
             const mix = (...values: number[]) => values.reduce((state, value) => (state * 31 + value + 1) % {MODULUS});
             const getKey = (state: number) => state % {KEY_COUNT};
             const isRare = (state: number) => state % {RARITY} === 0;
             async function awaitInReverse(promises: Promise<number>[]) {{
               const results: number[] = [];
               for (const promise of promises.reverse()) results.unshift(await promise);
               return results;
             }}
             export default class Root extends Persistent {{
               async createPeers() {{
                 const peers: any[] = [await create(Peer, [])];
                 while (peers.length < {OBJECT_COUNT}) peers.push(await create(Peer, [], {{ newVat: peers.length > 1 }}));
                 for (const peer of peers) await peer.link(peers);
                 return peers;
               }}
             }}
             class Peer extends Persistent {{
               peers: any[] = []; grant: any; total = 0; counter = new Counter(MAX_COUNT / 2, {{ min: 0, max: MAX_COUNT }});
               entries = new PersistentMap<number, any>(); log = new PersistentList<number>();
               lost = new PersistentList<number[]>(); items: any[] = []; latest = {{ count: 0 }};
               link(peers: any[]) {{ this.peers = peers; }}
               async dump() {{
                 const entries = (await this.entries.scan()).flatMap(([key, entry]) => [key, entry.count]);
                 const scalars = [this.total, await this.counter.get(), await this.entries.getSize(), this.latest.count];
                 return [scalars, entries, await this.log.slice(), this.items.map((item) => item.count), [{added_fields}]];
               }}
               {members}
             }}"
        )
    }
}
