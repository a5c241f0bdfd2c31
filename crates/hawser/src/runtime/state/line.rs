//! A crane's record as it is saved, with keys and names in place of the consoles' numbers. So it stays right when
//! the list of consoles is edited.
//!
//! ```text
//! TERM  CONTROLLER
//! RESERVED  KEY:NAME:GENERATION:UNORDERED ...  CHECKSUM
//! ```
//!
//! The controller is a public key, `released` or `none`. Each console has the start of its key, and a hash of its name.
//! Earlier versions read only the first row, so a crane keeps its controller after a downgrade.

use hawser_proto::{Console, ControlRecord, ControlState, PeerKey, Term};

use crate::config::PeerSettings;

/// In bytes. It is one sector, and its length never changes, so that a full disk can still take it.
pub const LINE_LEN: usize = 512;
/// In characters. That is 96 bits.
const KEY_START: usize = 16;
const RELEASED: &str = "released";
const NONE: &str = "none";
/// The hash of the name of a console that is in no list.
const UNLISTED: u64 = 0;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Line {
    /// The term, and the controller's key.
    control: Option<(Term, Option<String>)>,
    reserved: Option<Term>,
    consoles: Vec<Entry>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct Entry {
    key_start: String,
    name: u64,
    generation: u32,
    is_unordered: bool,
}

/// The consoles of a running connection.
pub struct List(Vec<Listed>);

struct Listed {
    console: Console,
    key: String,
    name: u64,
}

impl List {
    pub fn of(peer: &PeerSettings) -> Self {
        let listed = |&PeerKey { console, key }| Listed {
            console,
            key: key.to_string(),
            name: peer.config.handover.map_or(UNLISTED, |_| hash(peer.consoles.of(console))),
        };
        Self(peer.config.peers.iter().map(listed).collect())
    }

    pub fn line(&self, record: ControlRecord) -> Line {
        let key_of = |console| self.0.iter().find(|it| Some(it.console) == console);
        let entry = |it: &Listed| Entry {
            key_start: it.key[..KEY_START].to_owned(),
            name: it.name,
            generation: record.generations[usize::from(it.console.number())],
            is_unordered: record.unordered.contains(it.console),
        };
        Line {
            control: record
                .control
                .map(|it| (it.term, key_of(it.controller).map(|it| it.key.clone()))),
            reserved: record.reserved,
            consoles: self.0.iter().map(entry).collect(),
        }
    }

    /// What a line means for these consoles. If it is about another peer altogether, only a release holds:
    /// that may be the same console with a new key, and it must still `take` the crane.
    pub fn record(&self, line: &Line) -> Option<ControlRecord> {
        let entry_of = |it: &Listed| line.entry_of(&it.key);
        if let ([new], [old]) = (&self.0[..], &line.consoles[..])
            && [new.name, old.name] == [UNLISTED; 2]
            && entry_of(new).is_none()
        {
            let &(term, None) = line.control.as_ref()? else { return None };
            let control = Some(ControlState { term, controller: None });
            return Some(ControlRecord { control, reserved: line.reserved, ..Default::default() });
        }
        let control = line.control.as_ref().map(|(term, key)| {
            let controller = key.as_ref().and_then(|key| self.successor(key, line));
            // A controller that is no longer listed counts as released, and a release has a term of its own.
            let is_removed = key.is_some() && controller.is_none();
            ControlState { term: if is_removed { term.next() } else { *term }, controller }
        });
        let unordered = self.0.iter().filter(|it| entry_of(it).is_some_and(|it| it.is_unordered));
        let unordered = unordered.map(|it| it.console).collect();
        let mut record =
            ControlRecord { control, reserved: line.reserved, unordered, ..Default::default() };
        for listed in &self.0 {
            record.generations[usize::from(listed.console.number())] =
                entry_of(listed).map_or(0, |it| it.generation);
        }
        Some(record)
    }

    /// The console that has this key. Or else the one that has its name and a new key, which no other console had.
    fn successor(&self, key: &str, line: &Line) -> Option<Console> {
        let name = line.entry_of(key).map(|it| it.name).filter(|&it| it != UNLISTED);
        let has_new_key = |it: &&Listed| Some(it.name) == name && line.entry_of(&it.key).is_none();
        let same_key = self.0.iter().find(|it| it.key == key);
        same_key.or_else(|| self.0.iter().find(has_new_key)).map(|it| it.console)
    }
}

impl Line {
    fn entry_of(&self, key: &str) -> Option<&Entry> {
        self.consoles.iter().find(|it| key.starts_with(&it.key_start))
    }

    /// It is [`LINE_LEN`] bytes long.
    pub fn text(&self) -> String {
        let (term, holder) = match &self.control {
            Some((term, key)) => (term.0, key.as_deref().unwrap_or(RELEASED)),
            None => (0, NONE),
        };
        let mut text = self.reserved.unwrap_or_default().0.to_string();
        for Entry { key_start, name, generation, is_unordered } in &self.consoles {
            text += &format!(" {key_start}:{name:x}:{generation}:{}", u8::from(*is_unordered));
        }
        let checksum = hash(format!("{term} {holder} {text}"));
        format!("{:1$}\n", format!("{term} {holder}\n{text} {checksum:x}"), LINE_LEN - 1)
    }

    /// There is none if the text is damaged.
    pub fn parse(text: &str) -> Option<Self> {
        // Earlier versions wrote one row, padded with spaces, and may have left anything behind it.
        let (first, rest) = text.split_once('\n').unwrap_or((text, ""));
        let second = if first.ends_with(' ') { "" } else { rest.lines().next()? };
        let joined = format!("{first} {second}");
        let text = joined.trim_end();
        let (checked, checksum) = text.rsplit_once(' ')?;
        // The earliest wrote only the term and the controller.
        let is_short = !checked.contains(' ');
        if !is_short && u64::from_str_radix(checksum, 16) != Ok(hash(checked)) {
            return None;
        }
        let mut words = if is_short { text } else { checked }.split(' ');
        let term = Term(words.next()?.parse().ok()?);
        let control = match words.next()? {
            NONE => None,
            RELEASED => Some((term, None)),
            key => Some((term, Some(key.parse::<hawser_proto::PublicKey>().ok()?.to_string()))),
        };
        let reserved = Term(words.next().unwrap_or("0").parse().ok()?);
        let consoles = words.map(Entry::parse).collect::<Option<_>>()?;
        Some(Self { control, reserved: Some(reserved).filter(|it| it.0 != 0), consoles })
    }
}

impl Entry {
    fn parse(word: &str) -> Option<Self> {
        let mut parts = word.split(':');
        Some(Self {
            key_start: parts.next()?.to_owned(),
            name: u64::from_str_radix(parts.next()?, 16).ok()?,
            generation: parts.next()?.parse().ok()?,
            is_unordered: parts.next()? == "1",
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
            name: if name.is_empty() { UNLISTED } else { hash(name) },
        };
        List(consoles.iter().zip(0..).map(listed).collect())
    }

    fn held(term: u32, number: u8) -> ControlRecord {
        let control = Some(ControlState { term: Term(term), controller: Console::new(number) });
        ControlRecord { control, ..Default::default() }
    }

    #[test]
    fn the_longest_line_fits_a_sector_and_no_damaged_one_is_believed() {
        let all =
            list(&Vec::from_iter(["a", "b", "c", "d", "e", "f", "g", "h"].into_iter().zip(1..)));
        let record = ControlRecord {
            reserved: Some(Term(u32::MAX)),
            unordered: Console::new(3).into_iter().collect(),
            generations: [u32::MAX; 8],
            ..held(u32::MAX, 7)
        };
        let text = all.line(record).text();
        assert_eq!(
            (text.len(), all.record(&Line::parse(&text).unwrap())),
            (LINE_LEN, Some(record))
        );
        for index in 0..text.trim_end().len() {
            let mut bytes = text.clone().into_bytes();
            bytes[index] ^= 1;
            assert_eq!(Line::parse(&String::from_utf8_lossy(&bytes)), None, "byte {index}");
        }
    }

    #[test]
    fn the_line_of_an_earlier_version_is_read() {
        let line = Line::parse(&format!("{:79}\n", format!("7 {}", key(2)))).unwrap();
        assert_eq!(list(&[("north", 1), ("south", 2)]).record(&line), Some(held(7, 1)));
    }

    /// That version takes all the rest of the first line for the key, and writes 80 bytes over the file's start.
    #[test]
    fn an_earlier_version_can_read_the_line_and_write_over_it() {
        let both = list(&[("north", 1), ("south", 2)]);
        let text = both.line(held(7, 1)).text();
        assert_eq!(text.lines().next().unwrap().trim_end(), format!("7 {}", key(2)));
        let overwritten = format!("{:79}\n{}", format!("8 {}", key(1)), &text[80..]);
        assert_eq!(both.record(&Line::parse(&overwritten).unwrap()), Some(held(8, 0)));
        // Builds in between wrote it all on one line.
        assert_eq!(Line::parse(&text.replacen('\n', " ", 1)), Line::parse(&text));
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
            assert_eq!(list(consoles).record(&line), Some(record), "{consoles:?}");
        }
        assert_eq!(list(&[("", 2)]).record(&list(&[("", 1)]).line(held(7, 0))), None);
    }
}
