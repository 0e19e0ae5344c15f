//! Where source text comes from: the file system or memory. A module's name is its path, with `/` separators.

use std::{
    fs,
    path::{Path, PathBuf},
};

use oxc_resolver::{Resolution, ResolveError, ResolveOptions, Resolver};

use crate::{CompileError, graph::Meaning};

const EXTENSIONS: [&str; 5] = [".ts", ".mts", ".js", ".mjs", ".d.ts"];

pub(crate) trait Sources {
    fn get_entry_name(&self) -> String;

    /// Returns the name of the module that `specifier` denotes in the module `importer`. For types, it prefers
    /// a declaration file to JavaScript.
    fn resolve_import(&self, importer: &str, specifier: &str, meaning: Meaning) -> Result<String, String>;

    fn read_module(&mut self, name: &str) -> Result<String, String>;
}

pub(crate) struct DiskSources {
    base_directory: PathBuf,
    entry_path: PathBuf,
    resolver: Resolver,
    read_paths: Vec<PathBuf>,
}

impl DiskSources {
    pub fn new(entry_path: &Path) -> Result<Self, CompileError> {
        let entry_path = fs::canonicalize(entry_path).map_err(|error| {
            CompileError::for_file(entry_path.display().to_string(), format!("cannot read the file: {error}"))
        })?;
        let base_directory = entry_path.parent().unwrap_or(&entry_path).to_owned();
        Ok(Self { base_directory, entry_path, resolver: create_resolver(), read_paths: Vec::new() })
    }

    pub fn into_read_paths(self) -> Vec<PathBuf> {
        self.read_paths
    }

    /// Resolves as `tsc` does with `moduleResolution: "bundler"`, or else with the condition `node`, as for `"nodenext"`.
    fn resolve_path(&self, resolve: impl Fn(&Resolver) -> Result<Resolution, ResolveError>) -> Result<PathBuf, String> {
        let resolution = resolve(&self.resolver).or_else(|_| {
            let mut options = self.resolver.options().clone();
            options.condition_names.push("node".into());
            resolve(&self.resolver.clone_with_options(options))
        });
        resolution.map(Resolution::into_path_buf).map_err(|error| error.to_string())
    }

    fn resolve_value(&self, importer_path: &Path, specifier: &str) -> Result<PathBuf, String> {
        let directory = importer_path.parent().unwrap_or(importer_path);
        self.resolve_path(|resolver| resolver.resolve(directory, specifier))
    }

    /// Finds the declarations of a module: those that `tsc` finds, or else those beside its JavaScript.
    fn resolve_types(&self, importer_path: &Path, specifier: &str) -> Option<PathBuf> {
        let find_typescript = |importer_path: &Path, specifier: &str| {
            let path = self.resolve_path(|resolver| resolver.resolve_dts(importer_path, specifier)).ok()?;
            path.extension()?.to_str()?.ends_with("ts").then_some(path)
        };
        find_typescript(importer_path, specifier).or_else(|| {
            let path = self.resolve_value(importer_path, specifier).ok()?;
            find_typescript(&path, &format!("./{}", path.file_name()?.to_str()?))
        })
    }

    fn get_module_name(&self, path: &Path) -> String {
        let relative_path = pathdiff::diff_paths(path, &self.base_directory).unwrap_or_else(|| path.to_owned());
        relative_path.to_string_lossy().replace(std::path::MAIN_SEPARATOR, "/")
    }
}

impl Sources for DiskSources {
    fn get_entry_name(&self) -> String {
        self.get_module_name(&self.entry_path)
    }

    fn resolve_import(&self, importer: &str, specifier: &str, meaning: Meaning) -> Result<String, String> {
        let importer_path = fs::canonicalize(self.base_directory.join(importer)).map_err(|error| error.to_string())?;
        let path = match meaning {
            Meaning::Type => self.resolve_types(&importer_path, specifier),
            Meaning::Value => None,
        };
        let path = path.map_or_else(|| self.resolve_value(&importer_path, specifier), Ok)?;
        Ok(self.get_module_name(&path))
    }

    fn read_module(&mut self, name: &str) -> Result<String, String> {
        let path = self.base_directory.join(name);
        self.read_paths.push(path.clone());
        fs::read_to_string(path).map_err(|error| error.to_string())
    }
}

fn create_resolver() -> Resolver {
    let to_strings = |names: &[&str]| names.iter().map(ToString::to_string).collect::<Vec<_>>();
    // TypeScript files are imported by the name of their output.
    let list_aliases = |output: &str| {
        let source = output.replace("js", "ts");
        let aliases = EXTENSIONS.iter().filter(|extension| extension.ends_with(&source) || **extension == output);
        (output.to_owned(), aliases.chain([&output]).map(ToString::to_string).collect())
    };
    Resolver::new(ResolveOptions {
        extensions: to_strings(&EXTENSIONS),
        extension_alias: [".js", ".mjs", ".cjs"].map(list_aliases).into(),
        condition_names: to_strings(&["import"]),
        main_fields: to_strings(&["module", "main", "types"]),
        ..ResolveOptions::default()
    })
}

pub(crate) struct MemorySources<'a> {
    files: &'a [(&'a str, &'a str)],
}

impl<'a> MemorySources<'a> {
    pub fn new(files: &'a [(&'a str, &'a str)]) -> Result<Self, CompileError> {
        if files.is_empty() {
            return Err(CompileError::for_file("sources", "the list is empty, expected an entry module".into()));
        }
        Ok(Self { files })
    }

    fn get_text(&self, name: &str) -> Option<&'a str> {
        self.files.iter().find(|file| file.0 == name).map(|file| file.1)
    }
}

impl Sources for MemorySources<'_> {
    fn get_entry_name(&self) -> String {
        self.files[0].0.to_owned()
    }

    fn resolve_import(&self, importer: &str, specifier: &str, _: Meaning) -> Result<String, String> {
        let mut segments: Vec<&str> = importer.split('/').collect();
        segments.pop();
        for segment in specifier.split('/') {
            match segment {
                "." => {}
                ".." if segments.last().is_some_and(|last| *last != "..") => _ = segments.pop(),
                _ => segments.push(segment),
            }
        }
        let path = segments.join("/");
        let stem = path.strip_suffix(".js").unwrap_or(&path);
        let suffixes = [""].into_iter().chain(EXTENSIONS).chain(["/index.ts"]);
        let mut candidates = suffixes.map(|suffix| format!("{stem}{suffix}"));
        candidates.find(|name| self.get_text(name).is_some()).ok_or_else(|| format!("no source is named {path}"))
    }

    fn read_module(&mut self, name: &str) -> Result<String, String> {
        self.get_text(name).map(str::to_owned).ok_or_else(|| format!("no source is named {name}"))
    }
}
