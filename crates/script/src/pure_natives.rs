//! The native functions that need no transaction, and so also work while modules load.

use url::{Url, quirks};

use crate::{
    collation::compare_texts,
    native::Native,
    quickjs::{Context, JsResult, Value},
};

/// In the order of `URL_PARTS` in `js/web.js`, after `origin`.
const URL_PARTS: [fn(&Url) -> &str; 10] = [
    quirks::href,
    quirks::protocol,
    quirks::username,
    quirks::password,
    quirks::host,
    quirks::hostname,
    quirks::port,
    quirks::pathname,
    quirks::search,
    quirks::hash,
];

pub fn call_pure_native(context: &Context, native: Native, arguments: &[Value]) -> JsResult<Value> {
    match (native, arguments) {
        (Native::FreezePrivateMembers, [object]) => object.freeze_private_members(),
        (Native::ListCapturedConstants, [object]) => object.list_captured_constants(),
        (Native::MarkJsonText | Native::MarkParsedJson, [result, _]) => Ok(result.clone()),
        (Native::PinMapEntries, [map]) => map.pin_map_entries(),
        (Native::RestoreMapEntry, [pin, key, value]) => {
            pin.restore_map_entry(key, value);
            Ok(context.new_undefined())
        }
        (Native::UnfreezeObject, [object]) => object.unfreeze().map(|()| context.new_undefined()),
        (Native::CollateText, [first, second]) => {
            let ordering = first.with_text(|first| second.with_text(|second| compare_texts(first, second)))??;
            context.budget().check_clock();
            context.check_interrupt().map(|()| context.new_number((ordering as i8).into()))
        }
        (Native::EncodeText, [text]) => text.with_text(|bytes| context.new_bytes(bytes))?,
        (Native::DecodeText, [bytes]) => {
            let bytes = bytes.to_bytes()?;
            let text = String::from_utf8_lossy(&bytes);
            context.new_array([context.new_string(&*text)?, context.new_boolean(text.as_bytes() == bytes)])
        }
        (Native::ParseUrl, [text, base]) => {
            let (text, base) = (text.to_text()?, (!base.is_undefined()).then(|| base.to_text()).transpose()?);
            // Punycode is quadratic in the length of each label of the host.
            context.budget().check_quadratic_input(text.len() + base.as_ref().map_or(0, String::len));
            context.check_interrupt()?;
            let url = base.map_or_else(|| Url::parse(&text), |base| Url::parse(&base)?.join(&text));
            context.budget().check_clock();
            let Ok(url) = url else { return Ok(context.new_undefined()) };
            let origin = quirks::origin(&url);
            let parts = [origin.as_str()].into_iter().chain(URL_PARTS.map(|get_part| get_part(&url)));
            context.new_array(parts.map(|part| context.new_string(part)).collect::<JsResult<Vec<_>>>()?)
        }
        _ => Err(context.throw_type_error("time, randomness and the vatline API are available only in methods")),
    }
}
