//! What one machine of a fleet remembers: its incidents, and the lines of its log that tell why they came about.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::io;

use jiff::{SignedDuration, Timestamp};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::names::Names;
use super::{Record, Store};
use crate::diagnosis::Fault;
use crate::log::{Action, Event, Line, wall_time};

/// The most entries in an answer. The oldest are left out.
const MOST_ENTRIES: usize = 20_000;
/// A request waits so long for the others.
const PATIENCE: std::time::Duration = std::time::Duration::from_secs(1);

/// Reads one process's history, for one request at a time.
pub struct History {
    store: Mutex<Store>,
    is_desk: bool,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Query {
    /// As in [`Entry::crane`].
    pub crane: Option<String>,
    /// Both in seconds since 1970.
    pub from: Option<i64>,
    pub until: Option<i64>,
    #[serde(default)]
    pub traces: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub struct Excerpt {
    /// The machine's clock.
    pub now: String,
    /// Oldest first. Beyond the times that were asked for, it has what is needed to explain a change of hosts.
    pub entries: Vec<Entry>,
    pub is_cut_short: bool,
    /// What the machine has last called each crane.
    #[serde(default)]
    pub names: BTreeMap<String, String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    /// As in [`Line::time`].
    pub time: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub peer: Option<String>,
    /// The crane that it is about, by the name of its file. That is not stored, but follows from the earlier entries.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub crane: Option<String>,
    pub what: What,
    /// For an incident, if traces were asked for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub record: Option<Box<Record>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum What {
    /// If the last run has not stopped, this has the time of its last entry. That is not stored either.
    Started(Option<String>),
    Stopped,
    Logged(Event),
}

impl Entry {
    fn new(time: String, peer: Option<String>, what: What) -> Self {
        Self { time, peer, crane: None, what, record: None }
    }

    pub fn of_process(what: What) -> Self {
        Self::new(wall_time(hawser::now()), None, what)
    }

    /// There is none for a line that explains no gap.
    pub fn of_line(line: &Line) -> Option<Self> {
        use Action::{Drain, Release, Take, TakeIfFree, TakeWaiting, Undrain};
        let is_kept = match &line.event {
            Event::Controller { .. } | Event::Desk { .. } => true,
            Event::Command(it) => {
                it.error.is_none()
                    && matches!(
                        it.action,
                        Take | TakeIfFree | TakeWaiting | Release | Drain | Undrain
                    )
            }
            event => is_frequent(event),
        };
        is_kept.then(|| {
            Self::new(line.time.clone(), line.peer.clone(), What::Logged(line.event.clone()))
        })
    }

    /// Whether a bad link can make many of its kind. Those must not push the others out of the store.
    pub fn is_frequent(&self) -> bool {
        matches!(&self.what, What::Logged(event) if is_frequent(event))
    }

    /// From its start to its end.
    pub fn times(&self) -> Option<(Timestamp, Timestamp)> {
        let time: Timestamp = self.time.parse().ok()?;
        let ms = |ms: u64| Some(SignedDuration::from_millis(ms.try_into().ok()?));
        Some(match &self.what {
            What::Logged(Event::Incident(it)) => (time, time.checked_add(ms(it.lasted_ms)?).ok()?),
            What::Logged(Event::Black { began, .. }) => (began.parse().ok()?, time),
            What::Logged(Event::BlackEnded { gap_ms, .. }) => {
                (time.checked_sub(ms(*gap_ms)?).ok()?, time)
            }
            _ => (time, time),
        })
    }

    /// Gives each crane by the name of its file, whatever it was called then.
    fn resolve(&mut self, names: &Names) {
        let crane = match &mut self.what {
            What::Logged(Event::Desk { crane, .. }) => crane.as_mut(),
            What::Logged(Event::Black { crane, .. } | Event::BlackEnded { crane, .. }) => {
                Some(crane)
            }
            What::Logged(Event::Command(it)) => it.crane.as_mut(),
            _ => None,
        };
        crane.into_iter().chain(&mut self.peer).for_each(|it| *it = names.then(it, &self.time));
    }

    /// Leaves out the people and the clients.
    pub fn anonymise(&mut self) {
        self.record.iter_mut().for_each(|it| it.incident.operator = None);
        match &mut self.what {
            What::Logged(Event::Desk { operator, .. }) => *operator = None,
            What::Logged(Event::Incident(it)) => it.operator = None,
            What::Logged(Event::Command(it)) => {
                (it.operator, it.client, it.from, it.user) = Default::default()
            }
            _ => {}
        }
    }
}

fn is_frequent(event: &Event) -> bool {
    matches!(
        event,
        Event::PathDown { .. }
            | Event::PathUp { .. }
            | Event::Black { .. }
            | Event::BlackEnded { .. }
            | Event::Alarm { alarm: Fault::Silent, .. }
    )
}

impl History {
    pub fn new(store: Store, is_desk: bool) -> Self {
        Self { store: store.into(), is_desk }
    }

    pub fn read(&self, query: &Query) -> io::Result<Excerpt> {
        let busy = || io::Error::other("other requests are reading its history; try again");
        let store = self.store.try_lock_for(PATIENCE).ok_or_else(busy)?;
        let (mut entries, names) = (store.entries()?, store.names()?);
        entries.iter_mut().for_each(|it| it.resolve(&names));
        let is_wanted = |crane: &str| query.crane.as_deref().is_none_or(|it| it == crane);
        let desks = entries.iter().filter_map(|it| match &it.what {
            What::Logged(Event::Desk { desk, crane: Some(crane), .. }) if is_wanted(crane) => {
                Some(desk.clone())
            }
            _ => None,
        });
        let desks = HashSet::<_>::from_iter(desks);
        let may_count = |peer: &str| {
            names.has_meant(peer, is_wanted)
                || desks.contains(peer)
                || (self.is_desk && !desks.is_empty())
        };
        store.for_each_record(may_count, |record| {
            let what = What::Logged(Event::Incident(record.incident.clone().into()));
            let mut entry =
                Entry::new(record.incident.began.clone(), Some(record.peer.clone()), what);
            entry.resolve(&names);
            if query.overlaps(&entry) {
                entries.push(Entry { record: query.traces.then(|| record.into()), ..entry });
            }
        })?;
        drop(store);
        entries.sort_by(|one, other| one.time.cmp(&other.time));
        let mut entries = attribute(end_black_times(entries), self.is_desk);
        entries.retain(|it| it.crane.as_deref().map_or(!self.is_desk, is_wanted));
        query.keep_its_times(&mut entries);
        let excess = entries.len().saturating_sub(MOST_ENTRIES);
        entries.drain(..excess);
        let names = names.latest().filter(|it| is_wanted(&it.0)).collect();
        Ok(Excerpt { now: wall_time(hawser::now()), entries, is_cut_short: excess > 0, names })
    }
}

impl Query {
    fn overlaps(&self, entry: &Entry) -> bool {
        entry.times().is_some_and(|(start, end)| {
            self.from.is_none_or(|it| it <= end.as_second())
                && self.until.is_none_or(|it| start.as_second() <= it)
        })
    }

    /// Also keeps all that is about the whole process, and for each crane the last word on what goes on at the start.
    fn keep_its_times(&self, entries: &mut Vec<Entry>) {
        let mut states = HashSet::new();
        entries.reverse();
        entries.retain(|it| {
            let is_before =
                || it.times().zip(self.from).is_some_and(|(it, from)| it.1.as_second() < from);
            let is_controller = match &it.what {
                What::Logged(Event::Controller { .. }) => Some(true),
                What::Logged(Event::Black { .. } | Event::BlackEnded { .. }) => Some(false),
                _ => None,
            };
            it.crane.is_none()
                || self.overlaps(it)
                || is_controller
                    .is_some_and(|kind| is_before() && states.insert((it.crane.clone(), kind)))
        });
        entries.reverse();
    }
}

/// Ends each black time that its process has not: at the stop, or after a crash at the next start.
fn end_black_times(entries: Vec<Entry>) -> Vec<Entry> {
    let (mut all, mut open, mut has_stopped) = (Vec::new(), None, false);
    for entry in entries {
        match &entry.what {
            What::Logged(Event::Black { .. } | Event::BlackEnded { .. }) if has_stopped => continue,
            What::Logged(Event::Black { crane, .. }) => {
                open = entry.times().map(|it| (crane.clone(), it.0))
            }
            What::Logged(Event::BlackEnded { .. }) => open = None,
            What::Logged(_) => {}
            What::Started(_) | What::Stopped => {
                has_stopped = matches!(entry.what, What::Stopped);
                if let Some(((crane, began), (now, _))) = open.take().zip(entry.times()) {
                    let gap_ms = now.duration_since(began).as_millis().try_into().unwrap_or(0);
                    let what = What::Logged(Event::BlackEnded { crane, gap_ms });
                    all.push(Entry::new(entry.time.clone(), None, what));
                }
            }
        }
        all.push(entry);
    }
    all
}

/// Gives each entry its crane. That of a desk's connection is the one which the desk had then.
fn attribute(entries: Vec<Entry>, is_desk: bool) -> Vec<Entry> {
    // A desk is itself at the one end of all its connections.
    let desk_key = |name: &str| if is_desk { String::new() } else { name.to_owned() };
    let (mut all, mut cranes, mut alive_at) = (Vec::new(), HashMap::<_, String>::new(), None);
    for mut entry in entries {
        let of_desk = cranes.get(&desk_key(entry.peer.as_deref().unwrap_or_default())).cloned();
        entry.crane = of_desk.or(entry.peer.clone().filter(|_| !is_desk));
        let mut left = None;
        match &mut entry.what {
            What::Started(crashed_after) => {
                *crashed_after = alive_at.replace(entry.time.clone());
                cranes.clear();
            }
            What::Stopped => (alive_at, cranes) = Default::default(),
            What::Logged(Event::Desk { desk, crane, cause, .. }) => {
                let former = match crane.clone() {
                    Some(crane) => cranes.insert(desk_key(desk), crane),
                    None => cranes.remove(&desk_key(desk)),
                };
                let (desk, cause) = (desk.clone(), *cause);
                let event = Event::Desk {
                    desk,
                    crane: None,
                    crane_id: None,
                    mode: None,
                    operator: None,
                    cause,
                };
                left = former.filter(|it| Some(it) != crane.as_ref()).zip(Some(event));
                entry.crane = crane.clone();
            }
            What::Logged(Event::Black { crane, .. } | Event::BlackEnded { crane, .. }) => {
                entry.crane = Some(crane.clone())
            }
            What::Logged(Event::Command(it)) => entry.crane = it.crane.clone(),
            What::Logged(_) => {}
        }
        alive_at.iter_mut().for_each(|it| it.clone_from(&entry.time));
        all.extend(left.map(|(crane, event)| Entry {
            crane: Some(crane),
            ..Entry::new(entry.time.clone(), None, What::Logged(event))
        }));
        if !matches!(entry.what, What::Logged(Event::Desk { crane: None, .. })) {
            all.push(entry);
        }
    }
    all
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    #[test]
    fn a_desk_gives_only_what_happened_while_it_had_the_crane_and_knows_a_crash_from_a_stop() {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::in_state_directory(directory.path());
        let has = |crane: &str| json!({"logged": {"event": "desk", "desk": "d", "crane": crane, "mode": "watch", "cause": "assigned"}});
        let (cut, started) =
            (json!({"logged": {"event": "path_down", "path": "5g"}}), json!({"started": null}));
        let all = [
            &started,
            &cut,
            &has("a"),
            &cut,
            &has("b"),
            &cut,
            &has("a"),
            &started,
            &cut,
            &has("a"),
            &json!("stopped"),
            &started,
        ];
        for (second, what) in all.into_iter().enumerate() {
            let entry = json!({"time": format!("1970-01-01T00:00:{second:02}Z"), "peer": "host", "what": what});
            store.add_entry(&serde_json::from_value(entry).unwrap()).unwrap();
        }
        let history = History::new(store, true);
        let read = |from| {
            history
                .read(&Query { crane: Some("a".into()), from, ..Query::default() })
                .unwrap()
                .entries
        };
        let seconds =
            |from| Vec::from_iter(read(from).iter().map(|it| it.times().unwrap().0.as_second()));
        assert_eq!((seconds(None), seconds(Some(7))), (vec![2, 3, 4, 6, 7, 9, 10], vec![7, 9, 10]));
        let what = |index: usize| serde_json::to_value(&read(None)[index].what).unwrap();
        assert_eq!(what(2)["logged"]["crane"], Value::Null);
        assert_eq!(what(4), json!({"started": "1970-01-01T00:00:06Z"}));
    }

    #[test]
    fn a_black_time_ends_once_with_its_process() {
        let at = |second| format!("1970-01-01T00:00:{second:02}Z");
        let black =
            json!({"logged": {"event": "black", "crane": "a", "cause": "down", "began": at(1)}});
        let ended = json!({"logged": {"event": "black_ended", "crane": "a", "gap_ms": 3_000}});
        let (started, stopped) = (json!({"started": null}), json!("stopped"));
        for end in [vec![&started], vec![&stopped], vec![&stopped, &ended, &started]] {
            let directory = tempfile::tempdir().unwrap();
            let store = Store::in_state_directory(directory.path());
            for (what, second) in [&started, &black].into_iter().chain(end).zip(1..) {
                let entry = json!({"time": at(second), "what": what});
                store.add_entry(&serde_json::from_value(entry).unwrap()).unwrap();
            }
            let history = History::new(store, true);
            for from in [None, Some(50)] {
                let entries = history.read(&Query { from, ..Query::default() }).unwrap().entries;
                let gaps = entries.iter().filter_map(|it| match it.what {
                    What::Logged(Event::BlackEnded { gap_ms, .. }) => Some(gap_ms),
                    _ => None,
                });
                assert_eq!(Vec::from_iter(gaps), [2_000]);
            }
        }
    }
}
