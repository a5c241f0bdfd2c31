//! How the lab and the benchmarks talk to their helper processes: one JSON value on each line.

use std::io::{BufRead, Write};

use anyhow::{Context, Result};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Waits for the next value.
pub(crate) fn read<T: DeserializeOwned>(input: impl BufRead) -> Result<T> {
    let line = input.lines().next().context("the other process has ended")??;
    Ok(serde_json::from_str(&line)?)
}

/// Writes one value, in one call.
pub(crate) fn write(mut output: impl Write, value: &impl Serialize) -> Result<()> {
    Ok(output.write_all((serde_json::to_string(value)? + "\n").as_bytes())?)
}
