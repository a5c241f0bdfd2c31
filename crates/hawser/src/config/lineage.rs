//! Tells whether one of a fleet's files may replace another.
//!
//! A backup turns the fleet's own ledger back, so only a host can know that a file is older than its own. A run's
//! number would not do, since the runs after a restore soon pass it. So a file also names the runs before its own.

use std::fmt;

use super::ConfigError;

/// The run of `hawser fleet` that wrote a file, and the runs before it.
///
/// It is a comment in the file, so a host with an earlier version of Hawser reads that file too. The default stands for
/// any run of an earlier version, which kept no ledger.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lineage {
    /// When the ledger began to count its runs, in Unix milliseconds.
    series: u64,
    run: usize,
    /// A hash of each run, this one first.
    marks: Vec<u32>,
    holder: Option<Holder>,
}

/// Whom a file was written for.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Holder {
    /// The file's name in the fleet's output.
    name: String,
    /// A hash of the secrets that machines of its kind had to refuse by then.
    retired: u32,
}

impl Lineage {
    /// The first line of each of a fleet's files.
    pub const HEADER: &str =
        "# Written by `hawser fleet`: change the inventory, not this file. It holds secrets.";
    /// A file names so many runs. It is taken to follow all before those.
    const MOST_MARKS: usize = 64;

    /// That of the last of these runs.
    #[doc(hidden)]
    pub fn new(series: u64, runs: &[u32]) -> Self {
        let marks = runs.iter().rev().take(Self::MOST_MARKS).copied().collect();
        Self { series, run: runs.len(), marks, holder: None }
    }

    /// That of this run's file `name`, with a hash of what had been `retired`.
    #[doc(hidden)]
    pub fn for_file(self, name: &str, retired: u32) -> Self {
        Self { holder: Some(Holder { name: name.to_owned(), retired }), ..self }
    }

    /// That of a file's text. A file that was written by hand has none.
    pub fn of(text: &str) -> Option<Self> {
        let mut lines = text.lines().map(hawser_input::trim).filter(|it| !it.is_empty());
        lines.find(|&it| it == Self::HEADER)?;
        let stated = lines.next().and_then(|it| Self::parse(it.strip_prefix("# ")?));
        Some(stated.unwrap_or_default())
    }

    /// Reads what it displays.
    #[doc(hidden)]
    pub fn parse(text: &str) -> Option<Self> {
        let Some((runs, holder)) = text.split_once("; for ") else { return Self::parse_runs(text) };
        let (name, retired) = holder.trim_end().rsplit_once(", retired ")?;
        Some(Self::parse_runs(runs)?.for_file(name, u32::from_str_radix(retired, 16).ok()?))
    }

    fn parse_runs(text: &str) -> Option<Self> {
        let (run, rest) = text.strip_prefix("Run ")?.split_once(" of series ")?;
        let (series, marks) = rest.split_once(':')?;
        let marks = marks.split_whitespace().map(|it| u32::from_str_radix(it, 16).ok());
        let marks = marks.collect::<Option<_>>()?;
        Some(Self { series: series.parse().ok()?, run: run.parse().ok()?, marks, holder: None })
    }

    /// The number of its run within the series.
    pub fn run(&self) -> usize {
        self.run
    }

    /// Whether this is the run of `old`, or one that was made in knowledge of it.
    pub fn follows(&self, old: &Self) -> bool {
        if self.series != old.series {
            return self.series > old.series;
        }
        let agrees = |since| self.marks.iter().skip(since).zip(&old.marks).all(|(a, b)| a == b);
        self.run.checked_sub(old.run).is_some_and(agrees)
    }

    /// Whether a machine that last ran `old` may start with this file.
    ///
    /// A spare may get another machine's file, which an earlier run wrote. That is safe if nothing was retired between.
    pub fn may_start_after(&self, old: &Self) -> bool {
        let holders = self.holder.as_ref().zip(old.holder.as_ref());
        let is_as_good = holders.is_some_and(|(a, b)| a.name != b.name && a.retired == b.retired);
        self.follows(old) || (is_as_good && self.series == old.series && old.follows(self))
    }

    /// Refuses a reload that would undo a run, and with it perhaps a revocation.
    pub fn check_reload(old: Option<&Self>, new: Option<&Self>) -> Result<(), ConfigError> {
        if old.zip(new).is_none_or(|(old, new)| new.follows(old)) {
            return Ok(());
        }
        let message = "this file is older than the one in force, or comes from an older copy of the fleet's output, \
            so it could undo a revocation; put the newer file back, and see `hawser fleet status`. To go back, edit \
            the inventory, or run once with --adopt";
        Err(ConfigError::new("", message))
    }
}

impl fmt::Display for Lineage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Run {} of series {}:", self.run, self.series)?;
        self.marks.iter().try_for_each(|it| write!(f, " {it:08x}"))?;
        self.holder
            .iter()
            .try_for_each(|it| write!(f, "; for {}, retired {:08x}", it.name, it.retired))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_follows_only_the_runs_that_it_knows_and_an_earlier_series() {
        let old = Lineage::new(5, &[1, 2]);
        for (series, runs, follows) in [
            (5, &[1, 2][..], true),
            (5, &[1, 2, 3, 4], true),
            (6, &[9], true),
            (5, &[1], false),
            (5, &[1, 7], false),
            (5, &[1, 7, 8, 9], false),
            (4, &[1, 2, 3], false),
        ] {
            let text = format!("{}\r\n# {}\r\n", Lineage::HEADER, Lineage::new(series, runs));
            let new = Lineage::of(&text).unwrap();
            assert_eq!(new.follows(&old), follows, "{new}");
            assert!(new.follows(&Lineage::default()) && !Lineage::default().follows(&new));
        }
    }

    #[test]
    fn an_earlier_file_starts_only_if_it_is_another_machines_and_lacks_no_retirement() {
        let old = Lineage::new(5, &[1, 2, 3]).for_file("spare", 7);
        for (series, runs, name, retired, starts) in [
            (5, &[1, 2][..], "other", 7, true),
            (5, &[1, 2, 3, 4], "other", 8, true),
            (5, &[1, 2], "spare", 7, false),
            (5, &[1, 2], "other", 6, false),
            (5, &[1, 9], "other", 7, false),
            (4, &[1, 2], "other", 7, false),
        ] {
            let new = Lineage::new(series, runs).for_file(name, retired);
            assert_eq!(Lineage::parse(&format!("{new}\n")).as_ref(), Some(&new));
            assert_eq!(new.may_start_after(&old), starts, "{new}");
        }
        assert!(!Lineage::new(5, &[1, 2]).may_start_after(&old));
    }
}
