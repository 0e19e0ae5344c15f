//! Finds the number literals that parsers of JSON and JSON5 change silently. It reads the text, because a parser reports
//! an integer beyond 64 bits as the float that it was rounded to.

use crate::{MAX_SAFE_INTEGER, ValueError};

/// Every integer with this many digits is a safe integer.
const MAX_SAFE_DIGIT_COUNT: usize = 15;

/// Refuses an integer that JavaScript would print with other digits, a number that underflows to 0, and JSON5's `NaN`,
/// `Infinity` and overflowing numbers, which would become `null`. `text` must be valid JSON or JSON5.
pub fn check_number_literals(text: &[u8]) -> Result<(), ValueError> {
    let is_word_byte = |byte: &u8| byte.is_ascii_alphanumeric() || b".+-_$".contains(byte);
    let mut offset = 0;
    while let Some(remaining) = text.get(offset..).filter(|remaining| !remaining.is_empty()) {
        offset += match remaining {
            [quote @ (b'"' | b'\''), contents @ ..] => 2 + measure_string(contents, *quote),
            [b'/', b'/', ..] => remaining.iter().take_while(|byte| !b"\r\n".contains(byte)).count(),
            [b'/', b'*', contents @ ..] => 4 + contents.windows(2).take_while(|pair| pair != b"*/").count(),
            [first, ..] if is_word_byte(first) => {
                let (word, following) = remaining.split_at(remaining.iter().copied().take_while(is_word_byte).count());
                let is_key = following.trim_ascii_start().starts_with(b":");
                if !is_key && !is_preserved(str::from_utf8(word).expect("a word is ASCII")) {
                    return Err(ValueError::InexactNumber { offset });
                }
                word.len()
            }
            _ => 1,
        };
    }
    Ok(())
}

/// Returns the index of the closing `quote` in `contents`.
fn measure_string(contents: &[u8], quote: u8) -> usize {
    let mut index = 0;
    while let Some(&byte) = contents.get(index).filter(|&&byte| byte != quote) {
        index += if byte == b'\\' { 2 } else { 1 };
    }
    index
}

fn is_preserved(literal: &str) -> bool {
    match literal.trim_start_matches(['+', '-']) {
        "NaN" | "Infinity" => false,
        magnitude if let Some(("0x" | "0X", digits)) = magnitude.split_at_checked(2) => {
            i64::from_str_radix(digits, 16).is_ok_and(|integer| integer <= MAX_SAFE_INTEGER)
        }
        digits if digits.len() > MAX_SAFE_DIGIT_COUNT && digits.bytes().all(|byte| byte.is_ascii_digit()) => {
            digits.parse::<f64>().is_ok_and(|number| number.to_string() == digits)
        }
        magnitude => magnitude.parse().ok().is_none_or(|number| is_decimal_preserved(magnitude, number)),
    }
}

/// Any fraction may be rounded. Beyond the safe integers, `literal` must have the digits of `number` in some precision.
fn is_decimal_preserved(literal: &str, number: f64) -> bool {
    let get_significant_digits = |text: &str| {
        let digits = text.split(['e', 'E']).next().unwrap_or_default().replace('.', "");
        digits.trim_matches('0').to_owned()
    };
    match number {
        0.0 => literal == "0" || get_significant_digits(literal).is_empty(),
        _ if number <= MAX_SAFE_INTEGER as f64 => true,
        f64::INFINITY => false,
        _ => {
            let digits = get_significant_digits(literal);
            // No finite number has more digits before its point.
            let precision = (digits.len() - 1).min(f64::MAX_10_EXP as usize);
            [format!("{number:e}"), format!("{number:.precision$e}")]
                .iter()
                .any(|text| get_significant_digits(text) == digits)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_a_literal_that_would_change() {
        for literal in [
            "9007199254740993",
            "-9007199254740993",
            "18446744073709551617",
            "0x20000000000001",
            "NaN",
            "-Infinity",
            "9007199254740993.0",
            "9.007199254740993e15",
            "1e-400",
            "1e999",
        ] {
            let text = format!(r#"{{"\\": /*"*/ [{literal}]}}"#);
            assert_eq!(check_number_literals(text.as_bytes()), Err(ValueError::InexactNumber { offset: 14 }), "{text}");
        }
    }

    #[test]
    fn accepts_what_javascript_prints_and_ignores_strings_keys_and_comments() {
        let text = r#"[9007199254740991, 1152921504606847000, 100000000000000000000, 1e+21, 0.0e5, -0, 5e-324, 1e23, 9.9999999999999992e+22,
            9007199254740992.0, 1.7976931348623157e308, 0.30000000000000004441,
            "\"9007199254740993", '9007199254740993', {NaN : 0xff}] // 9007199254740993"#;
        assert_eq!(check_number_literals(text.as_bytes()), Ok(()));
    }
}
