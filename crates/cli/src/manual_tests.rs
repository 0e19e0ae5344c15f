//! Parses the commands in the `sh` blocks of the manual. `packages/vatline/test/manual.test.ts` checks the other blocks.

use std::{collections::BTreeSet, fs, path::Path};

use clap::Parser;

use crate::Arguments;

/// The starts of the lines that may lack a `vatline` command, each with the reason.
const EXEMPT_COMMANDS: &[(&str, &[&str])] = &[
    ("shell syntax", &["cd ", "export ", "done", "for index in 0 1 2; do"]),
    ("manual.test.ts runs it", &["curl "]),
    ("CI is this script", &["scripts/test.sh"]),
    ("needs an optimized or instrumented build", &["scripts/demo.sh", "scripts/test-with-sanitizer.sh"]),
    (
        "a measurement",
        &["scripts/measure-backfill.sh", "scripts/management/measure.py", "node scripts/measure-clients"],
    ),
    ("needs the network", &["cargo install --locked --git URL", "cargo add vatline-client --git URL"]),
    ("needs a container runtime or Kubernetes", &["docker build ", "helm ", "kubectl "]),
    ("changes a host", &["install vatline ", "useradd ", "scp ", "ssh "]),
    (
        "builds or tests Vatline itself",
        &["cargo build ", "cargo run ", "cargo test ", "SEEDS=", "VATLINE_DIFFERENTIAL_"],
    ),
    ("runs the simulator", &["alias simulate=", "simulate ", "crates/simulator/mutations/run"]),
    ("runs the fault tests", &["vatline-faults ", "target/release/vatline-faults "]),
];

/// Values for the placeholders that the parser would refuse.
const PLACEHOLDERS: &[(&str, &str)] = &[("INDEX", "1"), ("ROUND", "1")];

/// Returns each command line with the name of its page.
fn list_shell_lines() -> Vec<(String, String)> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let paths = fs::read_dir(root.join("docs")).unwrap().map(|entry| entry.unwrap().path());
    let mut lines = Vec::new();
    for path in paths.filter(|path| path.is_file()).chain([root.join("README.md")]) {
        let page = path.file_name().unwrap().to_str().unwrap();
        let text = fs::read_to_string(&path).unwrap().replace("\\\n", "");
        let blocks = text.split("```").skip(1).step_by(2).filter_map(|block| block.strip_prefix("sh\n"));
        let block_lines = blocks.flat_map(str::lines).map(str::trim).filter(|line| !line.is_empty());
        lines.extend(block_lines.map(|line| (page.to_owned(), line.to_owned())));
    }
    lines
}

/// Returns the words of each `vatline` command in `line`, without redirections.
fn list_commands(line: &str) -> Vec<Vec<String>> {
    let line = line.replace("=$(", " ; ").replace(')', " ; ");
    let words = shlex::split(&line).unwrap_or_else(|| panic!("line={line:?} has an unclosed quote"));
    let commands = words.split(|word| [";", "&&", "||", "|", "<", ">"].contains(&word.as_str()));
    let commands = commands.map(|words| match words {
        [taskset, _, _, words @ ..] if taskset == "taskset" => words,
        _ => words,
    });
    let replace_placeholder =
        |word: &String| PLACEHOLDERS.iter().find(|(name, _)| name == word).map_or(&**word, |entry| entry.1).to_owned();
    (commands.filter(|words| words.first().is_some_and(|program| program == "vatline")))
        .map(|words| words.iter().map(replace_placeholder).collect())
        .collect()
}

#[test]
fn each_command_parses_or_is_exempt() {
    let prefixes: BTreeSet<&str> = EXEMPT_COMMANDS.iter().flat_map(|(_, prefixes)| prefixes.iter().copied()).collect();
    let (mut unused_prefixes, mut errors) = (prefixes.clone(), Vec::new());
    for (page, line) in list_shell_lines() {
        let commands = list_commands(&line);
        if commands.is_empty() {
            match prefixes.iter().find(|prefix| line.starts_with(**prefix)) {
                Some(prefix) => _ = unused_prefixes.remove(prefix),
                None => errors.push(format!("{page}: `{line}` has no vatline command, and EXEMPT_COMMANDS lacks it")),
            }
        }
        let parse_errors = commands.into_iter().filter_map(|words| Arguments::try_parse_from(words).err());
        errors.extend(parse_errors.map(|error| format!("{page}: `{line}`: {error}")));
    }
    errors.extend(unused_prefixes.iter().map(|prefix| format!("no line starts with the exempt prefix={prefix:?}")));
    assert!(errors.is_empty(), "{}", errors.join("\n"));
}
