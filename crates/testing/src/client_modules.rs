//! The Node.js client's encoder of values. A test passes its arguments through it, so that both accept and send the same.

use vatline_compiler::compile_test_sources;

const SUPPORT_MODULE: &str = "vatline:client/support.js";
/// The imports of the encoder that [`SUPPORT_MODULE`] supplies.
const REPLACED_SPECIFIERS: [&str; 5] = [SUPPORT_MODULE, "node:util", "./errors.js", "./reference.js", "./token.js"];

macro_rules! include_client_module {
    ($file_name:literal) => {
        (
            concat!("vatline:client/", $file_name),
            concat!(
                "import { Buffer } from 'vatline:client/support.js';",
                include_str!(concat!("../../../packages/vatline/src/", $file_name))
            ),
        )
    };
}

/// Returns the name and the code of each module.
pub(crate) fn compile_client_modules() -> anyhow::Result<Vec<(String, String)>> {
    let sources = [
        include_client_module!("value.ts"),
        include_client_module!("annotation.ts"),
        include_client_module!("bytes.ts"),
    ];
    let compiled = compile_test_sources(&sources, &REPLACED_SPECIFIERS)?;
    let replacements = REPLACED_SPECIFIERS.map(|specifier| match specifier {
        SUPPORT_MODULE => (specifier.to_owned(), include_str!("client_support.js").to_owned()),
        _ => (specifier.to_owned(), format!("export * from {SUPPORT_MODULE:?};")),
    });
    Ok(compiled.into_iter().map(|module| (module.name, module.code)).chain(replacements).collect())
}
