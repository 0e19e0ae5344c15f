//! The time that a library reads while it loads. Nodes load at different times, so it is part of the deploy.

use std::time::Duration;

use vatline_bundle::{Bundle, Module};

use crate::quickjs::{Context, JsResult};

/// Its code is the number of milliseconds since the Unix epoch.
const MODULE_NAME: &str = "vatline:load-time";

/// Returns a copy of `bundle` whose libraries load at `time` after the Unix epoch.
pub fn add_load_time(bundle: &Bundle, time: Duration) -> Bundle {
    let mut bundle = bundle.clone();
    if bundle.has_library_state {
        let code = time.as_millis().to_string();
        bundle.modules.push(Module { name: MODULE_NAME.into(), code, source_map: Default::default() });
    }
    bundle
}

/// Returns `NaN` for a bundle without a time, as release 0.2.0 did for the bundles that it deployed.
pub(crate) fn get_load_time_ms(bundle: &Bundle) -> f64 {
    let module = bundle.modules.iter().rfind(|module| module.name == MODULE_NAME);
    module.and_then(|module| module.code.parse().ok()).unwrap_or(f64::NAN)
}

/// Returns whether no code of the application itself is on the stack.
pub(crate) fn is_loading_library(context: &Context) -> JsResult<bool> {
    let stack = context.new_error()?.get_named("stack")?.to_text()?;
    Ok(stack.lines().all(|frame| frame.contains("node_modules/") || frame.ends_with("(native)")))
}
