//! A copy of a crane's file in memory. It is from this boot, so it shows whether the file is current.

use std::fs::File;
use std::io::Read;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileExt;
use std::path::Path;

use hawser_proto::ConnectionConfig;

use super::line::{Line, hash};

pub struct BootCopy {
    file: File,
    /// Names the boot, and the file that it is a copy of.
    heading: String,
}

impl BootCopy {
    /// With no copy, the crane asks its consoles after each start.
    pub fn open(config: &ConnectionConfig, original: &Path) -> Option<Self> {
        let heading = format!(
            "{:032x} {:016x}\n",
            hawser_io::boot_id()?,
            hash(original.as_os_str().as_bytes())
        );
        Some(Self { file: hawser_io::open_boot_file(&name(config)).ok()?, heading })
    }

    /// For a crane that keeps no copy now. An earlier one would be out of date.
    pub fn remove(config: &ConnectionConfig) {
        hawser_io::remove_boot_file(&name(config));
    }

    /// Call it once.
    pub fn read(&self) -> Option<Line> {
        let mut text = String::new();
        (&self.file).read_to_string(&mut text).ok()?;
        Line::parse(text.strip_prefix(&self.heading)?)
    }

    pub fn write(&self, line: &Line) {
        if self.file.write_all_at((self.heading.clone() + &line.text()).as_bytes(), 0).is_err() {
            self.file.set_len(0).ok();
        }
    }
}

/// A crane has one copy, so that it cannot vouch for a file that it left behind in another directory.
fn name(config: &ConnectionConfig) -> String {
    format!("hawser-crane-{}-{:016x}", config.id, hash(config.key.public().to_string()))
}
