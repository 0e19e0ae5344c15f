//! Compares the compiler and the engine with Node.js, on the random programs of `../differential`.
//!
//! `VATLINE_DIFFERENTIAL_SEEDS=100..200` selects other seeds.

use std::{ffi::OsStr, process::Command};

use crate::harness::*;

const CASES_PER_SEED: &str = "500";

/// Runs Node.js in the time zone of the sandbox, and returns its standard output.
pub fn run_node(arguments: &[impl AsRef<OsStr>]) -> String {
    let mut command = Command::new("node");
    let output = command.args(arguments).env("TZ", "UTC").current_dir(env!("CARGO_MANIFEST_DIR")).output();
    let output = output.expect("this test needs Node.js");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

pub fn get_seeds() -> std::ops::Range<u32> {
    let seeds = std::env::var("VATLINE_DIFFERENTIAL_SEEDS").unwrap_or("0..16".into());
    let (first_seed, end_seed) = seeds.split_once("..").expect("expected a range such as 0..4");
    first_seed.parse().unwrap()..end_seed.parse().unwrap()
}

#[test]
fn random_programs_behave_as_in_node() {
    let mut differences = Vec::new();
    for seed in get_seeds() {
        let output = run_node(&["tests/differential/generate.js", &seed.to_string(), CASES_PER_SEED]);
        let (source, cases): (String, Vec<(String, String)>) = serde_json::from_str(&output).unwrap();
        // The compiler generates no blocking variants in a module that has such a name.
        for suffix in ["", "const __blocking_disabled = true;"] {
            let mut harness = Harness::new(&format!("{source}{suffix}"));
            for (index, (body, expected)) in cases.iter().enumerate() {
                let actual = harness.call(&format!("run{index}"), &[]);
                if actual != Ok(expected.as_str().into()) {
                    differences.push(format!("seed={seed} {suffix}\n{body}\nexpected={expected:?}\nactual={actual:?}"));
                }
            }
        }
    }
    differences.sort_by_key(String::len);
    let shortest = differences[..differences.len().min(20)].join("\n\n");
    assert!(differences.is_empty(), "difference_count={}\n{shortest}", differences.len());
}

#[test]
fn strings_collate_as_in_node() {
    let body = r"const parts = ['', ...'aAbBeEzZäÄéÉßøæłİı019 _-.,@$€яЯωあア中主丽乡书埋城𠮷山⼭㊥⺟母㍻한😀\0\u0301\u0323\u00ad', 'ss', 'ae'];
        const texts = parts.flatMap((first) => parts.map((second) => first + second));
        const sorted = texts.toSorted(compare);
        return JSON.stringify(sorted.map((text, index) => [text, compare(text, sorted.at(index - 1))]));";
    let script = format!("const compare = (a, b) => a.localeCompare(b, 'en'); console.log((() => {{ {body} }})());");
    let mut harness = Harness::new(&format!(
        "const compare = (a, b) => a.localeCompare(b);
         export default class Root extends Persistent {{
           run() {{ {body} }}
           compareLong(text: string) {{ return compare(text, 'B'); }}
         }}"
    ));
    assert_eq!(harness.call("run", &[]), Ok(run_node(&["--eval", &script]).trim_end().into()));
    expect_json(harness.call("compareLong", &["a".repeat(16_384).as_str().into()]), "-1");
    for (text, message) in [("a".repeat(16_385), "max_length=16384"), ("\u{f71}".repeat(31), "max_mark_count=30")] {
        let failure = harness.call("compareLong", &[text.as_str().into()]);
        expect_failure(failure, vatline_model::ErrorCode::ApplicationError, message);
    }
}
