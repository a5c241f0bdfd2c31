//! Bringing the output directory into line with the plan.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use tempfile::NamedTempFile;

use crate::secrets;

/// Starts every file. Only a file that starts so is ever replaced or removed.
const HEADER: &str =
    "# Written by `hawser fleet`: change the inventory, not this file. It holds secrets.\n\n";

/// The directory, and what earlier runs left in it.
pub struct Output {
    directory: PathBuf,
    /// The text after the header, by name within the directory.
    written: BTreeMap<PathBuf, String>,
}

impl Output {
    /// Reads what is there, which may be nothing.
    pub fn survey(directory: &Path) -> anyhow::Result<Self> {
        let mut output = Self { directory: directory.to_owned(), written: BTreeMap::new() };
        for folder in ["centres", "relays", "cranes"] {
            let read = output.visit(Path::new(folder));
            read.with_context(|| format!("cannot read {}", directory.join(folder).display()))?;
        }
        Ok(output)
    }

    fn visit(&mut self, name: &Path) -> io::Result<()> {
        let path = self.directory.join(name);
        if path.is_dir() {
            for entry in path.read_dir()? {
                self.visit(&name.join(entry?.file_name()))?;
            }
        } else if name.extension().is_some_and(|extension| extension == "toml")
            && let Some(text) = fs::read_to_string(path)?.strip_prefix(HEADER)
        {
            self.written.insert(name.to_owned(), text.to_owned());
        }
        Ok(())
    }

    /// Whether no earlier run left a file.
    pub fn is_empty(&self) -> bool {
        self.written.is_empty()
    }

    /// Writes the files that differ and removes those of hosts that are gone. It prints a line for
    /// each, which is the list of hosts to deploy to.
    pub fn update(&self, files: &BTreeMap<PathBuf, String>) -> anyhow::Result<()> {
        let new = files.keys().filter(|name| !self.written.contains_key(*name));
        if let Some(file) = new.map(|name| self.directory.join(name)).find(|file| file.exists()) {
            bail!("{} was not written by `hawser fleet`; move it away", file.display());
        }
        let mut changes = Vec::new();
        for (name, text) in files {
            let change = match self.written.get(name) {
                Some(old) if old == text => continue,
                Some(_) => "changed",
                None => "added",
            };
            replace(&self.directory.join(name), text)?;
            changes.push(format!("{change} {}\n", name.display()));
        }
        let unchanged = files.len() - changes.len();
        for name in self.written.keys().filter(|name| !files.contains_key(*name)) {
            let file = self.directory.join(name);
            fs::remove_file(&file).with_context(|| format!("cannot remove {}", file.display()))?;
            changes.push(format!("removed {}\n", name.display()));
        }
        eprintln!("{} hosts, of which {unchanged} are as they were.", files.len());
        // The list comes last, so that a reader who stops reading it cannot stop the work half done.
        match io::stdout().write_all(changes.concat().as_bytes()) {
            Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
            _ => Ok(()),
        }
    }
}

/// Writes a file whole or not at all. A temporary file is its owner's alone from the start.
fn replace(file: &Path, text: &str) -> anyhow::Result<()> {
    let folder = file.parent().unwrap_or(file);
    secrets::create_directory(folder)?;
    let write = || -> io::Result<()> {
        let mut temporary = NamedTempFile::new_in(folder)?;
        temporary.write_all([HEADER, text].concat().as_bytes())?;
        temporary.persist(file)?;
        Ok(())
    };
    write().with_context(|| format!("cannot write {}", file.display()))
}
