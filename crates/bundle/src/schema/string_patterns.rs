//! Whether the pattern of a [`Guard::StringPattern`] describes every value of a string literal or of another pattern.

use std::collections::BTreeSet;

use crate::Guard;

/// No longer text counts as the value of a `${number}` or a `${bigint}`.
const MAX_NUMBER_LENGTH: usize = 64;

/// Returns false unless `stored` is a string literal or a pattern, and `expected` is a pattern that includes it.
pub(super) fn is_within_pattern(stored: &Guard, expected: &Guard) -> bool {
    let (tokens, pattern) = match (stored, expected) {
        (Guard::StringLiteral(text), Guard::StringPattern(pattern)) => {
            (text.split_inclusive(|_| true).collect(), pattern)
        }
        (Guard::StringPattern(text), Guard::StringPattern(pattern)) => (split_pattern(text), pattern),
        _ => return false,
    };
    // The numbers of `tokens` that the visited part of `pattern` can match.
    let mut ends = BTreeSet::from([0]);
    for expected_token in split_pattern(pattern) {
        let Some(&first_end) = ends.first() else { return false };
        ends = match expected_token {
            "${string}" => (first_end..=tokens.len()).collect(),
            _ => {
                let max_length = if expected_token.starts_with("${") { MAX_NUMBER_LENGTH } else { 1 };
                let list_ranges =
                    |start: usize| (start + 1..=tokens.len().min(start + max_length)).map(move |end| start..end);
                let ranges = ends.into_iter().flat_map(list_ranges);
                ranges
                    .filter(|range| matches_token(&tokens[range.clone()], expected_token))
                    .map(|range| range.end)
                    .collect()
            }
        };
    }
    ends.contains(&tokens.len())
}

fn matches_token(tokens: &[&str], expected: &str) -> bool {
    match (tokens, expected) {
        ([token], _) if *token == expected => true,
        (["${bigint}"], "${number}") => true,
        (_, "${number}") => tokens.concat().parse().is_ok_and(f64::is_finite),
        (_, "${bigint}") => tokens.concat().parse::<i128>().is_ok(),
        _ => false,
    }
}

/// Splits `pattern` into its placeholders and its other characters.
fn split_pattern(pattern: &str) -> Vec<&str> {
    let (mut tokens, mut start, mut case_change_depth) = (Vec::new(), 0, 0_usize);
    for (offset, character) in pattern.char_indices() {
        let end = offset + character.len_utf8();
        let token = &pattern[start..end];
        // A placeholder such as `${Uppercase<`TEXT`>}` can contain braces and other placeholders.
        let is_placeholder = pattern[start..].starts_with("${");
        if is_placeholder && token.ends_with("<`") {
            case_change_depth += 1;
        } else if is_placeholder && token.ends_with("`>") {
            case_change_depth = case_change_depth.saturating_sub(1);
        }
        if !is_placeholder || (character == '}' && case_change_depth == 0) || end == pattern.len() {
            tokens.push(token);
            start = end;
        }
    }
    tokens
}
