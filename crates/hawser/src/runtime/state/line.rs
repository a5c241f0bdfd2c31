//! A crane's record as it is saved, with keys and names in place of the consoles' numbers. So it stays right when
//! the list of consoles is edited.
//!
//! ```text
//! TERM  CONTROLLER
//! TERM  KEY:NAME:GENERATION:0 ...  CHECKSUM
//! version 2  MARK  [NUMBERS]  [r=RELEASE]  [b=TERM]  [p=PEER]  CHECKSUM
//! ```
//!
//! The controller is a public key, `released` or `none`. Each console has the start of its key, and a hash of its name.
//! `MARK` is 1 for [`Standing::Stopped`], and 2 for [`ControlRecord::awaits_upgrade`]. A higher one is
//! [`ControlRecord::keep_alive`] in milliseconds. `NUMBERS` has a digit for each
//! listed console. `RELEASE` is [`ControlRecord::release`], and at a console `PEER` is a hash of the crane's name.
//! `b` is [`ControlRecord::term_before_take`].
//! Each checksum covers all before it. Every later version must keep the first two words and the last of the third row.
//!
//! Version 0 has only the first row, and version 1 the first two. A program of version 1 reads those two, so a
//! downgrade keeps a release. The second `TERM` is 0 only if the consoles are not listed. It keeps that program from taking
//! the crane for a new one, which it would give to the first console.

use hawser_proto::{Console, ControlRecord, PeerKey, ReleaseId, Role, Standing, Term, TimeDelta};

use super::merge::follows;
use crate::config::PeerSettings;

/// In bytes. It is one sector, and its length never changes, so that a full disk can still take it.
pub const LINE_LEN: usize = 512;
/// In characters. That is 96 bits.
const KEY_START: usize = 16;
const VERSION: u32 = 2;
/// The row of version 0 is padded with spaces to this many bytes.
const VERSION_0_LEN: usize = 79;
const RELEASED: &str = "released";
const NONE: &str = "none";
/// The hash of the name of a console that is in no list.
const UNLISTED: u64 = 0;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Line {
    term: Term,
    /// With the controller's key.
    standing: Standing<String>,
    consoles: Vec<Entry>,
    awaits_upgrade: bool,
    keep_alive: TimeDelta,
    release: ReleaseId,
    term_before_take: Option<Term>,
    peer: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Entry {
    key_start: String,
    name: u64,
    generation: u32,
    /// There is none with no list, nor in a line of Hawser 0.3.
    number: Option<Console>,
}

/// Why a text is no line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unreadable {
    Damaged,
    /// It is whole, and has this later version.
    Version(u32),
}

/// The consoles of a running connection. At a console it has the crane instead, with a hash of its name.
pub struct List(Vec<Listed>, Option<u64>);

struct Listed {
    console: Console,
    key: String,
    /// A line from before a step of a rotation has this one.
    second_key: Option<String>,
    name: u64,
}

impl List {
    pub fn of(peer: &PeerSettings) -> Self {
        let listed = |&PeerKey { console, key }| Listed {
            console,
            key: key.to_string(),
            second_key: (peer.second_keys.peers.iter())
                .find_map(|it| (it.console == console).then(|| it.key.to_string())),
            name: peer.config.handover.map_or(UNLISTED, |_| hash(peer.consoles.of(console))),
        };
        let name = (peer.config.role == Role::Initiator).then(|| hash(&peer.name));
        Self(peer.config.peers.iter().map(listed).collect(), name)
    }

    pub fn line(&self, record: ControlRecord) -> Line {
        let ControlRecord {
            term, standing, generations, awaits_upgrade, keep_alive, release, ..
        } = record;
        let entry = |it: &Listed| Entry {
            key_start: it.key[..KEY_START].to_owned(),
            name: it.name,
            generation: generations[usize::from(it.console.number())],
            number: (it.name != UNLISTED).then_some(it.console),
        };
        let key_of = |console| Some(self.0.iter().find(|it| it.console == console)?.key.clone());
        Line {
            term,
            standing: translate(standing, key_of),
            consoles: self.0.iter().map(entry).collect(),
            awaits_upgrade,
            keep_alive,
            release,
            term_before_take: record.term_before_take,
            peer: self.1,
        }
    }

    /// What a line means for these consoles. A release holds whoever they are, since a console may have a new key.
    pub fn record(&self, line: &Line) -> ControlRecord {
        let standing = translate(line.standing.clone(), |key| self.successor(&key, line));
        let was_listed = line.is_listed();
        let is_listed = self.0.iter().any(|it| it.name != UNLISTED);
        let is_removed = standing.forbids() && !line.forbids();
        let (term, standing) = match standing {
            // A crane with no list is for whichever console its file names.
            _ if is_removed && !is_listed && !was_listed && !line.consoles.is_empty() => {
                (line.term, Standing::Untaken)
            }
            // A release has a term of its own.
            _ if is_removed => (line.term.next(), standing),
            // Any console of the list may have had it last.
            Standing::Untaken if was_listed && !is_listed && line.term != Term::NONE => {
                (line.term, Standing::Stopped)
            }
            _ => (line.term, standing),
        };
        let awaits_upgrade = line.awaits_upgrade && standing.controller().is_some();
        let mut record = ControlRecord {
            term,
            standing,
            awaits_upgrade,
            keep_alive: line.keep_alive,
            release: line.release,
            term_before_take: line.term_before_take,
            ..Default::default()
        };
        for listed in &self.0 {
            let entry =
                line.entry_of(&listed.key).or_else(|| line.entry_of(listed.second_key.as_ref()?));
            record.generations[usize::from(listed.console.number())] =
                entry.map_or(0, |it| it.generation);
        }
        record
    }

    /// Whether the line was written for one of these keys.
    pub fn is_named_in(&self, line: &Line) -> bool {
        let mut keys = self.0.iter().flat_map(|it| it.second_key.iter().chain([&it.key]));
        keys.any(|it| line.entry_of(it).is_some())
    }

    /// Whether a console has written the line for a crane of this name, which had another key then.
    pub fn had_other_key_in(&self, line: &Line) -> bool {
        line.peer.is_some() && line.peer == self.1 && !self.is_named_in(line)
    }

    /// The console that has this key. Or else the one that has its name and a new key, which no other console had.
    fn successor(&self, key: &str, line: &Line) -> Option<Console> {
        let name = line.entry_of(key).map(|it| it.name).filter(|&it| it != UNLISTED);
        let has_new_key = |it: &&Listed| Some(it.name) == name && line.entry_of(&it.key).is_none();
        let same_key =
            self.0.iter().find(|it| it.key == key || it.second_key.as_deref() == Some(key));
        same_key.or_else(|| self.0.iter().find(has_new_key)).map(|it| it.console)
    }
}

/// The same standing with another name for its controller. One that has no such name has released the crane.
fn translate<A, B>(standing: Standing<A>, name: impl FnOnce(A) -> Option<B>) -> Standing<B> {
    match standing {
        Standing::Untaken => Standing::Untaken,
        Standing::Stopped => Standing::Stopped,
        Standing::Released => Standing::Released,
        Standing::Held(controller) => name(controller).map_or(Standing::Released, Standing::Held),
    }
}

impl Line {
    pub fn forbids(&self) -> bool {
        self.standing.forbids()
    }

    /// Whether it is from a later command.
    pub fn follows(&self, other: &Self) -> bool {
        follows((self.term, self.forbids()), (other.term, other.forbids()))
    }

    /// Whether it is from a later command, or from the same one and a later generation.
    pub fn outdates(&self, other: &Self) -> bool {
        self.follows(other) || (!other.follows(self) && self.has_generation_above(other))
    }

    pub fn has_generation_above(&self, other: &Self) -> bool {
        let others = |key| other.entry_of(key).map_or(0, |it| it.generation);
        self.consoles.iter().any(|it| it.generation > others(&it.key_start))
    }

    pub fn shares_a_key_with(&self, other: &Self) -> bool {
        self.consoles.iter().any(|it| other.entry_of(&it.key_start).is_some())
    }

    /// Where this key stood in the list for which the line was written.
    pub fn place_of(&self, key: &str) -> Option<usize> {
        self.consoles.iter().position(|it| key.starts_with(&it.key_start))
    }

    /// The number of the console at this place, and a hash of its name.
    pub fn console_at(&self, place: usize) -> (Option<Console>, u64) {
        (self.consoles[place].number, self.consoles[place].name)
    }

    /// Whether a program of version 0 or 1 has granted control in it.
    pub fn is_early_grant(&self) -> bool {
        self.awaits_upgrade
    }

    /// The same line, for a controller that was last heard in another version of the protocol.
    pub fn awaiting_upgrade(self) -> Self {
        Self { awaits_upgrade: matches!(self.standing, Standing::Held(_)), ..self }
    }

    pub fn controller(&self) -> Option<hawser_proto::PublicKey> {
        self.standing.clone().controller()?.parse().ok()
    }

    fn is_listed(&self) -> bool {
        self.consoles.iter().any(|it| it.name != UNLISTED)
    }

    fn entry_of(&self, key: &str) -> Option<&Entry> {
        self.place_of(key).map(|it| &self.consoles[it])
    }

    /// It is [`LINE_LEN`] bytes long.
    pub fn text(&self) -> String {
        let holder = match &self.standing {
            Standing::Untaken => NONE,
            Standing::Stopped | Standing::Released => RELEASED,
            Standing::Held(key) => key,
        };
        let term = self.term.0;
        let mut text =
            format!("{term} {holder}\n{}", if self.is_listed() { term.max(1) } else { 0 });
        for Entry { key_start, name, generation, .. } in &self.consoles {
            text += &format!(" {key_start}:{name:x}:{generation}:0");
        }
        let mark = match (&self.standing, self.awaits_upgrade) {
            (Standing::Stopped, _) => 1,
            (_, true) => 2,
            _ => self.keep_alive.as_micros() / 1_000,
        };
        let numbers = self.consoles.iter().filter_map(|it| Some(it.number?.number().to_string()));
        let words = [
            Some(format!("version {VERSION} {mark}")),
            Some(String::from_iter(numbers)).filter(|it| !it.is_empty()),
            (self.release != ReleaseId::default()).then(|| format!("r={:x}", self.release.0)),
            self.term_before_take.map(|it| format!("b={:x}", it.0)),
            self.peer.map(|it| format!("p={it:x}")),
        ];
        let third = Vec::from_iter(words.into_iter().flatten()).join(" ");
        let text = with_checksum(&format!("{}\n{third}", with_checksum(&text)));
        format!("{text:0$}\n", LINE_LEN - 1)
    }

    pub fn parse(text: &str) -> Result<Self, Unreadable> {
        let rows = Vec::from_iter(text.lines().take(3));
        // A padded row is the last, and a longer line may have left anything behind it.
        let count = rows.iter().position(|it| it.ends_with(' ')).map_or(rows.len(), |it| it + 1);
        let line = match rows[..count] {
            [first] if first.len() == VERSION_0_LEN => Self::parse_rows(first, ""),
            [first, second] => checked(&rows[..2]).and_then(|()| Self::parse_rows(first, second)),
            [first, second, third] if checked(&rows).is_some() => {
                let words = Vec::from_iter(third.trim_end().split(' '));
                match words.get(1).and_then(|it| it.parse().ok()) {
                    Some(VERSION) => Self::parse_rows(first, second).map(|it| it.with(&words[2..])),
                    other => return Err(other.map_or(Unreadable::Damaged, Unreadable::Version)),
                }
            }
            _ => None,
        };
        line.ok_or(Unreadable::Damaged)
    }

    /// Adds the third row's words after the version.
    fn with(mut self, words: &[&str]) -> Self {
        if let [_, numbers, _, ..] = words
            && !numbers.contains('=')
        {
            for (entry, digit) in self.consoles.iter_mut().zip(numbers.bytes()) {
                entry.number = Console::new(digit.wrapping_sub(b'0'));
            }
        }
        let mark = words.first().copied();
        let standing = if mark == Some("1") { Standing::Stopped } else { self.standing };
        let value =
            |key| words.iter().find_map(|it| u64::from_str_radix(it.strip_prefix(key)?, 16).ok());
        let (release, peer) = (ReleaseId(value("r=").unwrap_or(0) as u32), value("p="));
        let millis = mark.and_then(|it| it.parse().ok()).filter(|&it| it > 2);
        let keep_alive = TimeDelta::from_millis(millis.unwrap_or(0));
        let (awaits_upgrade, term_before_take) =
            (mark == Some("2"), value("b=").map(Term::wrapping));
        Self { standing, awaits_upgrade, keep_alive, release, term_before_take, peer, ..self }
    }

    /// A program that wrote only these rows spoke an earlier version of the protocol.
    fn parse_rows(first: &str, second: &str) -> Option<Self> {
        let (term, holder) = first.trim_end().split_once(' ')?;
        let standing = match holder {
            NONE => Standing::Untaken,
            RELEASED => Standing::Released,
            key => Standing::Held(key.parse::<hawser_proto::PublicKey>().ok()?.to_string()),
        };
        let entries = second.split(' ').filter(|it| it.contains(':'));
        let consoles = entries.map(Entry::parse).collect::<Option<_>>()?;
        let term = Term(term.parse().ok()?);
        Some(Self { term, standing, consoles, ..Self::default() }.awaiting_upgrade())
    }
}

/// The checksum takes the end of a row for a space.
fn with_checksum(text: &str) -> String {
    format!("{text} {:x}", hash(text.replace('\n', " ")))
}

/// Whether the last word is the checksum of all before it.
fn checked(rows: &[&str]) -> Option<()> {
    let text = rows.join("\n");
    (with_checksum(text.trim_end().rsplit_once(' ')?.0) == text.trim_end()).then_some(())
}

impl Entry {
    fn parse(word: &str) -> Option<Self> {
        let mut parts = word.split(':');
        Some(Self {
            key_start: parts.next()?.to_owned(),
            name: u64::from_str_radix(parts.next()?, 16).ok()?,
            generation: parts.next()?.parse().ok()?,
            number: None,
        })
    }
}

/// FNV-1a. It must be the same in every version of the program.
pub fn hash(bytes: impl AsRef<[u8]>) -> u64 {
    let step = |hash: u64, &byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3);
    bytes.as_ref().iter().fold(0xcbf2_9ce4_8422_2325, step)
}

#[cfg(test)]
mod tests {
    use hawser_proto::PrivateKey;

    use super::*;

    fn key(byte: u8) -> String {
        PrivateKey::from_bytes([byte; 32]).public().to_string()
    }

    /// Each console's name, and a byte that stands for its key.
    fn list(consoles: &[(&str, u8)]) -> List {
        let listed = |(&(name, byte), number): (&(&str, u8), u8)| Listed {
            console: Console::new(number).unwrap(),
            key: key(byte),
            second_key: None,
            name: if name.is_empty() { UNLISTED } else { hash(name) },
        };
        List(consoles.iter().zip(0..).map(listed).collect(), None)
    }

    fn held(term: u32, number: u8) -> ControlRecord {
        let standing = Console::new(number).map_or(Standing::Released, Standing::Held);
        ControlRecord { term: Term(term), standing, ..Default::default() }
    }

    #[test]
    fn a_console_whose_keys_have_been_swapped_keeps_its_generation() {
        let (mut swapped, mut record) = (list(&[("", 2)]), held(3, 0));
        (swapped.0[0].second_key, record.generations[0]) = (Some(key(1)), 5);
        assert_eq!(swapped.record(&list(&[("", 1)]).line(record)), record);
    }

    #[test]
    fn the_longest_line_fits_a_sector_and_no_damaged_one_is_believed() {
        let all =
            list(&Vec::from_iter(["a", "b", "c", "d", "e", "f", "g", "h"].into_iter().zip(1..)));
        let longest = ControlRecord {
            generations: [u32::MAX; 8],
            release: ReleaseId(u32::MAX),
            ..held(u32::MAX, 7)
        };
        for standing in [longest.standing, Standing::Untaken, Standing::Stopped, Standing::Released]
        {
            let keep_alive = TimeDelta::from_secs(5 * u64::from(standing == longest.standing));
            let record = ControlRecord { standing, keep_alive, ..longest };
            let text = all.line(record).text();
            assert_eq!((text.len(), all.record(&Line::parse(&text).unwrap())), (LINE_LEN, record));
            assert_eq!(Line::parse(&text.replace('\n', "\r\n")), Line::parse(&text));
            for index in 0..text.trim_end().len() {
                let mut bytes = text.clone().into_bytes();
                bytes[index] ^= 1;
                let flipped = Line::parse(&String::from_utf8_lossy(&bytes));
                assert_eq!(flipped, Err(Unreadable::Damaged), "byte {index}");
                // Its first two rows are a whole line of version 1.
                let cut = Line::parse(&text[..index]).ok();
                assert!(
                    cut.is_none_or(
                        |it| it.forbids() == standing.forbids() && it.consoles.len() == 8
                    )
                );
            }
        }
    }

    #[test]
    fn the_line_of_version_0_is_read_and_a_later_version_is_named() {
        let line = Line::parse(&format!("{:79}\nleft over", format!("7 {}", key(2)))).unwrap();
        let record = ControlRecord { awaits_upgrade: true, ..held(7, 1) };
        assert_eq!(list(&[("north", 1), ("south", 2)]).record(&line), record);
        let later = with_checksum("any\nthing\nversion 3 and more");
        assert_eq!(Line::parse(&later), Err(Unreadable::Version(3)));
    }

    #[test]
    fn an_edited_list_keeps_the_controller_by_its_key_or_its_name_and_gives_the_crane_to_no_other()
    {
        let line = list(&[("north", 1), ("south", 2)]).line(held(7, 1));
        let released = held(8, Console::COUNT);
        let edits: [(&[(&str, u8)], _); 7] = [
            (&[("south", 2), ("north", 1)], held(7, 0)),
            (&[("south", 1), ("north", 2)], held(7, 1)),
            (&[("north", 1), ("south", 3)], held(7, 1)),
            (&[("", 2)], held(7, 0)),
            (&[("north", 1), ("east", 3)], released),
            (&[("south", 1), ("east", 3)], released),
            (&[("", 1)], released),
        ];
        for (consoles, record) in edits {
            assert_eq!(list(consoles).record(&line), record, "{consoles:?}");
        }
        assert_eq!(
            list(&[("", 2)]).record(&list(&[("", 1)]).line(held(7, 0))).standing,
            Standing::Untaken
        );
    }
}
