//! `vatline test`: an application's TypeScript tests, on an in-process cluster.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    path::{Component, Path, PathBuf},
    time::Instant,
};

use anyhow::{Context, ensure};
use vatline_model::admin::directory::Application;
use vatline_testing::TestFile;
use walkdir::WalkDir;

use crate::{
    commands::deploy::build_application_at,
    output::{escape_control_characters, print_line},
};

const DEFAULT_ENTRY_FILE: &str = "app.ts";

#[derive(clap::Args)]
pub struct Arguments {
    /// Test files, or directories that are searched for *.test.ts.
    #[arg(default_value = ".", value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// The application to deploy. The default is the nearest app.ts beside or above each test file.
    #[arg(long = "app", value_name = "APP.ts")]
    entry_path: Option<PathBuf>,
    /// Run only the tests whose name contains TEXT.
    #[arg(long, value_name = "TEXT", default_value = "")]
    filter: String,
    /// Determines ids, placement, Math.random() in the application, and the moments of crashes.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Print the console output of passing tests too.
    #[arg(long = "show-output")]
    is_output_shown: bool,
}

pub fn run(Arguments { paths, entry_path, filter, seed, is_output_shown }: Arguments) -> anyhow::Result<()> {
    let mut applications: BTreeMap<PathBuf, Application> = BTreeMap::new();
    let mut load_application = |path: &Path| match applications.entry(path.to_owned()) {
        Entry::Occupied(entry) => Ok(entry.get().clone()),
        Entry::Vacant(entry) => {
            let bundle = super::deploy::compile_with_warnings(path).result?;
            Ok(entry.insert(build_application_at(&bundle, vatline_testing::START_TIME)?).clone())
        }
    };
    let (mut test_count, mut failure_count) = (0, 0);
    for path in find_test_files(&paths)? {
        print_line(path.display())?;
        let file = TestFile::load(&path)?;
        let entry_path = entry_path.clone().map_or_else(|| find_entry_path(&path), Ok)?;
        for (index, name) in file.list_test_names().enumerate().filter(|(_, name)| name.contains(&filter)) {
            let start_time = Instant::now();
            let result = file.run_test(index, seed, &entry_path, &mut load_application);
            let status = if result.failure.is_some() { "FAIL" } else { "ok  " };
            let mut report = format!("  {status} {name} ({} ms)", start_time.elapsed().as_millis());
            let output = result.output.iter().filter(|_| is_output_shown || result.failure.is_some());
            for line in output.chain(&result.failure).flat_map(|text| text.lines()) {
                report += &format!("\n       {line}");
            }
            print_line(escape_control_characters(&report))?;
            test_count += 1;
            failure_count += usize::from(result.failure.is_some());
        }
    }
    ensure!(test_count > 0, "no test ran: expected a *.test.ts file with a test whose name contains filter={filter:?}");
    ensure!(failure_count == 0, "{failure_count} of {test_count} test(s) failed with seed={seed}");
    print_line(format!("{test_count} test(s) passed"))
}

fn find_test_files(paths: &[PathBuf]) -> anyhow::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for path in paths {
        let entries = WalkDir::new(path).sort_by_file_name().into_iter().filter_entry(|entry| {
            let name = entry.file_name().to_string_lossy();
            entry.depth() == 0 || (!name.starts_with('.') && name != "node_modules")
        });
        for entry in entries {
            let entry = entry.with_context(|| format!("cannot search {}", path.display()))?;
            if entry.path().is_file()
                && (entry.depth() == 0 || entry.file_name().to_string_lossy().ends_with(".test.ts"))
            {
                files.push(entry.into_path());
            }
        }
    }
    Ok(files)
}

/// Returns a path beside the test file if there is no entry file, so that the error names the expected location.
fn find_entry_path(test_path: &Path) -> anyhow::Result<PathBuf> {
    let mut absolute_path = PathBuf::new();
    for component in std::path::absolute(test_path)?.components() {
        match component {
            Component::ParentDir => _ = absolute_path.pop(),
            _ => absolute_path.push(component),
        }
    }
    let mut candidates = absolute_path.ancestors().skip(1).map(|directory| directory.join(DEFAULT_ENTRY_FILE));
    Ok(candidates.find(|path| path.exists()).unwrap_or_else(|| test_path.with_file_name(DEFAULT_ENTRY_FILE)))
}
