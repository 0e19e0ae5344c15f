//! `vatline init`, `vatline test` and `vatline dev`, the examples and the tutorial, through the real binary.

use std::{
    env, fs,
    io::{BufRead, BufReader},
    net::TcpListener,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::mpsc::{Receiver, channel},
    thread,
    time::Duration,
};

use tempfile::TempDir;

const BINARY: &str = env!("CARGO_BIN_EXE_vatline");
const OUTPUT_TIMEOUT: Duration = Duration::from_secs(60);

fn get_repository_path(relative_path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(relative_path)
}

/// Returns whether the command succeeded, and its standard output followed by its standard error.
fn run_command(command: &mut Command, directory: &Path) -> (bool, String) {
    let output = command.current_dir(directory).env_remove("VATLINE_CLUSTER").output().unwrap();
    (output.status.success(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

#[track_caller]
fn run_vatline(directory: &Path, arguments: &[&str], is_success_expected: bool) -> String {
    let (is_success, output) = run_command(Command::new(BINARY).args(arguments), directory);
    assert_eq!(is_success, is_success_expected, "arguments={arguments:?}\n{output}");
    output
}

fn create_project() -> TempDir {
    let project = tempfile::Builder::new().prefix("projet d'été ").tempdir().unwrap();
    run_vatline(project.path(), &["init"], true);
    project
}

fn list_tutorial_blocks(language: &str) -> Vec<String> {
    let tutorial = fs::read_to_string(get_repository_path("docs/tutorial.md")).unwrap();
    let blocks = tutorial.split("```").skip(1).step_by(2);
    blocks.filter_map(|block| Some(block.strip_prefix(language)?.trim_start().to_owned())).collect()
}

/// A `vatline dev` process, which is killed on drop.
struct DevelopmentServer {
    child: Child,
    lines: Receiver<String>,
}

impl DevelopmentServer {
    fn start(directory: &Path, arguments: &[&str]) -> Self {
        let base_port = loop {
            let port = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().port();
            if port < u16::MAX && TcpListener::bind(("127.0.0.1", port + 1)).is_ok() {
                break port;
            }
        };
        let (reader, writer) = std::io::pipe().unwrap();
        let child = (Command::new(BINARY).args(["dev", "--base-port", &base_port.to_string()]).args(arguments))
            .current_dir(directory)
            .env_remove("VATLINE_CLUSTER")
            .stdin(Stdio::null())
            .stdout(writer.try_clone().unwrap())
            .stderr(writer)
            .spawn()
            .unwrap();
        let (sender, lines) = channel();
        thread::spawn(move || {
            BufReader::new(reader).lines().map_while(Result::ok).try_for_each(|line| sender.send(line))
        });
        let server = Self { child, lines };
        server.wait_for_output("Deployed version");
        server
    }

    #[track_caller]
    /// Returns the lines since the last call, up to the one with `expected`.
    fn wait_for_output(&self, expected: &str) -> String {
        let mut output = String::new();
        while !output.contains(expected) {
            let line = self.lines.recv_timeout(OUTPUT_TIMEOUT);
            output += &line.unwrap_or_else(|error| panic!("{error}: expected={expected:?}, output={output}"));
            output.push('\n');
        }
        output
    }
}

impl Drop for DevelopmentServer {
    fn drop(&mut self) {
        self.child.kill().and_then(|()| self.child.wait()).unwrap();
    }
}

#[test]
fn examples_pass_their_tests() {
    for example in ["auction", "checkout", "escrow", "tutorial"] {
        run_vatline(&get_repository_path("examples"), &["test", example], true);
    }
}

#[test]
fn dev_keeps_an_acceptance_that_a_save_does_not_need() {
    let project = create_project();
    let path = project.path().join("app.ts");
    let source = fs::read_to_string(&path).unwrap();
    let server = DevelopmentServer::start(project.path(), &["--accept-change", "State"]);
    for members in ["Open, Sold", "Sold, Open"] {
        fs::write(&path, format!("{source}\nexport enum State {{ {members} }}")).unwrap();
        let output = server.wait_for_output("Deployed version");
        assert!(!output.contains("refused"), "{output}");
    }
}

#[test]
fn test_api_works() {
    run_vatline(&get_repository_path("crates/cli/tests/fixtures/test_api"), &["test"], true);
}

#[test]
fn new_project_passes_its_test_and_is_not_overwritten() {
    let project = create_project();
    assert!(run_vatline(project.path(), &["test"], true).contains("1 test(s) passed"));
    assert!(run_vatline(project.path(), &["test", "--filter", "absent"], false).contains("no test ran"));
    fs::write(project.path().join("app.ts"), "// edited").unwrap();
    assert!(run_vatline(project.path(), &["init"], false).contains("already has app.ts"));
    assert_eq!(fs::read_to_string(project.path().join("app.ts")).unwrap(), "// edited");
}

#[test]
fn failing_tests_are_reported_with_their_positions() {
    let directory = get_repository_path("crates/cli/tests/fixtures/test_api");
    let output = run_vatline(&directory, &["test", "failing.ts"], false);
    for expected in [
        "expected [1, { a: 3n }], got [1, { a: 2n }]",
        "(failing.ts:8:",
        "Root: failing\n       application_error: on purpose\n           at fail (app.ts:",
        "expected the error read_only, got the result 1",
        "the handler of the message `fail` failed with application_error: on purpose",
        "the test returned with 1 call(s) in progress",
        "the test awaits a promise that never settles",
        "expected the error read_only, got the result 2",
        "must be declared at the top level",
        "cannot compare [object Set Iterator]",
        "expected ArrayBuffer [9], got ArrayBuffer [1, 2]",
        "expected 500, got 5",
        "expected 5, got 4",
        "14 of 14 test(s) failed",
    ] {
        assert!(output.contains(expected), "expected={expected:?}\n{output}");
    }
}

#[test]
fn a_generator_function_is_no_test() {
    let project = create_project();
    let source = "import { test } from 'vatline/test'; test('steps', async function* () {});";
    fs::write(project.path().join("app.test.ts"), source).unwrap();
    assert!(run_vatline(project.path(), &["test"], false).contains("is a generator function"));
}

#[test]
fn a_test_finds_the_application_above_the_working_directory() {
    let project = create_project();
    let (test_directory, other_directory) = (project.path().join("tests"), project.path().join("other"));
    [&test_directory, &other_directory].into_iter().try_for_each(fs::create_dir).unwrap();
    let source = fs::read_to_string(project.path().join("app.test.ts")).unwrap();
    fs::write(test_directory.join("app.test.ts"), source.replace("./app.js", "../app.js")).unwrap();
    fs::write(other_directory.join("app.ts"), "// This is not above the test.").unwrap();
    run_vatline(&test_directory, &["test"], true);
    run_vatline(&other_directory, &["test", "../tests"], true);
}

#[test]
fn dev_repeats_a_refused_deploy_at_the_next_save() {
    let project = create_project();
    let save_members = |members: &str| {
        let class = format!("export default class Root extends Persistent {{ price = 0; {members} }}");
        fs::write(project.path().join("app.ts"), format!("import {{ Persistent }} from 'vatline';\n{class}")).unwrap();
    };
    save_members("setPrice() { this.price = 1; }");
    let server = DevelopmentServer::start(project.path(), &[]);
    let members = "static migrations = { 2() { if (this.price === 0) throw new Error('no price'); } };";
    save_members(members);
    server.wait_for_output("Nothing was deployed");
    run_vatline(project.path(), &["call", "root", "setPrice"], true);
    save_members(members);
    server.wait_for_output("Deployed version 2");
}

#[test]
fn dev_redeploys_on_save_and_keeps_its_data() {
    let project = create_project();
    let (directory, entry_path) = (project.path(), project.path().join("app.ts"));
    let server = DevelopmentServer::start(directory, &["--reexecute-every", "1"]);
    let account = run_vatline(directory, &["call", "root", "openAccount", "Ada"], true);
    let account = account.lines().next().unwrap();
    server.wait_for_output(": (discarded execution) opening an account for Ada");
    server.wait_for_output(": opening an account for Ada");
    run_vatline(directory, &["call", account, "deposit", "5"], true);
    run_vatline(directory, &["call", account, "deposit", "0"], false);
    server.wait_for_output("at checkAmount (app.ts:");

    let source = fs::read_to_string(&entry_path).unwrap();
    fs::write(&entry_path, format!("let count = 0;\n{source}")).unwrap();
    server.wait_for_output("app.ts:1: module-level variable `count`");
    assert!(run_vatline(directory, &["query", account, "getBalance"], true).starts_with("5\n"));
    fs::write(&entry_path, source.replace("getBalance", "readBalance")).unwrap();
    server.wait_for_output("Deployed version 2");

    drop(server);
    let _server = DevelopmentServer::start(directory, &[]);
    assert!(run_vatline(directory, &["query", account, "readBalance"], true).starts_with("5\n"));
}

#[test]
fn tutorial_shows_the_example_and_its_commands_work() {
    let blocks = list_tutorial_blocks("ts");
    let read_example = |name: &str| fs::read_to_string(get_repository_path("examples/tutorial").join(name)).unwrap();
    assert_eq!(blocks[..3].join("\n"), read_example("app.ts"));
    assert_eq!(blocks[3..], ["app.test.ts", "main.ts"].map(read_example));

    let project = create_project();
    fs::write(project.path().join("app.ts"), read_example("app.ts")).unwrap();
    let _server = DevelopmentServer::start(project.path(), &[]);
    let commands = list_tutorial_blocks("sh").into_iter().find(|block| block.contains("vatline call")).unwrap();
    let script = format!("vatline() {{ \"$0\" \"$@\"; }}\n{commands}");
    let (is_success, output) = run_command(Command::new("sh").args(["-ec", &script, BINARY]), project.path());
    assert!(is_success && output.contains("\"films/metropolis.mp4\"\n6\n"), "{output}");
}

#[test]
fn dev_deploys_after_a_rotation_of_the_credential() {
    let project = create_project();
    let (directory, entry_path) = (project.path(), project.path().join("app.ts"));
    let server = DevelopmentServer::start(directory, &[]);
    run_vatline(directory, &["rotate", "operator-credential"], true);
    fs::write(&entry_path, fs::read_to_string(&entry_path).unwrap().replace("opening an account", "opening one"))
        .unwrap();
    server.wait_for_output("Deployed version 2");
}

#[test]
fn dev_refuses_or_repairs_a_broken_migration() {
    let project = create_project();
    let directory = project.path();
    let write_source = |name: &str, members: &str| {
        let query = "static queries = ['read']; read() { return { ...this }; }";
        let class = format!("export default class Root extends Persistent {{ {members} {query} }}");
        fs::write(directory.join(name), format!("import {{ Persistent }} from 'vatline';\n{class}")).unwrap();
    };
    let save_members = |members: &str| write_source("app.ts", members);
    let format_members =
        |version: u32, body: &str| format!("price = 1; static migrations = {{ {version}() {{ {body} }} }};");
    save_members("price = 1;");
    let server = DevelopmentServer::start(directory, &[]);
    save_members(&format_members(2, "throw new Error('broken step');"));
    let output = server.wait_for_output("broken step, at 2 (app.ts:2");
    assert_eq!(output.matches("broken step").count(), 1, "{output}");
    assert!(run_vatline(directory, &["query", "root", "read"], true).contains("\"price\": 1"));

    // Only a deploy without a dry run can leave a backfill that fails.
    let deploy_broken_version = |version| {
        write_source("other.ts", &format_members(version, "throw new Error('unchecked step');"));
        run_vatline(directory, &["deploy", "--check-limit=0", "other.ts"], true);
    };
    deploy_broken_version(2);
    save_members(&format_members(2, "this.price *= 700;"));
    server.wait_for_output("Deployed version 3");
    deploy_broken_version(3);
    let reverted_members = format_members(4, "this.price = -1;");
    save_members(&reverted_members);
    server.wait_for_output("or use `--revert`");
    run_vatline(directory, &["deploy", "--revert", "app.ts"], true);
    save_members(&format!("{reverted_members} label = 'new field';"));
    server.wait_for_output("Deployed version 6");
    let output = run_vatline(directory, &["query", "root", "read"], true);
    assert!(output.contains("700") && output.contains("new field"), "{output}");
}
