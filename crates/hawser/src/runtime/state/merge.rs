//! The one rule by which an end makes one record of all that it finds at its start.

use hawser_proto::{ControlRecord, Term};

/// The last command counts. No generation falls.
pub fn merge(records: impl IntoIterator<Item = ControlRecord>) -> ControlRecord {
    records.into_iter().map(ControlRecord::for_disk).fold(ControlRecord::default(), |one, other| {
        let [new, old] = [other, one].map(|it| (it.term, it.standing.forbids()));
        // A release that is in no doubt may have followed one of the same term that is.
        let is_later = follows(new, old) || (new == old && one.term_before_take.is_some());
        let generations = std::array::from_fn(|it| one.generations[it].max(other.generations[it]));
        ControlRecord { generations, ..if is_later { other } else { one } }
    })
}

/// Orders two saved records by their terms and by whether they forbid. Each has the term of its command, and
/// within one term a stop follows the take.
pub fn follows((term, forbids): (Term, bool), other: (Term, bool)) -> bool {
    term.is_after(other.0) || (forbids && other == (term, false))
}

/// A record that counts only for its generations.
pub fn generations_of(record: ControlRecord) -> ControlRecord {
    ControlRecord { generations: record.generations, ..ControlRecord::default() }
}
