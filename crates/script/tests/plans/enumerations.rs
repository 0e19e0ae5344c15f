//! Changes of enums, of constant objects that are used as types, and of the labels of tuples.

use crate::harness::*;

fn format_constant(properties: &str) -> String {
    format!("const State = {{ {properties} }} as const; type State = (typeof State)[keyof typeof State];")
}

#[test]
fn a_changed_value_or_name_needs_a_confirmation_whether_or_not_a_field_names_it() {
    let generic = "type Values<T> = T[keyof T]; type State = Values<typeof STATES>; const STATES =";
    for (old, new, name) in [
        ("enum State { Open, Sold }", "enum State { Sold, Open }", "State"),
        ("enum State { Open, Sold }", "enum State { Open, Held, Sold }", "State"),
        ("enum State { Open, Sold }", "enum State { Open, Bought }", "State"),
        ("enum State { Sold = 's' }", "enum State { Bought = 's' }", "State"),
        ("enum State { Open, Sold }", "enum Status { Sold, Open } type State = Status;", "State"),
        ("declare enum State { A = 0, B = 1 }", "declare enum State { A = 1, B = 0 }", "State"),
        ("enum State { A } enum State { B = 1 }", "enum State { A } enum State { C = 1, B }", "State"),
        ("const N = 1; enum State { Sold = N }", "const N = 2; enum State { Sold = N }", "State"),
        (&format_constant("open: 0, sold: 1"), &format_constant("sold: 0, open: 1"), "State"),
        ("enum State { open, sold }", &format_constant("sold: 0, open: 1"), "State"),
        (&format!("{generic} {{ a: 0, b: 1 }} as const;"), &format!("{generic} {{ a: 1, b: 0 }} as const;"), "STATES"),
        ("type State = [price: number, fee: number];", "type State = [fee: number, price: number];", "[fee, price]"),
        ("type State = [price: number, fee: number];", "type State = [cents: number, fee: number];", "[fee, price]"),
    ] {
        for field in ["state?: State;", "state: any;"] {
            let active = Deploy::new(&format!("{old} {}", format_item(field)));
            for version in [1, 2] {
                let source = format!("{new} {}", format_version(version, field));
                active.expect_refusal(&source, &["Item"], "--accept-change ");
                assert_eq!(active.deploy_source(&source, &[name]).has_backfill(), version == 2, "{source}");
            }
        }
    }
}

#[test]
fn a_change_that_keeps_each_member_needs_nothing() {
    for (old, new) in [
        ("enum State { Open, Sold }", "enum State { Open, Sold, Void }"),
        ("enum State { Open, Sold }", "enum Status { Open, Sold } enum Other { Void } type State = Status;"),
        ("enum State { Open, Sold }", "enum State { Open, Bought, Sold = Bought }"),
        ("enum State { open, sold }", &format_constant("open: 0, sold: 1")),
        ("enum State { Open } enum Unused { Void }", "enum State { Open }"),
        ("type State = [price: number];", "type State = [price: number, fee?: number];"),
        (
            "const P = { a: 1 } as const; type State = keyof typeof P;",
            "const P = { a: 2 } as const; type State = keyof typeof P;",
        ),
        ("const P = { a: 1 }; type State = typeof P;", "const P = { a: 2 }; type State = typeof P;"),
    ] {
        let item = format_item("state?: State;");
        assert!(!Deploy::new(&format!("{old} {item}")).deploy_source(&format!("{new} {item}"), &[]).has_backfill());
    }
}

#[test]
fn an_untyped_value_does_not_hide_a_renumbered_enum() {
    for source in [
        format!("enum Seat {{ Free, Sold }} {}", format_item("seats = new Array(3).fill(Seat.Free);")),
        format_item("seat = 0; sell() { enum Seat { Free, Sold } this.seat = Seat.Sold; }"),
    ] {
        let active = Deploy::new(&source).deploy_source(&source, &[]);
        active.expect_refusal(&source.replace("Free, Sold", "Sold, Free"), &[], "changes the value of Seat.Free");
    }
}

#[test]
fn an_enum_is_compared_in_any_module_and_apart_from_its_namesakes() {
    for module_name in ["types.ts", "types.d.ts", "node_modules/seats/index.ts"] {
        let compile = |module_name: &str, members: &str| {
            let source = format!("import type {{ Seat as Other }} from './{module_name}'; enum Seat {{ Sold, Free }}");
            let module = format!("export declare enum Seat {{ {members} }}");
            compile_files(&[("app.ts", &format_module(&source)), (module_name, &module)])
        };
        let active = Deploy::from_application(compile(module_name, "Free = 0, Sold = 1"), 1);
        for module_name in [module_name, "moved.ts"] {
            active.plan_application(&compile(module_name, "Free = 0, Sold = 1"), &[]).unwrap();
            let refusal = active.plan_application(&compile(module_name, "Sold = 0, Free = 1"), &[]).err();
            assert!(refusal.is_some_and(|refusal| refusal.contains("`--accept-change Seat`")), "{module_name}");
        }
    }
}

#[test]
fn a_field_that_changes_to_another_declaration_needs_a_confirmation() {
    for (declarations, option) in [
        ("enum A { Open, Sold } enum B { Sold, Open }", "`--accept-change A`"),
        ("type A = [x: number, y: number]; type B = [y: number, x: number];", "`--accept-change '[x, y]'`"),
    ] {
        let [old, new] = ["a?: A;", "a?: B;"].map(|field| format!("{declarations} {}", format_item(field)));
        Deploy::new(&old).expect_refusal(&new, &[], option);
    }
}
