//! The manual's pages. They are read when a test runs, so that editing one compiles nothing.

use std::fs;
use std::ops::Deref;
use std::path::Path;

/// A page, by its path from the project's root.
#[derive(Clone, Copy)]
pub struct Page(pub &'static str);

impl From<Page> for &'static str {
    fn from(Page(name): Page) -> Self {
        let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(name);
        fs::read_to_string(file).expect(name).leak()
    }
}

impl Deref for Page {
    type Target = str;

    fn deref(&self) -> &str {
        (*self).into()
    }
}
