//! The `--report` option of the commands that play a scenario.

use std::fs;
use std::path::PathBuf;

use anyhow::Context;

use crate::report::{Page, Report};
use crate::scenario::Scenario;

#[derive(clap::Args)]
#[expect(missing_docs, reason = "clap would take it for the command's help")]
#[group(skip)]
pub struct Args {
    /// Also write the report as one self-contained page, with charts
    #[arg(long, value_name = "FILE.html")]
    report: Option<PathBuf>,
}

impl Args {
    /// Writes the page, if one was asked for. `driver` says how the run was played.
    pub fn write(&self, scenario: &Scenario, report: &Report, driver: &str) -> anyhow::Result<()> {
        let Some(file) = &self.report else { return Ok(()) };
        // A scenario from a lab's records has not read its trace files yet.
        scenario.check().context("the page needs the scenario's trace files")?;
        fs::write(file, Page { scenario, report, driver }.to_string())
            .with_context(|| format!("cannot write {}", file.display()))
    }
}
