//! Compiles the QuickJS sources of the `rquickjs-sys` package with `patches/` applied. See `patches/README.md`.

use std::{
    env, fs,
    path::{Path, PathBuf},
    process::Command,
};

const SOURCE_FILES: [&str; 4] = ["quickjs.c", "libregexp.c", "libunicode.c", "dtoa.c"];
/// Depends only on `rquickjs-sys`, so it resolves offline. The workspace does not, if its dev-dependencies are absent.
const LOCATOR_MANIFEST: &str = r#"
    package = { name = "locator", edition = "2024" }
    lib = { path = "lib.rs" }
    dependencies = { rquickjs-sys = "=0.15.0" }
    workspace = {}
"#;

fn main() {
    println!("cargo::rerun-if-changed=patches");
    let output_directory = PathBuf::from(env::var_os("OUT_DIR").expect("Cargo sets OUT_DIR"));
    for path in list_files(&find_quickjs_directory(&output_directory), &["c", "h"]) {
        write_file(&output_directory.join(path.file_name().expect("a file has a name")), &read_file(&path));
    }
    for path in list_files(Path::new("patches"), &["patch"]) {
        apply_patch(&path, &output_directory);
    }

    let mut build = cc::Build::new();
    build.files(SOURCE_FILES.map(|name| output_directory.join(name))).warnings(false).define("_GNU_SOURCE", None);
    // In position-independent code, the compiler inlines no exported function unless it is hidden. Most small ones are exported.
    build.flag_if_supported("-fvisibility=hidden");
    if env::var("CARGO_CFG_SANITIZE").is_ok_and(|sanitizer| sanitizer == "address") {
        build.flags(["-fsanitize=address", "-fno-omit-frame-pointer"]);
    } else {
        build.define("NDEBUG", None);
        if env::var("OPT_LEVEL").is_ok_and(|level| level == "0" || level == "1") {
            // The stack and CPU limits assume an optimized interpreter.
            build.opt_level(2).debug(false);
        } else {
            // GCC's default is used up long before it reaches the interpreter, in a file of this size.
            build.flag_if_supported("--param=inline-unit-growth=100");
        }
    }
    // Every symbol is then defined before the linker reaches the unpatched archive of `rquickjs-sys`.
    build.link_lib_modifier("+whole-archive").compile("patched_quickjs");
}

fn find_quickjs_directory(output_directory: &Path) -> PathBuf {
    let manifest_path = output_directory.join("Cargo.toml");
    write_file(&manifest_path, LOCATOR_MANIFEST);
    let output = Command::new(env::var_os("CARGO").expect("Cargo sets CARGO"))
        .args(["metadata", "--format-version=1", "--offline", "--manifest-path"])
        .arg(manifest_path)
        .output()
        .expect("cannot run `cargo metadata`");
    assert!(output.status.success(), "cannot locate rquickjs-sys: {}", String::from_utf8_lossy(&output.stderr));
    let metadata: serde_json::Value = serde_json::from_slice(&output.stdout).expect("`cargo metadata` prints JSON");
    let mut packages = metadata["packages"].as_array().into_iter().flatten();
    let package = packages.find(|package| package["name"] == "rquickjs-sys").expect("the manifest depends on it");
    Path::new(package["manifest_path"].as_str().expect("a package has a manifest")).with_file_name("quickjs")
}

/// Applies a unified diff. Each hunk must match exactly once, so that line numbers and other patches cannot misplace it.
fn apply_patch(patch_path: &Path, directory: &Path) {
    for file_diff in read_file(patch_path).split("\n--- a/").skip(1) {
        let path = directory.join(file_diff.split_whitespace().next().expect("a file name follows `--- a/`"));
        let mut source = read_file(&path);
        for hunk in file_diff.split("\n@@").skip(1) {
            let [old_text, new_text] = ['+', '-'].map(|excluded_marker| {
                let lines = hunk.lines().skip(1).filter(|line| !line.starts_with(excluded_marker));
                lines.flat_map(|line| [line.get(1..).unwrap_or_default(), "\n"]).collect::<String>()
            });
            let match_count = source.matches(&old_text).count();
            assert!(match_count == 1, "a hunk of {patch_path:?} has match_count={match_count}, expected 1:{hunk}");
            source = source.replacen(&old_text, &new_text, 1);
        }
        write_file(&path, &source);
    }
}

fn list_files(directory: &Path, extensions: &[&str]) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).unwrap_or_else(|error| panic!("cannot list {directory:?}: {error}"));
    let mut paths: Vec<_> = entries.map(|entry| entry.expect("cannot read a directory entry").path()).collect();
    paths.retain(|path| extensions.iter().any(|extension| path.extension() == Some(extension.as_ref())));
    paths.sort();
    paths
}

fn read_file(path: &Path) -> String {
    // Git may check the patches out with CRLF.
    fs::read_to_string(path).unwrap_or_else(|error| panic!("cannot read {path:?}: {error}")).replace("\r\n", "\n")
}

fn write_file(path: &Path, text: &str) {
    fs::write(path, text).unwrap_or_else(|error| panic!("cannot write {path:?}: {error}"));
}
