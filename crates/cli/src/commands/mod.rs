//! One module per subcommand, each with a clap `Arguments` type and a `run` function.

pub mod completions;
