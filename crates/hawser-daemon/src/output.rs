//! What commands print. `println!` panics if its reader has gone, so clippy refuses it in the program's crates.

use std::fmt::Display;
use std::io::{self, ErrorKind, Write};
use std::sync::{Arc, OnceLock};

use anyhow::Context;

use crate::spool::Spool;

/// Enough for several warnings about each of a centre's peers at once.
const MOST_WAITING: usize = 1 << 16;

/// A service's lines for standard error.
static WAITING: OnceLock<Arc<Spool>> = OnceLock::new();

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
    let line = format!("{line}\n");
    match WAITING.get() {
        Some(spool) => spool.push(line),
        None => write_error(&line),
    }
}

/// From now on [`report`] never waits, as a service needs.
pub(crate) fn spool_reports() -> io::Result<()> {
    let spool = Spool::start("errors", MOST_WAITING, |line, dropped| {
        if dropped > 0 {
            write_error(&format!(
                "warning: {dropped} lines were dropped, since nobody read them\n"
            ));
        }
        write_error(line);
    })?;
    WAITING.get_or_init(|| spool);
    Ok(())
}

/// Call it before such a process ends.
pub(crate) fn flush_reports() {
    WAITING.get().inspect(|it| it.flush());
}

fn write_error(text: &str) {
    io::stderr().write_all(text.as_bytes()).ok();
}
