//! The relaxed syntax of values on the command line. No error repeats its input, which can hold a token.

use anyhow::{Context, bail};
use serde::de::IgnoredAny;
use serde_json::{Value as Json, json};
use vatline_client::{Value, parse_token};
use vatline_model::Token;
use vatline_value::check_number_literals;

use crate::json_tree::JsonTree;

/// Parses a token, or the `{"$ref": ...}` of a result.
pub fn parse_reference(text: &str) -> anyhow::Result<Token> {
    let tagged = serde_json::from_str::<Json>(text).unwrap_or_default();
    Ok(parse_token(tagged["$ref"].as_str().or(tagged.as_str()).unwrap_or(text.trim()))?)
}

/// Parses one argument of a method: JSON, JSON5 in brackets or braces, a token, `12n` or `undefined`. Any other text is
/// a string.
pub fn parse_argument(text: &str) -> anyhow::Result<Value> {
    let is_integer = |text: &str| {
        let digits = text.strip_prefix('-').unwrap_or(text);
        !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit())
    };
    let mut json = match text {
        "undefined" => return Ok(Value::Undefined),
        _ if text.starts_with("vt1_") => return Ok(parse_token(text)?.into()),
        _ if let Some(digits) = text.strip_suffix('n').filter(|digits| is_integer(digits)) => {
            json!({"$bigint": digits})
        }
        _ if text.starts_with(['{', '[']) => {
            let JsonTree(json) = json5::from_str(text)
                .context("invalid JSON5; put a string that starts with a bracket in double quotes")?;
            check_number_literals(text.as_bytes())?;
            json
        }
        _ => match serde_json::from_str(text).map(|JsonTree(json)| json) {
            Ok(Json::Number(_)) if check_number_literals(text.as_bytes()).is_err() => {
                bail!("a number cannot keep that value; append n for a bigint, or put it in double quotes")
            }
            Ok(json) => check_number_literals(text.as_bytes()).map(|()| json)?,
            // This checks only the syntax, and so accepts an overflowing number and a lone surrogate.
            Err(error) if serde_json::from_str::<IgnoredAny>(text).is_ok() => bail!(
                "the JSON cannot be kept exactly ({error}); put a string in double quotes, and write a lone surrogate \
                 with the tag $utf16 and an infinity with the tag $number"
            ),
            Err(_) => text.into(),
        },
    };
    if !json.is_string() {
        tag_tokens(&mut json);
    }
    Ok(Value::from_json(&json)?)
}

/// Turns each string that is a token into a reference.
fn tag_tokens(json: &mut Json) {
    match json {
        Json::String(text) if parse_token(text).is_ok() => *json = json!({"$ref": text}),
        Json::Array(elements) => elements.iter_mut().for_each(tag_tokens),
        Json::Object(entries) if !entries.contains_key("$ref") => entries.values_mut().for_each(tag_tokens),
        _ => {}
    }
}

#[cfg(test)]
mod tests {
    use vatline_client::format_token;
    use vatline_model::{ClassId, ObjectId, Reference, TimelineId};

    use super::*;

    fn build_token_text() -> String {
        let reference =
            Reference { timeline: TimelineId(1), object: ObjectId([2; 12]), class: ClassId(3), facet: None };
        format_token(&Token { reference, mac: [4; 16] })
    }

    #[test]
    fn parses_each_form() {
        let token = build_token_text();
        for (text, expected) in [
            ("Ada Lovelace".into(), json!("Ada Lovelace")),
            ("".into(), json!("")),
            ("007".into(), json!("007")),
            ("+15550100".into(), json!("+15550100")),
            ("-12.5".into(), json!(-12.5)),
            (r#""42""#.into(), json!("42")),
            (r#""1e999""#.into(), json!("1e999")),
            (
                "[{$utf16: [55357]}, {$number: 'Infinity'}]".into(),
                json!([{"$utf16": [55357]}, {"$number": "Infinity"}]),
            ),
            (
                "{'$serde_json::private::RawValue': '[1]'}".into(),
                json!({"$object": [["$serde_json::private::RawValue", "[1]"]]}),
            ),
            ("true".into(), json!(true)),
            ("undefined".into(), json!({"$undefined": true})),
            ("-12n".into(), json!({"$bigint": "-12"})),
            ("{title: 'Amen', tags: [1, 2,]}".into(), json!({"title": "Amen", "tags": [1, 2]})),
            (token.clone(), json!({"$ref": token})),
            (format!("['{token}', {{$ref: '{token}'}}]"), json!([{"$ref": token}, {"$ref": token}])),
            (format!("\"{token}\""), json!(token)),
        ] {
            assert_eq!(parse_argument(&text).unwrap().to_json(), expected, "{text}");
        }
    }

    #[test]
    fn refuses_what_would_change_silently() {
        let token = build_token_text();
        for text in [
            "9007199254740993",
            "{id: 9007199254740993}",
            " [18446744073709551617]",
            "[NaN]",
            "{limit: 1e999}",
            "1e999",
            "1e-400",
            "9007199254740993.0",
            "{amount: 1, amount: 2}",
            r#" {"amount": 1, "amount": 2}"#,
            r#""\ud83d""#,
            &format!("{{title: '{token}'"),
            &token[..token.len() - 2],
        ] {
            let message = format!("{:#}", parse_argument(text).unwrap_err());
            assert!(!message.contains(&token[..20]), "{message}");
        }
    }
}
