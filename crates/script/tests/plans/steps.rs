//! A statement of `migrate` runs once on each stored object, or the deploy needs a confirmation.

use crate::{
    harness::*,
    versions::{format_hierarchy, format_steps},
};

const STEP_2: &str = "if (from < 2) console.log('second');";
const STEP_3: &str = "if (from < 3) console.log('third');";

fn format_migration(statements: &[&str]) -> String {
    format!("migrate(from: number) {{ {} }}", statements.join(" "))
}

fn format_members(version: u32, statements: &[&str]) -> String {
    format!("static version = {version}; {}", format_migration(statements))
}

fn format_source(version: u32, statements: &[&str]) -> String {
    format_item(&format_members(version, statements))
}

#[test]
fn a_new_statement_needs_a_higher_version_or_a_confirmation() {
    let active = Deploy::new(&format_source(2, &[STEP_2]));
    for statements in [&[STEP_2, STEP_3][..], &[STEP_3], &[STEP_2, STEP_2]] {
        let source = format_source(2, statements);
        active.expect_refusal(&source, &[], "would not run on the stored objects; set `static version = 3` in Item");
        active.expect_refusal(&source, &["--hotfix"], "Item.migrate has a new statement");
        assert!(!active.deploy_source(&source, &["Item"]).has_backfill());
        assert_eq!(format_steps(&active.deploy_source(&format_source(3, statements), &[])), "Item(2)");
    }
    Deploy::new(&format_item("")).expect_refusal(
        &format_item(&format_migration(&[STEP_2])),
        &[],
        "Item.migrate is new",
    );
}

#[test]
fn deleted_and_reformatted_statements_need_nothing() {
    let cases = "switch (from) { case 1: console.log(1); case 2: console.log(2); }";
    let active = Deploy::new(&format_source(3, &[STEP_2, cases]));
    for statement in [
        "",
        "if ((from as any)\n<2) /* Comment. */ console.log(\"second\")",
        &cases.replace("case 1: console.log(1);", ""),
    ] {
        assert!(!active.deploy_source(&format_source(3, &[statement]), &[]).has_backfill());
    }
    active.expect_refusal(&format_source(3, &[&cases.replace("case 1", "case 3")]), &[], "has a new statement");
}

#[test]
fn a_new_statement_does_not_run_with_the_version_of_another_class() {
    let (old, new) = (format_members(2, &[STEP_2]), format_members(2, &[STEP_2, STEP_3]));
    let (active, raised) = (Deploy::new(&format_hierarchy(&old, &old)), format_members(3, &[STEP_3]));
    active.expect_refusal(&format_hierarchy(&new, &raised), &[], "Base.migrate has a new statement");
    active.expect_refusal(&format_hierarchy(&raised, &new), &[], "Item.migrate has a new statement");
    let backfilling = active.deploy_source(&format_hierarchy(&raised, &old), &[]);
    backfilling.expect_refusal(&format_hierarchy(&raised, &new), &["--hotfix"], "Item.migrate has a new statement");
}

#[test]
fn a_step_that_moves_to_a_class_with_a_lower_version_needs_a_confirmation() {
    let active = Deploy::new(&format_hierarchy(&format_members(3, &[STEP_3]), &format_members(2, &[STEP_2])));
    let source = format_hierarchy(&format_members(3, &[]), &format_members(2, &[STEP_2, STEP_3]));
    active.expect_refusal(&source, &[], "Item.migrate takes over a step of Base.migrate");
    active.deploy_source(&source, &["Item"]);
    let copy = format_hierarchy(&format_members(3, &[STEP_3]), &format_members(3, &[STEP_3]));
    active.expect_refusal(&copy, &[], "Item.migrate takes over a step of Base.migrate");
    active.deploy_source(&format_hierarchy(&format_members(3, &[STEP_2, STEP_3]), &format_members(2, &[])), &[]);
}

#[test]
fn a_hotfix_keeps_the_steps() {
    let active = Deploy::new(&format_source(2, &[STEP_2])).deploy_source(&format_source(3, &[STEP_2, STEP_3]), &[]);
    for source in [format_item("static version = 3;"), format_source(3, &[]), format_source(3, &[STEP_2])] {
        active.expect_refusal(&source, &["--hotfix"], "the hotfix removes a step of Item.migrate");
        active.deploy_source(&source, &["--hotfix", "Item"]);
    }
    active.deploy_source(&format_source(3, &[STEP_2, "if (from < 3) console.log('corrected');"]), &["--hotfix"]);
}

#[test]
fn a_hotfix_gives_a_subclass_the_version_that_its_objects_have_inherited() {
    let (base, migration) = (format_members(3, &[STEP_2, STEP_3]), format_migration(&[STEP_2, STEP_3]));
    let first = Deploy::new(&format_hierarchy(&format_members(2, &[STEP_2]), ""));
    let active = first.deploy_source(&format_hierarchy(&base, ""), &[]);
    for (source, options, expected) in [
        (format_hierarchy(&base, &migration), &["--hotfix", "Item"][..], "Base(2) Item(2)"),
        (format_hierarchy("static version = 3;", &migration), &["--hotfix", "Base", "Item"], "Item(2)"),
    ] {
        active.expect_refusal(&source, &["--hotfix"], "adds the steps of Item.migrate with fromVersion=2");
        let hotfix = active.deploy_source(&source, options);
        assert_eq!(format_steps(&hotfix), expected);
        assert_eq!(format_steps(&hotfix.deploy_source(&source, &["--hotfix"])), expected);
    }
}

#[test]
fn a_revert_raises_the_version_of_each_class_with_a_step() {
    let format_classes =
        |item: &str, wallet: &str| format!("{} class Wallet extends Persistent {{ {wallet} }}", format_item(item));
    let (migrated, reverted) = (format_members(2, &[STEP_2]), format_members(3, &[STEP_3]));
    let backfilling = Deploy::new(&format_classes("", "")).deploy_source(&format_classes(&migrated, &migrated), &[]);
    for active in [backfilling.clone(), backfilling.finish_backfill()] {
        for wallet in ["static version = 2;", &migrated, &format_members(2, &[STEP_3])] {
            let source = format_classes(&reverted, wallet);
            active.expect_refusal(&source, &["--revert"], "the revert keeps Wallet.version");
            active.deploy_source(&source, &["--revert", "Wallet"]);
        }
        let source = format_classes(&reverted, &reverted);
        active.deploy_source(&source, &["--revert"]).deploy_source(&source, &["--revert"]);
    }
}

#[test]
fn a_disabled_call_of_a_base_class_without_a_step_needs_a_confirmation() {
    let base = format_members(2, &[STEP_2]);
    for active in [Deploy::new(&format_item("")), Deploy::new(&format_hierarchy(&base, "static version = 1;"))] {
        for call in ["super.migrate(from);", "super.migrate.apply(this, [from]);"] {
            let source = format_hierarchy(&base, &format_members(2, &[call]));
            active.expect_refusal(&source, &[], "`super.migrate` in Item does nothing, and Base.migrate would not run");
        }
    }
    let active = Deploy::new(&format_hierarchy(&base, &format_members(2, &["super.migrate(from);"])));
    let item = format_members(3, &["super.migrate(from);", STEP_3]);
    active.deploy_source(&format_hierarchy(&format_members(3, &[STEP_3]), &item), &[]);
    active.deploy_source(&format_hierarchy(&base, &format_members(3, &[STEP_3])), &[]);
    let source = format_hierarchy(&base, &item);
    active.deploy_source(&source, &["Item"]).deploy_source(&source, &["--hotfix"]);
}

#[test]
fn a_base_class_without_a_version_runs_its_new_statement_through_a_subclass() {
    let active = Deploy::new(&format_hierarchy(&format_migration(&[STEP_2]), "static version = 2;"));
    let base = format_migration(&[STEP_2, STEP_3]);
    active.deploy_source(&format_hierarchy(&base, "static version = 3;"), &[]);
    active.deploy_source(&format_hierarchy(&base, &format_members(3, &["super.migrate(from);"])), &[]);
    active.expect_refusal(&format_hierarchy(&base, &format_members(3, &[])), &[], "Base.migrate has a new statement");
}

#[test]
fn the_statements_in_a_bundle_of_release_0_4_are_compared() {
    let active = Deploy::from_application(load_application(include_bytes!("releases/steps-0.4.0.bin")[..].into()), 1);
    // The command has added the classes of jobs.
    let source = &add_query_list(concat!(include_str!("releases/steps.ts"), "// startJob"));
    active.deploy_source(source, &[]);
    active.expect_refusal(&source.replace("fromVersion < 4", "fromVersion < 5"), &[], "has a new statement");
}

#[test]
fn whitespace_in_a_literal_and_a_call_of_another_base_method_are_edits() {
    for (old, new) in [
        ("console.log('');", "console.log(' ');"),
        ("console.log(`${from}${from}`);", "console.log(`${from} ${from}`);"),
        ("console.log(/ab/);", "console.log(/a b/);"),
        ("", "super.migrateToCents();"),
    ] {
        let [old, new] =
            [old, new].map(|step| format_hierarchy("migrateToCents() {}", &format_members(2, &[STEP_2, step])));
        Deploy::new(&old).expect_refusal(&new, &[], "Item.migrate has a new statement");
    }
}

#[test]
fn a_new_statement_under_the_condition_of_a_finished_step_needs_a_confirmation() {
    for step in [
        "if (from < 2) { console.log(1); ADDITION }",
        "if (2 > from && this.isOpen) { console.log(1); ADDITION }",
        "if (from === 1) { console.log(1); ADDITION } else if (!(from >= 1)) console.log(0);",
        "switch (from) { case 1: console.log(1); ADDITION }",
        "if (from >= 2) return; console.log(1); ADDITION",
    ] {
        let [old, new] = ["", "console.log(2);"].map(|addition| step.replace("ADDITION", addition));
        let (active, source) = (Deploy::new(&format_source(2, &[&old])), format_source(3, &[&new]));
        active.expect_refusal(&format_source(2, &[&new]), &[], "with that code under `if (fromVersion < 3)`");
        active.expect_refusal(&source, &[], "whose condition is false for the stored objects");
        active.deploy_source(&source, &["Item"]);
        let backfilling = active.deploy_source(&format_source(3, &[STEP_3, &old]), &[]);
        backfilling.expect_refusal(&format_source(3, &[STEP_3, &new]), &["--hotfix"], "whose condition is false");
        Deploy::new(&format_item(""))
            .deploy_source(&format_source(2, &[&old]), &[])
            .deploy_source(&format_source(2, &[&new]), &["--hotfix"]);
    }
    let active = Deploy::new(&format_source(2, &[STEP_2]));
    for step in [
        "if (from < 2 || this.isOpen) console.log(2);",
        "if (from < 2) console.log(2); else console.log(3);",
        "switch (from) { case 2: console.log(2); case 1: console.log(1); }",
        "if (from >= 3) return; console.log(2);",
        "if (from < Item.version) console.log(2);",
    ] {
        active.deploy_source(&format_source(3, &[STEP_2, step]), &[]);
    }
}

#[test]
fn a_kept_statement_without_a_condition_needs_a_confirmation_to_run_again() {
    let step = "console.log('second');";
    let (active, source) = (Deploy::new(&format_source(2, &[step])), format_source(3, &[step, STEP_3]));
    active.expect_refusal(&source, &[], "keeps a statement without a condition on fromVersion");
    active.deploy_source(&source, &["Item"]).deploy_source(&source, &["--hotfix"]);
    active.deploy_source(&format_source(3, &[STEP_3]), &[]);
    active.deploy_source(&format_source(3, &[step]), &[]);
    let required_field = format_source(3, &[step])
        .replace("static version", "constructor(public a: number) { super(); } static version");
    active.expect_refusal(&required_field, &[], "keeps a statement without a condition on fromVersion");
    active.deploy_source(&format_source(3, &[STEP_2, STEP_3]), &["Item"]);
    for step in [
        "const old = this as any; if (from < 2) console.log(old);",
        "const isOld = from < 2; if (isOld) console.log(1);",
        "if (from > 1) return; console.log(1);",
    ] {
        Deploy::new(&format_source(2, &[step])).deploy_source(&format_source(3, &[STEP_3, step]), &[]);
    }
}

#[test]
fn optional_braces_and_the_name_of_the_parameter_are_no_edits() {
    let step = "if (from < 2) for (const a of [1]) if (a) console.log(a); else console.log(from);";
    let active = Deploy::new(&format_source(2, &[step, STEP_2]));
    let braced = "if (from < 2) { for (const a of [1]) { if (a) { console.log(a); } else { console.log(from); } } }";
    active.deploy_source(&format_source(2, &[braced, STEP_2]).replace("from", "fromVersion"), &[]);
    let moved = "if (from < 2) { for (const a of [1]) if (a) console.log(a); } else console.log(from);";
    active.expect_refusal(&format_source(2, &[moved, STEP_2]), &[], "has a new statement");
}

#[test]
fn the_steps_in_a_function_that_receives_the_version_are_compared() {
    for (declarations, members) in [
        (
            "function convert(item: Item, from: number) { STEPS }",
            "migrate(version: number) { convert(this, version); }",
        ),
        ("const convert = (from: number) => { STEPS };", "migrate(version: number) { convert(version); }"),
        ("", "migrate(version: number) { this.#convert(version); } #convert(from: number) { STEPS }"),
        ("function convert(from: number) { STEPS }", "migrate(a: number) { this.b(a); } b(c: number) { convert(c); }"),
    ] {
        let format_steps = |version: u32, steps: &[&str]| {
            let item = format_item(&format!("static version = {version}; {members}"));
            format!("{declarations} {item}").replace("STEPS", &steps.concat())
        };
        let active = Deploy::new(&format_steps(2, &[STEP_2]));
        active.expect_refusal(&format_steps(2, &[STEP_2, STEP_3]), &[], "Item.migrate has a new statement");
        active.deploy_source(&format_steps(3, &[STEP_2, STEP_3]), &[]);
        active.deploy_source(&format_steps(2, &[STEP_2, "console.log(from);"]), &[]);
    }
}

const REPEATED_STEP: &str = "Item.migrate has a statement of a finished step that would run again";

#[test]
fn a_finished_step_under_a_condition_that_holds_again_needs_a_confirmation() {
    for step in [
        "if (from < BOUND) { this.count++; ADDITION }",
        "if (from < BOUND) this.count++; if (from < 3) { ADDITION }",
        "if (from + 1 === BOUND && this.isOpen) { this.count++; ADDITION }",
        "if (from < BOUND) for (const a of [1]) { this.count += a; ADDITION }",
        "if (from < BOUND) [1].forEach((a) => { this.count += a; ADDITION });",
        "if (from >= BOUND) return; this.count++; ADDITION",
        "try { if (from < BOUND) { this.count++; ADDITION } } catch {}",
        "switch (from) { case BOUND - 1: this.count++; ADDITION }",
        "if (from < BOUND) { ADDITION return this.convert(); }",
    ] {
        let [old, new] = [("2", ""), ("3", "this.total++;")]
            .map(|(bound, addition)| step.replace("BOUND", bound).replace("ADDITION", addition));
        let (active, source) = (Deploy::new(&format_source(2, &[&old])), format_source(3, &[&new]));
        active.expect_refusal(&source, &[], REPEATED_STEP);
        active.deploy_source(&source, &["Item"]).deploy_source(&source, &["--hotfix"]);
        active.deploy_source(&format_source(3, &[STEP_3]), &[]);
    }
    let active = Deploy::new(&format_source(2, &["this.count++;"]));
    active.expect_refusal(&format_source(3, &["if (from < 3) this.count++;", STEP_3]), &[], REPEATED_STEP);
}

#[test]
fn a_finished_step_whose_condition_follows_the_version_needs_a_confirmation() {
    for test in [
        "from < Item.version",
        "from < VERSION",
        "from <= 2",
        "(this.constructor as any).version > from && this.isOpen",
        "from === Item.version - 1",
    ] {
        let format_steps = |version: u32, test: &str, step: &str| {
            let migration = format_migration(&[&format!("if ({test}) this.count++;"), step]);
            format!("const VERSION = {version}; {}", format_item(&format!("static version = VERSION; {migration}")))
        };
        let source = format_steps(2, test, "");
        let active = Deploy::new(&format_item("")).deploy_source(&source, &[]).deploy_source(&source, &["--hotfix"]);
        let active = active.finish_backfill().deploy_source(&source, &[]);
        active.expect_refusal(&format_steps(3, test, STEP_3), &[], REPEATED_STEP);
        active.deploy_source(&format_steps(3, "from < 2", STEP_3), &["Item"]);
        active.deploy_source(&format_source(3, &[STEP_3]), &[]);
    }
}

#[test]
fn a_new_step_can_have_the_text_of_a_finished_step_that_stays() {
    for (old, new) in [
        ("if (from < 2) A", "if (from < 2) A if (from < 3) { A B }"),
        ("if (from < 1 + 1) A", "if (from < 1 + 1) A if (from < 3) { A B }"),
        ("if (from < 2) A", "if (from < 3) { if (from < 2) A B }"),
        (
            "if (from >= Item.version) return; if (from < 2) A",
            "if (from >= Item.version) return; if (from < 2) A if (from < 3) B",
        ),
        ("switch (from) { case 1: A break; }", "switch (from) { case 2: A B break; case 1: A break; }"),
        ("switch (from) { case 1: A break; }", "switch (from) { case 2: B break; case 1: A break; }"),
        ("if (from < 2) for (const a of [1]) { this.count += a; A }", "if (from < 3) for (const a of [1]) { B A }"),
        (
            "for (let v = from; v < Item.version; v++) { if (v === 1) A }",
            "for (let v = from; v < Item.version; v++) { if (v === 1) A if (v === 2) B }",
        ),
        // Without another change, it can only be meant to run again.
        ("if (from < 2) A", "if (from < 3) A"),
    ] {
        let [old, new] = [old, new].map(|step| step.replace('A', "this.count++;").replace('B', "this.total++;"));
        let source = format_source(3, &[&new]);
        Deploy::new(&format_source(2, &[&old])).deploy_source(&source, &[]).deploy_source(&source, &["--hotfix"]);
    }
    let [second, third, fourth] = [2, 3, 4].map(|bound| format!("if (from < {bound}) this.count++;"));
    let (active, addition) = (Deploy::new(&format_source(3, &[&second, &third])), "if (from < 4) this.total++;");
    active.deploy_source(&format_source(4, &[&third, &fourth, addition]), &[]);
    active.expect_refusal(&format_source(4, &[&second, &fourth, addition]), &[], REPEATED_STEP);
}

#[test]
fn a_hotfix_that_repeats_a_finished_step_needs_a_confirmation() {
    let step = "if (from < 2) this.count++;";
    let active = Deploy::new(&format_source(2, &[step])).deploy_source(&format_source(3, &[step, STEP_3]), &[]);
    let source = format_source(3, &[&step.replace('2', "3"), STEP_3]);
    active.expect_refusal(&source, &["--hotfix"], REPEATED_STEP);
    active.deploy_source(&source, &["--hotfix", "Item"]);
    active.deploy_source(&format_source(3, &[step, &STEP_3.replace("< 3", "=== 2")]), &["--hotfix"]);
}

fn format_step(version: u32, statements: &str) -> String {
    format_source(version, &[&format!("if (from < {version}) {{ {statements} }}")])
}

#[test]
fn a_new_step_can_share_a_log_line_a_helper_or_a_write_of_other_values_with_a_deleted_step() {
    for (step, old, new) in [
        (
            "for (const [key, old] of this.list()) { const price = PART; this.prices.set(key, price); }",
            "old * 9",
            "old + 1",
        ),
        ("const rate = PART; const price = this.price * rate; this.price = price;", "100", "2"),
        ("for (const line of PART) line.price *= 100;", "this.lines", "this.refunds"),
        ("PART.forEach((line) => { line.price *= 100; });", "this.lines", "this.refunds"),
        ("if (PART) this.discount = 5;", "this.isMember", "this.isStudent"),
        ("PART console.log('migrated');", "this.count++;", ""),
        ("PART console.log('migrated');", "", "this.count++;"),
        ("PART this.refresh();", "this.count++;", ""),
        ("PART this.#refresh(); logger.info('migrated'); return refresh(this);", "this.count++;", ""),
    ] {
        let [old, new] = [old, new].map(|part| step.replace("PART", part));
        let [old, new] = [format_step(2, &old), format_step(3, &format!("this.total++; {new}"))]
            .map(|source| source.replace("static version", "#refresh() {} static version"));
        Deploy::new(&old).deploy_source(&new, &[]);
    }
    let [old, new] = [(2, "isMember"), (3, "isStudent")].map(|(version, field)| {
        format_source(
            version,
            &[&format!("if (from < {version} && this.{field}) {{ this.discount = 5; this.{field} = false; }}")],
        )
    });
    Deploy::new(&old).deploy_source(&new, &[]);
    let guarded = |version, step| {
        format_source(
            version,
            &["if (from >= Item.version) return; if (from < 2) this.count++;", step, "this.refresh();"],
        )
    };
    Deploy::new(&guarded(2, "")).deploy_source(&guarded(3, "if (from < 3) this.total++;"), &[]);
}

#[test]
fn a_repeated_write_or_a_whole_repeated_step_needs_a_confirmation() {
    for (old, new) in [
        ("this.convert(); console.log('second');", "this.convert(); console.log('third');"),
        ("this.convert(); this.refresh();", "this.convert(); this.refresh();"),
        ("this.lines.push(1); this.unit = 1;", "this.lines.push(1); this.unit = 2;"),
        ("const unit = 1; this.count *= 9; this.unit = unit;", "const unit = 2; this.count *= 9; this.unit = unit;"),
        (
            "const rate = 9; if (this.isOpen) this.count *= rate;",
            "const a = 1, rate = 9; if (this.isOpen) this.count *= rate;",
        ),
        (
            "for (const line of this.lines) { console.log(line); line.price++; }",
            "for (const line of this.lines) line.price++;",
        ),
    ] {
        let (active, source) = (Deploy::new(&format_step(2, old)), format_step(3, &format!("{new} this.total++;")));
        active.expect_refusal(&source, &[], REPEATED_STEP);
        active.expect_refusal(&source, &[], "if the new step needs it too, confirm with `--accept-change Item`");
        active.deploy_source(&source, &["Item"]);
    }
}

/// Each deploy is accepted, and multiplies the stored values a second time.
#[test]
fn known_issue_a_raised_condition_repeats_an_edited_statement_or_one_with_an_indirect_condition() {
    for (step, addition) in [
        ("if (from < BOUND) this.line = { price: this.line.price * 100, ADDITION };", "currency: 'EUR'"),
        ("if (from < BOUND) this.lines.forEach((line) => (line.price *= 100 ADDITION));", ", line.currency = 'EUR'"),
        ("const isOld = from < BOUND; if (isOld) { this.price *= 100; ADDITION }", "this.total++;"),
        ("this.price *= from < BOUND ? 100 : 1; ADDITION", "if (from < 3) this.total++;"),
    ] {
        let [old, new] = [(2, ""), (3, addition)].map(|(version, addition)| {
            format_source(version, &[&step.replace("BOUND", &version.to_string()).replace("ADDITION", addition)])
        });
        Deploy::new(&old).deploy_source(&new, &[]);
    }
}

#[test]
fn the_steps_in_an_override_are_compared_for_the_objects_of_its_class() {
    let format_classes = |version: u32, steps: &[&str], further_class: &str| {
        let base = "migrate(from: number) { this.convert(from); this.#check(from); }
                    convert(from: number) {} #check(from: number) {}";
        let item = format!("static version = {version}; convert(from: number) {{ {} }}", steps.concat());
        format!("{} class Wallet extends Base {{}} {further_class}", format_hierarchy(base, &item))
    };
    let active = Deploy::new(&format_classes(2, &[STEP_2], ""));
    active.expect_refusal(&format_classes(2, &[STEP_2, STEP_3], ""), &[], "Base.migrate has a new statement");
    active.deploy_source(&format_classes(3, &[STEP_2, STEP_3], ""), &[]);
    let further_class = format!("class Card extends Base {{ convert(from: number) {{ {STEP_3} }} }}");
    active.deploy_source(&format_classes(2, &[STEP_2], &further_class), &[]);
    let private_method = format!("#check(from: number) {{ {STEP_3} }} static version");
    active.deploy_source(&format_classes(2, &[STEP_2], "").replace("static version", &private_method), &[]);
}

#[test]
fn the_steps_in_another_file_are_compared() {
    for (imports, class, other_file) in [
        (
            "import { convertItem as convert } from './other';",
            "class Item extends Persistent { static version = VERSION; migrate(from: number) { convert(this, from); } }",
            "export function convertItem(item: unknown, from: number) { STEPS }",
        ),
        (
            "import * as steps from './other';",
            "class Item extends Persistent { static version = VERSION; migrate(from: number) { steps.convert(from); } }",
            "export const convert = (from: number) => { STEPS };",
        ),
        (
            "import { Base } from './other';",
            "class Item extends Base { static version = VERSION; convert(from: number) { STEPS } }",
            "import { Persistent } from 'vatline';
             export class Base extends Persistent { migrate(from: number) { this.convert(from); } convert(_: number) {} }",
        ),
    ] {
        let compile_steps = |version: &str, steps: &[&str]| {
            let [entry, other] = [&*format_module(&format!("{imports} {class}")), other_file]
                .map(|text| text.replace("VERSION", version).replace("STEPS", &steps.concat()));
            compile_files(&[("app.ts", &entry), ("other.ts", &other)])
        };
        let active = Deploy::from_application(compile_steps("2", &[STEP_2]), 1);
        let refusal = active.plan_application(&compile_steps("2", &[STEP_2, STEP_3]), &[]).err();
        assert!(refusal.as_ref().is_some_and(|refusal| refusal.contains("has a new statement")), "{refusal:?}");
        assert_eq!(active.plan_application(&compile_steps("2", &[STEP_2]), &[]).err(), None);
        assert_eq!(active.plan_application(&compile_steps("3", &[STEP_2, STEP_3]), &[]).err(), None);
    }
}

#[test]
fn a_plan_reads_long_expressions_on_the_stack_of_a_worker() {
    fn run_on_stack<T: Send>(stack_bytes: usize, task: impl FnOnce() -> T + Send) -> T {
        let builder = std::thread::Builder::new().stack_size(stack_bytes);
        std::thread::scope(|scope| builder.spawn_scoped(scope, task).unwrap().join().unwrap())
    }
    let [sum, conjunction] = [" + ", " && "].map(|operator| vec!["Item.name"; 40_000].join(operator));
    let step = format!("if (from < 2 && {conjunction}) this.text = {sum};");
    for source in [format!("{} const text = {sum};", format_source(2, &[STEP_2])), format_source(2, &[&step])] {
        let [long, short] =
            [source, format_source(2, &[])].map(|source| run_on_stack(256 << 20, || Deploy::new(&source)));
        run_on_stack(2 << 20, || {
            assert_eq!(short.plan_application(&long.application, &["Item"]).err(), None);
            assert_eq!(long.plan_application(&short.application, &[]).err(), None);
        });
    }
}
