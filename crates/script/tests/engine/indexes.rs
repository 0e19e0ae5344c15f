//! The entries of an index agree with its members, through deploys and replaced references.

use vatline_bundle::{DeployMode, DeployPlan};
use vatline_model::{ErrorCode, Reference};
use vatline_value::Value;

use crate::{
    backfills::{build_application, describe_bundle},
    harness::*,
};

const METHODS: &str = "async join(index: Ref<Catalog>) { await this.joinIndex(index, getRef(this)); }
    leave(index: Ref) { return this.leaveIndex(index); }";

fn format_source(base: &str, members: &str) -> String {
    let methods = if base == "Indexed" { METHODS } else { "" };
    format!(
        "import {{ replaceRef }} from 'vatline'; import {{ Index, Indexed }} from 'vatline/indexes';
        export class Catalog extends Index<any> {{
          replaceReference() {{ return replaceRef(this); }}
          destroyIndex() {{ destroy(this); }}
          async listKeys(options = {{}}): Promise<unknown[]> {{
            const {{ items, cursor }} = await this.listPage({{ ...options, limit: 1 }});
            return [...items.map(({{ key }}) => key[0]), ...(cursor ? await this.listKeys({{ ...options, cursor }}) : [])];
          }}
        }}
        export class Item extends {base} {{
          {members} {methods}
          setField(name: string, value: unknown) {{ (this as any)[name] = value; }}
          deleteField(name: string) {{ delete (this as any)[name]; }}
          destroyItem() {{ destroy(this); }}
        }}
        export default class Root extends Persistent {{
          createIndex() {{ return create(Catalog, [{{ key: ['genre'] }}]); }}
          createItem() {{ return create(Item, []); }}
        }}"
    )
}

struct Fixture {
    harness: Harness,
    index: Reference,
    item: Reference,
}

impl Fixture {
    fn new(members: &str) -> Self {
        let mut harness = Harness::new(&format_source("Indexed", members));
        let [index, item] = ["createIndex", "createItem"].map(|method| harness.call_for_reference(method, &[]));
        Self { harness, index, item }
    }

    fn with_member(members: &str) -> Self {
        let mut fixture = Self::new(members);
        fixture.call_with_index("join");
        fixture
    }

    #[track_caller]
    fn call_item(&mut self, method: &str, arguments: &[Value]) {
        self.harness.call_on(self.item, method, arguments).unwrap();
    }

    #[track_caller]
    fn call_with_index(&mut self, method: &str) {
        self.call_item(method, &[self.index.into()]);
    }

    #[track_caller]
    fn set_genre(&mut self, genre: &str) {
        self.call_item("setField", &["genre".into(), genre.into()]);
    }

    #[track_caller]
    fn expect_keys(&mut self, expected_json: &str) {
        expect_json(self.harness.call_on(self.index, "listKeys", &[]), expected_json);
    }

    fn plan_deploy(&self, source: &str) -> DeployPlan {
        self.harness.plan_deploy(&build_application(source), DeployMode::Ordinary, &[]).unwrap()
    }
}

#[test]
fn a_member_can_declare_any_method() {
    let members = "genre = 'jazz'; updateMembership() { this.genre = 'pop'; } takeMembership() { this.genre = 'pop'; }";
    Fixture::with_member(members).expect_keys(r#"["jazz"]"#);
}

#[test]
fn only_a_field_can_be_indexed() {
    for members in ["get genre() { return 'jazz'; }", "genre() {}", "title = '';"] {
        let Fixture { mut harness, index, item } = Fixture::new(members);
        expect_failure(harness.call_on(item, "join", &[index.into()]), ErrorCode::ApplicationError, "no field genre");
    }
}

#[test]
fn a_deleted_field_has_no_entry() {
    for members in ["genre?: string;", "genre?: string = 'jazz';"] {
        let mut fixture = Fixture::with_member(members);
        fixture.set_genre("pop");
        fixture.call_item("deleteField", &["genre".into()]);
        fixture.expect_keys("[]");
        fixture.call_with_index("leave");
        fixture.call_with_index("join");
        fixture.set_genre("soul");
        fixture.expect_keys(r#"["soul"]"#);
    }
}

#[test]
fn a_join_that_throws_changes_no_membership() {
    let members = "genre: unknown = 'jazz'; async tryJoin(index: Ref<Catalog>) {
        this.genre = true; await this.joinIndex(index, getRef(this)).catch(() => {}); this.genre = 'pop'; }";
    let mut fixture = Fixture::new(members);
    fixture.call_with_index("tryJoin");
    fixture.expect_keys("[]");
    fixture.call_with_index("join");
    fixture.call_with_index("tryJoin");
    fixture.expect_keys(r#"["pop"]"#);
}

#[test]
fn joining_again_keeps_the_order_of_equal_keys() {
    let Fixture { mut harness, index, .. } = Fixture::new("genre = 'jazz';");
    let items = Vec::from_iter((0..20).map(|_| harness.call_for_reference("createItem", &[])));
    let [first_page, second_page] = [(); 2].map(|()| {
        items.iter().for_each(|&item| _ = harness.call_on(item, "join", &[index.into()]).unwrap());
        harness.call_on(index, "listPage", &[]).unwrap()
    });
    assert_eq!(first_page, second_page);
}

#[test]
fn pages_continue_after_a_key_of_the_maximal_size() {
    let (mut fixture, genre) = (Fixture::with_member("genre = 'b';"), "a".repeat(3980));
    fixture.item = fixture.harness.call_for_reference("createItem", &[]);
    fixture.set_genre(&genre);
    fixture.call_with_index("join");
    fixture.expect_keys(&format!(r#"["{genre}", "b"]"#));
}

#[test]
fn the_bounds_of_a_scan_can_be_longer_than_any_key() {
    let mut harness = Harness::new(
        "export default class Root extends Persistent {
          map = new PersistentMap<string | string[], number>();
          async countMismatches() {
            let count = 0;
            for (const [size, wrap] of [[4000, (text: string) => text], [3998, (text: string) => [text]]] as const) {
              const stem = 'b'.repeat(size - 1), texts = ['a', stem, stem + 'a', stem + 'b', stem + 'c', 'c'];
              texts.forEach((text, index) => this.map.set(wrap(text), index));
              for (const suffix of ['b', 'b\\0', 'bb', 'b\\uffff', 'b'.repeat(100_000)]) {
                const bound = stem + suffix, first = texts.findIndex((text) => text >= bound);
                const [after] = await this.map.scan({ start: wrap(bound), limit: 1 });
                const [before] = await this.map.scan({ end: wrap(bound), limit: 1, reverse: true });
                const prefixed = await this.map.scan({ prefix: wrap(bound) });
                count += Number(after[1] !== first || before[1] !== first - 1 || prefixed.length !== Number(suffix === 'b'));
              }
            }
            return count;
          }
        }",
    );
    harness.expect_result("countMismatches", "0");
}

#[test]
fn a_member_joins_or_leaves_with_the_current_reference_of_its_index() {
    for (method, expected) in [("join", r#"["pop"]"#), ("leave", "[]")] {
        let mut fixture = Fixture::with_member("genre = 'jazz';");
        fixture.index =
            fixture.harness.call_on(fixture.index, "replaceReference", &[]).unwrap().as_reference().unwrap();
        let result = fixture.harness.call_on(fixture.item, "destroyItem", &[]);
        expect_failure(result, ErrorCode::ReferenceRevoked, "Catalog");
        fixture.call_with_index(method);
        fixture.set_genre("pop");
        fixture.expect_keys(expected);
    }
}

#[test]
fn a_member_leaves_with_a_facet_that_can_only_read() {
    let mut fixture = Fixture::with_member("genre = 'jazz';");
    let reader = fixture.harness.call_on(fixture.index, "createReaderFacet", &[]).unwrap();
    fixture.call_item("leave", &[reader]);
    fixture.expect_keys("[]");
}

#[test]
fn a_member_outlasts_its_index() {
    let steps: [fn(&mut Fixture); 3] = [
        |fixture| fixture.set_genre("pop"),
        |fixture| fixture.call_with_index("leave"),
        |fixture| fixture.call_item("destroyItem", &[]),
    ];
    for step in steps {
        let mut fixture = Fixture::with_member("genre = 'jazz';");
        fixture.harness.call_on(fixture.index, "destroyIndex", &[]).unwrap();
        step(&mut fixture);
    }
}

#[test]
fn a_deploy_that_takes_an_indexed_field_from_a_member_is_refused_and_leaves_no_entry_without_a_dry_run() {
    let format_version = |members: &str, steps: &str| format!("{members} static migrations = {{ 2() {{ {steps} }} }};");
    let removal = "delete (this as any).genre;";
    let exit = format_version("genre = 'jazz';", "delete (this as any).indexMemberships;");
    for (source, expected_keys) in [
        (format_source("Indexed", &format_version("", removal)), "[]"),
        (format_source("Indexed", &format_version("genre() {}", removal)), "[]"),
        (format_source("Indexed", &format_version("get genre() { return 'jazz'; }", removal)), r#"["jazz"]"#),
        (format_source("Persistent", &exit), "[]"),
    ] {
        let mut fixture = Fixture::with_member("genre = 'jazz';");
        let plan = fixture.plan_deploy(&source);
        let failure = fixture.harness.perform_dry_run(&plan).unwrap_err();
        assert!(failure.message.contains("leaveIndex"), "{failure:?}");
        fixture.call_with_index("leave");
        fixture.harness.perform_dry_run(&plan).unwrap();

        fixture.call_with_index("join");
        fixture.harness.install_application(plan.application);
        fixture.harness.finish_backfill().unwrap();
        fixture.expect_keys(expected_keys);
        fixture.call_item("setField", &["note".into(), "a".into()]);
        fixture.call_item("destroyItem", &[]);
        fixture.expect_keys("[]");
    }
}

#[test]
fn a_destroyed_index_refuses_no_deploy() {
    for (base, members) in [
        ("Indexed", "static migrations = { 2() { delete (this as any).genre; } };"),
        ("Persistent", "genre = 'jazz'; static migrations = { 2() { delete (this as any).indexMemberships; } };"),
    ] {
        let mut fixture = Fixture::with_member("genre = 'jazz';");
        fixture.harness.call_on(fixture.index, "destroyIndex", &[]).unwrap();
        let plan = fixture.plan_deploy(&format_source(base, members));
        fixture.harness.perform_dry_run(&plan).unwrap();
        fixture.harness.install_application(plan.application);
        fixture.harness.finish_backfill().unwrap();
        fixture.call_item("destroyItem", &[]);
    }
}

#[test]
fn the_migration_of_an_index_can_change_the_member_whose_update_starts_it() {
    for (step, expected_keys) in [
        ("await item.setField('genre', 'soul');", r#"["soul"]"#),
        ("await item.setField('genre', 'jazz');", r#"["jazz"]"#),
        ("await item.setField('genre', 'soul'); await item.join(getRef(this));", r#"["soul"]"#),
        ("await item.join(getRef(this)); await item.setField('genre', 'soul');", r#"["soul"]"#),
        ("await item.leave(getRef(this));", "[]"),
    ] {
        let mut fixture = Fixture::with_member("genre = 'jazz';");
        let migration = format!(
            "static migrations = {{ async 2() {{ for (const {{ ref: item }} of (await this.listPage()).items) {{ {step} }} }} }};"
        );
        let source = format_source("Indexed", "genre = 'jazz'; static migrations = { 2() { this.genre = 'pop'; } };");
        let plan = fixture.plan_deploy(&source.replace("destroyIndex()", &format!("{migration} destroyIndex()")));
        fixture.harness.install_application(plan.application);
        fixture.harness.upgrade_object(fixture.item).unwrap();
        fixture.expect_keys(expected_keys);
        fixture.call_item("destroyItem", &[]);
        fixture.expect_keys("[]");
    }
}

#[test]
fn known_issue_an_edit_of_an_accessor_that_an_earlier_release_has_indexed_leaves_stale_entries() {
    let members = "get genre() { return 'jazz'; }";
    let (mut fixture, mut bundle) = (Fixture::new(members), compile_source(&format_source("Indexed", members)));
    // Release 0.4.0 takes an accessor for a field.
    for module in &mut bundle.modules {
        module.code = module.code.replace("isField(this, name)", "name in this");
    }
    let plan = fixture.harness.plan_deploy(&describe_bundle(&bundle), DeployMode::Ordinary, &[]).unwrap();
    fixture.harness.install_application(plan.application);
    fixture.call_with_index("join");

    fixture.harness.deploy(&format_source("Indexed", &members.replace("jazz", "pop")));
    fixture.harness.finish_backfill().unwrap();
    fixture.expect_keys(r#"["jazz"]"#);
    fixture.call_item("setField", &["note".into(), "a".into()]);
    fixture.expect_keys(r#"["pop"]"#);
}
