//! What an endpoint's file will cost on each path, and the one line that would save the most.

mod trial;

use std::fmt;

use hawser::Direction;
use hawser::config::PeerSettings;
use hawser_proto::{ConnectionConfig, Policy, Redundancy, SendConfig, TimeDelta};

use self::trial::Trial;

/// A file does not say what its streams send. They are tried with messages of this length, at this
/// rate in bits per second, or at this share of the fastest path if that is less.
const MESSAGE_LEN: usize = 1_200;
const TRIAL_RATE: f64 = 10e6;
const TRIAL_SHARE: f64 = 0.3;
/// At less than this many bits per second, the trial's messages would take hours, and it plays every tick of them.
const SLOWEST_PATH: u64 = 64_000;
/// The messages that are sent until the sender trusts its paths, and those that are then measured.
const WARM_UP_MESSAGES: usize = 2_500;
const MEASURED_MESSAGES: usize = 500;
/// Long enough to connect, and to become idle.
const SETTLE: TimeDelta = TimeDelta::from_secs(3);
/// An idle connection repeats itself within this many keep-alive intervals.
const IDLE_INTERVALS: u64 = 20;
const SECONDS_IN_A_MONTH: f64 = 30.0 * 86_400.0;
/// The keep-alive interval that is offered in place of a shorter one.
const LONG_KEEP_ALIVE: TimeDelta = TimeDelta::from_secs(1);
/// A line is offered only if it saves this share.
const MIN_SAVING: f64 = 0.1;

/// One peer's costs. Its `Display` is a table, with a column for each path.
pub struct Costs {
    paths: Vec<String>,
    rows: Vec<Row>,
    /// The line, what is given up for it, and the row that it would give.
    cheaper: Option<(String, &'static str, Row)>,
}

struct Row {
    label: String,
    each_path: Vec<f64>,
}

/// The peers, in groups that cost the same, in the order of each group's first.
pub fn alike(peers: &[PeerSettings]) -> Vec<Vec<&PeerSettings>> {
    let mut groups = Vec::<(_, Vec<_>)>::new();
    for peer in peers {
        let paths = peer.config.paths.iter().zip(&peer.sockets);
        let paths = paths.map(|(it, socket)| {
            (&socket.name, it.rate, it.mtu, it.min_delay, it.min_delay_back, it.metered)
        });
        let sent = peer.streams.iter().filter(|stream| stream.direction == Direction::Send);
        let sent = sent.map(|it| (&it.name, it.deadline, it.priority, it.redundancy));
        let tried =
            (peer.config.role, peer.config.keep_alive, Vec::from_iter(paths), Vec::from_iter(sent));
        match groups.iter_mut().find(|(other, _)| *other == tried) {
            Some((_, group)) => group.push(peer),
            None => groups.push((tried, vec![peer])),
        }
    }
    groups.into_iter().map(|(_, group)| group).collect()
}

impl Costs {
    /// Whether the peer has a path that is fast enough to be tried.
    pub fn can_be_found(peer: &PeerSettings) -> bool {
        peer.config.paths.iter().any(|path| path.rate.0 >= SLOWEST_PATH)
    }

    pub fn of(peer: &PeerSettings) -> Self {
        let sent = peer.streams.iter().filter(|stream| stream.direction == Direction::Send);
        let streams = Vec::from_iter(sent.map(|stream| SendConfig {
            name: stream.name.clone(),
            deadline: stream.deadline,
            priority: stream.priority,
            redundancy: stream.redundancy,
        }));
        let mut rows = Vec::from_iter(streams.iter().map(|it| Row::of_stream(&peer.config, it)));
        let idle = Row::idle(&peer.config);
        let cheaper = leaner_stream(&peer.config, &streams, &rows)
            .or_else(|| longer_keep_alive(&peer.config, &idle));
        rows.push(idle);
        Self { paths: peer.sockets.iter().map(|path| path.name.clone()).collect(), rows, cheaper }
    }
}

/// `lean` for the stream of the lowest priority that it makes cheaper. That one has the least to lose,
/// and usually the most bytes.
fn leaner_stream(
    config: &ConnectionConfig,
    streams: &[SendConfig],
    rows: &[Row],
) -> Option<(String, &'static str, Row)> {
    let mut streams = Vec::from_iter(streams.iter().zip(rows));
    streams.sort_by_key(|(stream, _)| std::cmp::Reverse(stream.priority));
    streams.into_iter().find_map(|(stream, row)| {
        let redundancy = Redundancy { policy: Some(Policy::Lean), ..stream.redundancy };
        let lean = Row::of_stream(config, &SendConfig { redundancy, ..stream.clone() });
        let line = format!("`policy = \"lean\"` for {}", stream.name);
        let price = "the other paths then take over only after a cut is noticed";
        lean.saves_on(row).then_some((line, price, lean))
    })
}

fn longer_keep_alive(config: &ConnectionConfig, idle: &Row) -> Option<(String, &'static str, Row)> {
    let slow = Row::idle(&ConnectionConfig { keep_alive: LONG_KEEP_ALIVE, ..config.clone() });
    let line = "`keep_alive = \"1s\"` at both ends".to_owned();
    slow.saves_on(idle).then_some((line, "an idle end then notices a dead peer later", slow))
}

impl Row {
    fn of_stream(config: &ConnectionConfig, stream: &SendConfig) -> Self {
        let fastest = config.paths.iter().map(|path| path.rate.0).max().unwrap_or_default();
        let rate = TRIAL_RATE.min(fastest as f64 * TRIAL_SHARE);
        let interval = TimeDelta::from_secs(1).scaled(MESSAGE_LEN as f64 * 8.0 / rate);
        let mut trial = Trial::new(config, Some(stream));
        trial.run(SETTLE);
        let [_, bytes] = [WARM_UP_MESSAGES, MEASURED_MESSAGES].map(|count| {
            for _ in 0..count {
                trial.send(&[0; MESSAGE_LEN]);
                trial.run(interval);
            }
            trial.take_bytes()
        });
        let label = format!("{}: GB for each GB, at {:.1} Mbit/s", stream.name, rate / 1e6);
        let sent = (MEASURED_MESSAGES * MESSAGE_LEN) as f64;
        Self { label, each_path: bytes.iter().map(|bytes| bytes / sent).collect() }
    }

    fn idle(config: &ConnectionConfig) -> Self {
        let (mut trial, measured) = (Trial::new(config, None), config.keep_alive * IDLE_INTERVALS);
        let [_, bytes] = [SETTLE, measured].map(|duration| {
            trial.run(duration);
            trial.take_bytes()
        });
        let in_a_month = |bytes: &f64| bytes / measured.as_secs_f64() * SECONDS_IN_A_MONTH / 1e9;
        Self { label: "idle: GB a month".into(), each_path: bytes.iter().map(in_a_month).collect() }
    }

    fn saves_on(&self, other: &Self) -> bool {
        let total = |row: &Self| row.each_path.iter().sum::<f64>();
        total(self) < total(other) * (1.0 - MIN_SAVING)
    }
}

impl fmt::Display for Costs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let width = self.rows.iter().map(|row| row.label.len()).max().unwrap_or_default();
        let write_row = |f: &mut fmt::Formatter<'_>, label: &str, cells: Vec<String>| {
            write!(f, "  {label:width$}")?;
            for (cell, path) in cells.iter().zip(&self.paths) {
                write!(f, "  {cell:>0$}", path.len().max("10.00".len()))?;
            }
            writeln!(f)
        };
        let cells = |row: &Row| row.each_path.iter().map(|cost| format!("{cost:.2}")).collect();
        write_row(f, "", self.paths.clone())?;
        self.rows.iter().try_for_each(|row| write_row(f, &row.label, cells(row)))?;
        let Some((line, price, row)) = &self.cheaper else { return Ok(()) };
        writeln!(f, "Cheaper with {line}, but {price}:")?;
        write_row(f, &row.label, cells(row))
    }
}
