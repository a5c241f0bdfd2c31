//! What commands print. `println!` panics if its reader has gone, so clippy refuses it in the program's crates.

use std::fmt::Display;
use std::io::{self, ErrorKind, Write};

use anyhow::Context;

/// Prints a line of a command's result, and gives the outcome of [`print()`].
#[macro_export]
macro_rules! outln {
    ($($text:tt)*) => { $crate::output::print(format!($($text)*) + "\n") };
}

/// Prints a line to standard error, as [`report`] does.
#[macro_export]
macro_rules! errln {
    ($($text:tt)*) => { $crate::output::report(format_args!($($text)*)) };
}

/// Writes to standard output. A reader that has gone, as `head` does, is no error: the command finishes its work, and its
/// exit status is that of the work. A full disk is an error.
pub fn print(text: impl Display) -> anyhow::Result<()> {
    let mut out = io::stdout().lock();
    match out.write_all(text.to_string().as_bytes()).and_then(|()| out.flush()) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        outcome => outcome.context("cannot write to standard output"),
    }
}

/// Writes a line to standard error, in one piece. If that fails, there is nowhere left to say so.
pub fn report(line: impl Display) {
    io::stderr().write_all(format!("{line}\n").as_bytes()).ok();
}
