//! Progress on standard error: a bar on a terminal, and a line at the end of each phase.

use indicatif::{ProgressBar, ProgressStyle};

pub fn start_phase(name: &str, step_count: usize) -> ProgressBar {
    let style = ProgressStyle::with_template("{prefix:<22} [{bar:30}] {pos}/{len} {elapsed} {msg}");
    let style = style.expect("the template is valid").progress_chars("=> ");
    ProgressBar::new(step_count as u64).with_style(style).with_prefix(name.to_owned())
}

pub fn finish_phase(bar: &ProgressBar) {
    bar.finish_and_clear();
    eprintln!("{}: done in {:.1} s", bar.prefix(), bar.elapsed().as_secs_f64());
}
