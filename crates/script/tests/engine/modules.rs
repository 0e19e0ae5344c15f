use std::path::Path;

use vatline_model::{DeployNumber, Engine, Lane};
use vatline_script::ScriptEngine;

use crate::harness::*;

#[test]
fn example_applications_load() {
    let examples_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples");
    for name in ["auction", "escrow", "furlong", "tutorial"] {
        let bundle = vatline_compiler::compile_file(&examples_directory.join(name).join("app.ts")).unwrap();
        assert_eq!(
            ScriptEngine::new(Lane::Inline).install_deploy(DeployNumber(1), &bundle.encode()),
            Ok(()),
            "name={name}"
        );
    }
}

#[test]
fn stack_trace_names_imported_modules_whatever_their_path_and_line_endings() {
    let entry = "import { Persistent } from 'vatline';\nimport { refuse } from './règles (v2)/check it.ts';\n\
                 export default class Root extends Persistent {\n  run() { refuse(); }\n}";
    let imported =
        "\u{feff}interface Unused { x: 1 }\r\n\r\nexport function refuse(): void {\r\n  throw new Error('no');\r\n}";
    let bundle =
        vatline_compiler::compile_sources(&[("app.ts", entry), ("règles (v2)/check it.ts", imported)]).unwrap();
    let mut harness = Harness::new("export default class Root extends Persistent {}");
    harness.engine.install_deploy(DeployNumber(2), &bundle.encode()).unwrap();
    let stack = harness.call("run", &[]).unwrap_err().stack.unwrap();
    assert!(stack.contains("at refuse (règles (v2)/check it.ts:4:") && stack.contains("at run (app.ts:4:"), "{stack}");
}
