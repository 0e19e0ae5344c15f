//! Unicode's root collation, which is also that of English.
//!
//! The compiled data of `icu_collator` orders ideographs by block and code point, and Node.js by radical and stroke
//! count. Only their primary weights differ, so that level is compared on a text whose ideographs are permuted.

use std::sync::LazyLock;

use icu_collator::{
    CollatorBorrowed, CollatorPreferences,
    options::{CollatorOptions, Strength},
};
use rustc_hash::FxHashMap;

/// Three paragraphs: a title; the ideographs in order, as the first and last of each range of code points; and a line
/// for each other character that sorts like a text with ideographs, followed by that text.
const IDEOGRAPH_ORDER: &str = include_str!("ideograph_order.txt");
/// No lower character occurs in `IDEOGRAPH_ORDER`.
const FIRST_RADICAL: char = '\u{2e80}';

static COLLATOR: LazyLock<CollatorBorrowed> = LazyLock::new(|| create_collator(Strength::Tertiary));
static PRIMARY_COLLATOR: LazyLock<CollatorBorrowed> = LazyLock::new(|| create_collator(Strength::Primary));
static PERMUTATION: LazyLock<Permutation> = LazyLock::new(Permutation::new);

/// Compares two texts in WTF-8.
pub fn compare_texts(first: &[u8], second: &[u8]) -> std::cmp::Ordering {
    let [first, second] = [first, second].map(vatline_value::decode_wtf8_lossy);
    if [&first, &second].iter().any(|text| text.chars().all(|character| character < FIRST_RADICAL)) {
        return COLLATOR.compare(&first, &second);
    }
    PRIMARY_COLLATOR
        .compare(&PERMUTATION.permute_text(&first), &PERMUTATION.permute_text(&second))
        .then_with(|| COLLATOR.compare(&first, &second))
}

fn create_collator(strength: Strength) -> CollatorBorrowed<'static> {
    let mut options = CollatorOptions::default();
    options.strength = Some(strength);
    CollatorBorrowed::try_new(CollatorPreferences::default(), options).expect("the root collation is compiled in")
}

struct Permutation {
    /// By code point: the ideograph whose rank in the collator equals this one's rank in `IDEOGRAPH_ORDER`.
    substitutes: Vec<Option<char>>,
    expansions: FxHashMap<char, &'static str>,
}

impl Permutation {
    fn new() -> Self {
        let mut lines = IDEOGRAPH_ORDER.lines().skip(2);
        let bounds: Vec<char> = lines.by_ref().take_while(|line| !line.is_empty()).flat_map(str::chars).collect();
        let ideographs: Vec<char> = bounds.chunks(2).flat_map(|range| range[0]..=range[1]).collect();
        let mut substitutes = vec![None; bounds.iter().max().map_or(0, |last| *last as usize + 1)];
        for &ideograph in &ideographs {
            substitutes[ideograph as usize] = Some(ideograph);
        }
        // The collator puts the extension blocks last.
        let (core, extensions): (Vec<char>, Vec<char>) =
            substitutes.iter().flatten().partition(|ideograph| ('\u{4e00}'..='\u{faff}').contains(*ideograph));
        for (ideograph, substitute) in ideographs.into_iter().zip(core.into_iter().chain(extensions)) {
            substitutes[ideograph as usize] = Some(substitute);
        }
        let expansions = lines.map(str::chars).filter_map(|mut line| Some((line.next()?, line.as_str()))).collect();
        Self { substitutes, expansions }
    }

    fn permute_text(&self, text: &str) -> String {
        let substitute = |character| self.substitutes.get(character as usize).copied().flatten().unwrap_or(character);
        let mut permuted = String::with_capacity(text.len());
        for character in text.chars() {
            match self.expansions.get(&character) {
                Some(expansion) => permuted.extend(expansion.chars().map(substitute)),
                None => permuted.push(substitute(character)),
            }
        }
        permuted
    }
}
