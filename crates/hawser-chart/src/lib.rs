//! What the pages of `hawser sim`, `hawser lab` and `hawser explain` share: their head, their style and the timeline.

#![forbid(unsafe_code)]

mod timeline;

use std::fmt::{self, Display, Formatter};

pub use timeline::{Panel, Series, Slot, Spells, Timeline};

/// A user's text, made safe as the content of an element.
pub struct Escaped<T>(pub T);

impl<T: Display> Display for Escaped<T> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0.to_string().replace('&', "&amp;").replace('<', "&lt;"))
    }
}

/// The start of a page with this title.
pub struct Head<T>(pub T);

impl<T: Display> Display for Head<T> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let (title, style) = (Escaped(&self.0), include_str!("page.css"));
        write!(
            f,
            r#"<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>Hawser: {title}</title>
<style>{style}</style>"#
        )
    }
}

/// A row of large figures. Each has a name, a value and a note.
pub struct Figures<'a>(pub &'a [(&'a str, String, String)]);

impl Display for Figures<'_> {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        write!(f, "<dl>")?;
        for (name, value, note) in self.0 {
            let (value, note) = (Escaped(value), Escaped(note));
            write!(f, "<div><dt>{name}</dt><dd>{value}</dd><dd>{note}</dd></div>")?;
        }
        write!(f, "</dl>")
    }
}
