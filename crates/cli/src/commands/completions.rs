//! `vatline completions`.

use clap::CommandFactory;

use crate::output::print_line;

#[derive(clap::Args)]
pub struct Arguments {
    shell: clap_complete::Shell,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(arguments.shell, &mut crate::Arguments::command(), "vatline", &mut script);
    print_line(String::from_utf8(script)?.trim_end())
}
