//! Separates the modules of packages, within which no strand starts, from application code; see `execution/races`.

use rustc_hash::{FxHashMap, FxHashSet};
use vatline_bundle::{Bundle, RUNTIME_MODULE};

/// Returns the directory of the package that contains a module.
fn find_package_directory(module_name: &str) -> Option<&str> {
    let (_, path) = module_name
        .rsplit_once("/node_modules/")
        .or(module_name.strip_prefix("node_modules/").map(|path| ("", path)))?;
    let (name_length, _) = path.match_indices('/').nth(usize::from(path.starts_with('@')))?;
    Some(&module_name[..module_name.len() - path.len() + name_length])
}

/// For each module of `bundle`, returns the nonzero id of its package, unless that imports the runtime or declares a persistent class.
pub fn classify_modules(bundle: &Bundle) -> Vec<Option<u16>> {
    // The compiler prints each import on a line of its own.
    let runtime_import = format!(" from {RUNTIME_MODULE:?};\n");
    let importers = bundle.modules.iter().filter(|module| module.code.contains(&runtime_import));
    let declarers = bundle.classes.iter().filter_map(|class| bundle.modules.get(class.module_index as usize));
    let application_directories: FxHashSet<_> =
        importers.chain(declarers).filter_map(|module| find_package_directory(&module.name)).collect();
    let directories = bundle.modules.iter().map(|module| find_package_directory(&module.name));
    let mut package_ids = FxHashMap::default();
    directories
        .map(|directory| {
            let directory = directory.filter(|directory| !application_directories.contains(directory))?;
            let next_id = u16::try_from(package_ids.len() + 1).unwrap_or(u16::MAX);
            Some(*package_ids.entry(directory).or_insert(next_id))
        })
        .collect()
}
