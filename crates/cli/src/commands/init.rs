//! `vatline init`: a small typed project.

use std::{fs, path::PathBuf};

use anyhow::{Context, ensure};

use crate::output::format_list;

const SOURCE_FILES: &[(&str, &str)] = &[
    ("app.ts", include_str!("../../templates/app.ts")),
    ("app.test.ts", include_str!("../../templates/app.test.ts")),
    ("tsconfig.json", include_str!("../../templates/tsconfig.template.json")),
    ("types/vatline/application.ts", include_str!("../../templates/types/application.ts")),
    ("types/vatline/index.d.ts", include_str!("../../templates/types/index.d.ts")),
    ("types/vatline/indexes.ts", include_str!("../../templates/types/indexes.ts")),
    ("types/vatline/tasks.ts", include_str!("../../templates/types/tasks.ts")),
    ("types/vatline/test.d.ts", include_str!("../../templates/types/test.d.ts")),
];
/// A directory that has one of these keeps its own.
const OPTIONAL_FILES: &[(&str, &str)] = &[
    ("package.json", include_str!("../../templates/package.template.json")),
    (".gitignore", "# The local cluster's data and credentials.\n.vatline\nnode_modules\n"),
];

#[derive(clap::Args)]
pub struct Arguments {
    /// The directory to write to. It is created if necessary.
    #[arg(default_value = ".")]
    directory: PathBuf,
}

pub fn run(Arguments { directory }: Arguments) -> anyhow::Result<()> {
    let exists = |name: &str| directory.join(name).symlink_metadata().is_ok();
    let conflicts: Vec<_> = SOURCE_FILES.iter().map(|file| file.0).filter(|name| exists(name)).collect();
    ensure!(
        conflicts.is_empty(),
        "{} already has {}, so nothing was written; name another directory",
        directory.display(),
        format_list(&conflicts, SOURCE_FILES.len())
    );
    for (name, content) in SOURCE_FILES.iter().chain(OPTIONAL_FILES) {
        if exists(name) {
            eprintln!("Kept the existing {name}.");
            continue;
        }
        let path = directory.join(name);
        let result = fs::create_dir_all(path.parent().unwrap_or(&directory)).and_then(|()| fs::write(&path, content));
        result.with_context(|| format!("cannot write {}", path.display()))?;
    }
    eprintln!(
        "Wrote app.ts and its test to {}. In that directory:\n\n  \
         vatline test                         runs app.test.ts\n  \
         vatline dev                          serves app.ts, and redeploys it on save\n  \
         vatline call root openAccount Ada    calls it from another terminal\n  \
         npm install && npm run check         checks the types",
        directory.display()
    );
    Ok(())
}
