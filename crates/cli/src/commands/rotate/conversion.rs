//! `vatline rotate convert-tokens`.

use std::io::{self, BufRead, BufWriter, Write};

use anyhow::{Context, ensure};
use vatline_server::ClusterDirectory;
use vatline_value::{KeyRing, find_token, format_token};

use crate::options::ClusterOptions;

#[derive(clap::Args)]
pub struct ConversionArguments {
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub fn convert_tokens(ConversionArguments { cluster }: &ConversionArguments) -> anyhow::Result<()> {
    let key_ring = ClusterDirectory::open(&cluster.directory)?.read_key_ring()?;
    let (mut input, mut output) = (io::stdin().lock(), BufWriter::new(io::stdout().lock()));
    let (mut line, mut counts) = (Vec::new(), ConversionCounts::default());
    while input.read_until(b'\n', &mut line).context("cannot read standard input")? > 0 {
        convert_line(&key_ring, &mut line, &mut counts);
        if line.contains(&0) {
            convert_utf16_line(&key_ring, &mut line, &mut counts);
        }
        output.write_all(&line)?;
        line.clear();
    }
    output.flush()?;
    let ConversionCounts { converted, current, invalid } = counts;
    eprintln!("Converted {converted} token(s); {current} were current.");
    ensure!(
        invalid == 0,
        "{invalid} token(s) were copied unchanged: they are replaced or malformed, or another cluster has issued them"
    );
    Ok(())
}

#[derive(Debug, Default, PartialEq, Eq)]
struct ConversionCounts {
    converted: u64,
    current: u64,
    invalid: u64,
}

/// In UTF-16 of either byte order, the characters of a token are every second byte.
fn convert_utf16_line(key_ring: &KeyRing, line: &mut [u8], counts: &mut ConversionCounts) {
    for first_index in 0..2 {
        let mut characters: Vec<u8> = line.iter().skip(first_index).step_by(2).copied().collect();
        convert_line(key_ring, &mut characters, counts);
        line.iter_mut().skip(first_index).step_by(2).zip(characters).for_each(|(byte, character)| *byte = character);
    }
}

/// A token keeps its length, so it is converted in place. `line` can have any ASCII-compatible encoding.
fn convert_line(key_ring: &KeyRing, line: &mut [u8], counts: &mut ConversionCounts) {
    let mut rest = line;
    while let Some((range, token)) = find_token(rest) {
        match token.and_then(|token| Ok((token, key_ring.convert_token(&token)?))) {
            Ok((token, converted)) if converted == token => counts.current += 1,
            Ok((_, converted)) => {
                rest[range.clone()].copy_from_slice(format_token(&converted).as_bytes());
                counts.converted += 1;
            }
            Err(_) => counts.invalid += 1,
        }
        rest = &mut rest[range.end..];
    }
}
