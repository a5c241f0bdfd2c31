//! What a lab plays: a scenario, and what a scenario cannot say about a port.

use std::ops::Range;

use anyhow::{Result, bail, ensure};
use hawser_daemon::adapters::udp::frame;
use hawser_proto::{ConnectionId, Group, Role};
use serde::{Deserialize, Serialize};

use hawser_sim::scenario::{
    Action, Change, End, Fault, Hop, HopKeys, Incident, Overrides, Process, Scenario,
};
use hawser_sim::time::{self, Nanos};
use hawser_sim::transport;

/// The most relays in a pool, and the most mappings of a hop.
pub const MOST_ADDRESSES: usize = 1 << 10;
/// The longest message that fits, with a frame's header, in one UDP datagram.
const LONGEST_MESSAGE: usize = frame::MAX_DATAGRAM - frame::HEADER_LEN;

/// However little a busy connection sends, its reports and heartbeats cost about this many messages a second.
const AWAKE_WORK: f64 = 600.0;
/// The same for an idle connection, and how long a message keeps one awake.
const IDLE_WORK: f64 = 60.0;
const AWAKE_S: f64 = 0.5;

/// All that decides what a lab plays.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Plan {
    /// The traffic, the paths and the faults.
    pub scenario: Scenario,
    /// The control centres, which share the streams in even blocks and never share a process.
    pub centres: usize,
    /// The streams and every pool are cut into this many even blocks, and each block of streams uses
    /// only its own block of relays.
    pub cells: usize,
    /// So many consecutive streams are in one group, and so choose their threads and relays
    /// together. By default the scenario decides.
    pub group_size: Option<u32>,
    /// The centre reaches the relays with no proxy. See [`without_trunk_proxy`](Self::without_trunk_proxy).
    pub has_bare_trunks: bool,
    /// A fault that a scenario cannot express, since it knows nothing of centres.
    pub centre_restart: Option<CentreRestart>,
    /// Another such.
    pub handover: Option<Handover>,
    /// A longer delay of a machine or a link is a stall, and the run gets a [verdict for each
    /// message](super::StallVerdict). It is part of the plan, so that nobody can choose it afterwards.
    pub stall_ms: Option<f64>,
}

/// All of one centre's senders are killed together, and start afresh together.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct CentreRestart {
    /// Which centre, from zero.
    pub centre: usize,
    /// When they are killed.
    pub at_s: f64,
    /// How long they stay dead.
    pub for_s: f64,
}

/// Some cranes are handed to another centre at once. Their consoles move to new senders, which start
/// then with a higher generation. The old senders keep running, and must not get the cranes back.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Handover {
    /// How many, from the first.
    pub cranes: usize,
    /// When.
    pub at_s: f64,
    /// The centre's old ends are killed instead, and the new ones are spares: they have stood by from the
    /// start, and take over with no command.
    pub to_spares: bool,
}

/// What to change in a scenario, so that it fits the machines at hand.
#[derive(Clone, Copy, Debug, Default)]
pub struct Resize {
    /// The size of every main stream's full messages.
    pub bytes: Option<usize>,
    /// Every main stream's messages a second.
    pub pps: Option<f64>,
    /// The size of every pool. A fault that names a relay beyond it wraps round.
    pub relays: Option<usize>,
    /// The MTU of every shared hop.
    pub shared_mtu: Option<u16>,
}

impl Resize {
    /// The changed scenario.
    pub fn apply(self, mut scenario: Scenario) -> Result<Scenario> {
        for group in &mut scenario.streams {
            group.traffic.bytes = self.bytes.unwrap_or(group.traffic.bytes);
            group.traffic.pps = self.pps.unwrap_or(group.traffic.pps);
        }
        if self.shared_mtu.is_some() {
            ensure!(Hop::BOTH.iter().any(|&hop| scenario.shares(hop)), "no hop is `shared`");
            let paths = scenario.paths.iter_mut();
            for path in paths.filter(|path| Hop::BOTH.iter().any(|&hop| path.is_shared(hop))) {
                path.shared_mtu = self.shared_mtu;
            }
        }
        if let Some(relays) = self.relays {
            scenario.paths.iter_mut().for_each(|path| path.relays = relays);
            for fault in &mut scenario.faults {
                if let Action::KillRelay { relay, .. } | Action::PauseRelay { relay, .. } =
                    &mut fault.action
                {
                    *relay %= relays.max(1);
                }
            }
        }
        Ok(scenario.with(Overrides::default())?)
    }
}

impl Plan {
    /// The scenario as it stands, with one centre.
    pub fn new(scenario: Scenario) -> Self {
        Self {
            scenario,
            centres: 1,
            cells: 1,
            group_size: None,
            has_bare_trunks: false,
            centre_restart: None,
            handover: None,
            stall_ms: None,
        }
    }

    /// Moves each near hop's delay to the far hop, so that only that one needs a proxy. The ends see the same paths, but
    /// the relays stand beside the centre.
    pub fn without_trunk_proxy(mut self) -> Result<Self> {
        for (index, path) in self.scenario.paths.iter().enumerate() {
            let HopKeys { delay_ms, back_delay_ms, rate_mbit, .. } = path.near;
            let shared = Some(true);
            let plain =
                HopKeys { delay_ms, back_delay_ms, rate_mbit, shared, ..HopKeys::default() };
            ensure!(
                path.near == plain
                    && path.radio.as_ref().is_none_or(|radio| radio.hop == Hop::Far)
                    && self.scenario.hop_faults(index, Hop::Near).next().is_none(),
                "the near hop of {} needs its proxy: it must be `shared`, and have only a delay, a rate and no fault",
                path.name
            );
        }
        for path in &mut self.scenario.paths {
            let (near, far) = (path.near, &mut path.far);
            let back = |keys: &HopKeys| keys.back_delay_ms.or(keys.delay_ms).unwrap_or(0.0);
            let changes_delay = |fault: &Fault| {
                matches!(&fault.action, Action::Degrade { path: name, set, .. }
                    if *name == path.name && set.delay_ms.or(set.back_delay_ms).is_some())
            };
            ensure!(
                !self.scenario.faults.iter().any(changes_delay),
                "a fault changes the delay of {}, so its near hop needs its proxy",
                path.name
            );
            far.back_delay_ms = Some(back(far) + back(&near));
            far.delay_ms = far.delay_ms.zip(near.delay_ms).map(|(far, near)| far + near);
            (path.near.delay_ms, path.near.back_delay_ms) = (Some(0.0), None);
        }
        Ok(Self { has_bare_trunks: true, ..self })
    }

    /// Checks that real processes can play it.
    pub(super) fn check(&self) -> Result<()> {
        let scenario = &self.scenario;
        let direct = scenario.paths.iter().any(|path| path.relays == 0).then_some("relays = 0");
        if let Some(key) = scenario.sim_only_key().or(direct) {
            bail!("only `hawser sim` can play a scenario with `{key}`");
        }
        let streams = scenario.stream_count();
        let mut all = (0..streams).flat_map(|main| scenario.streams_of(main));
        ensure!(
            all.all(|stream| scenario.stream(stream).traffic.bytes <= LONGEST_MESSAGE),
            "a gateway carries messages of at most {LONGEST_MESSAGE} bytes; lower `bytes`"
        );
        ensure!((1..=streams).contains(&self.centres), "--centres must be from 1 to {streams}");
        for path in &scenario.paths {
            let (name, most) = (&path.name, path.relays.min(streams));
            ensure!(path.relays <= MOST_ADDRESSES, "{name} has over {MOST_ADDRESSES} relays");
            ensure!(
                (1..=most).contains(&self.cells),
                "--cells must be from 1 to {most}, for {name}"
            );
        }
        let fits = self.group_size.is_none_or(|size| (1..=Group::SIZE).contains(&size));
        ensure!(fits, "--group-size must be from 1 to {}", Group::SIZE);
        // The verdict plays the traffic again, and the scenario cannot say how it adapted.
        ensure!(
            self.stall_ms.is_none() || !scenario.adapts(),
            "--stall-ms cannot judge a stream that `adapts`"
        );
        let hits = |end| {
            let is_hit =
                |it: &Incident| matches!(it.process, Process::End { end: hit, .. } if hit == end);
            scenario.incidents().iter().any(is_hit)
        };
        ensure!(
            !(self.centre_restart.is_some() && hits(End::Sender)
                || self.handover.is_some() && hits(self.centre_end())),
            "a scenario that kills or pauses the centre's ends cannot also restart a centre or hand over"
        );
        if let Some(CentreRestart { centre, at_s, for_s }) = self.centre_restart {
            ensure!(centre < self.centres, "there is no centre {centre}; they count from 0");
            ensure!(
                at_s >= 0.0 && for_s >= 0.0 && at_s + for_s < scenario.seconds,
                "the centre must be killed and restarted within the {} s of traffic",
                scenario.seconds
            );
            ensure!(
                self.handed_over().end <= self.centre_streams(centre).start,
                "the first cranes are handed over, so restart a centre that has none of them"
            );
        }
        self.handover.map_or(Ok(()), |handover| self.check_handover(handover))
    }

    fn check_handover(&self, Handover { cranes, at_s, to_spares }: Handover) -> Result<()> {
        let (scenario, streams) = (&self.scenario, self.scenario.stream_count());
        ensure!((1..=streams).contains(&cranes), "--hand-over must be from 1 to {streams}");
        ensure!((0.0..scenario.seconds).contains(&at_s), "hand over while the traffic runs");
        let mut all = self.handed_over().flat_map(|main| scenario.streams_of(main));
        ensure!(
            to_spares || all.all(|stream| scenario.stream(stream).source() == End::Sender),
            "a crane that has a stream with `direction = \"back\"` can only be handed over --to-spares"
        );
        let (mut radios, hop) =
            (scenario.paths.iter().flat_map(|path| &path.radio), Hop::beside(self.centre_end()));
        ensure!(
            radios.all(|radio| radio.hop != hop),
            "the lab cannot hand over a crane that has a `radio` on its {hop} hop"
        );
        Ok(())
    }

    /// Every kill, restart, pause and wake-up, in order.
    pub(super) fn incidents(&self) -> Vec<Incident> {
        let mut incidents = self.scenario.incidents();
        if let Some(CentreRestart { centre, at_s, for_s }) = self.centre_restart {
            for (at, change) in [(at_s, Change::Kill), (at_s + for_s, Change::Restart)] {
                incidents.extend(self.centre_streams(centre).map(|stream| {
                    let process = Process::End { stream, end: End::Sender };
                    Incident { at: time::seconds(at), process, change }
                }));
            }
        }
        // A restart starts the new senders, since they are the ones that are not running.
        incidents.extend(self.handed_over().map(|stream| {
            let process = Process::End { stream, end: self.centre_end() };
            let change = if self.has_spare(stream) { Change::Kill } else { Change::Restart };
            Incident { at: self.handover_time(), process, change }
        }));
        incidents.sort_by_key(|incident| incident.at);
        incidents
    }

    /// What a checker is told of an incident. To it, a hand-over is a kill and a restart in one
    /// instant: the old epoch must end, and nothing that is sent from then on may come in it.
    pub(super) fn as_checked(&self, process: Process, change: Change) -> Vec<Change> {
        match process {
            Process::End { stream, end } if self.is_handed_over(stream, end) => {
                vec![Change::Kill, Change::Restart]
            }
            _ => vec![change],
        }
    }

    /// The main streams that are handed over.
    pub(super) fn handed_over(&self) -> Range<usize> {
        0..self.handover.map_or(0, |handover| handover.cranes)
    }

    /// Whether this end of the main stream `main` gets a successor.
    pub(super) fn is_handed_over(&self, main: usize, end: End) -> bool {
        end == self.centre_end() && self.handed_over().contains(&main)
    }

    /// The end that a hand-over replaces. If only the far hops are shared, the cranes send to the centre, and
    /// so its spares are receivers.
    pub(super) fn centre_end(&self) -> End {
        let is_far = Hop::BOTH.map(|hop| self.scenario.shares(hop)) == [false, true];
        if is_far && self.has_spare(0) { End::Receiver } else { End::Sender }
    }

    /// What the transport calls an end. Only an initiator can be handed over.
    pub(super) fn role(&self, end: End) -> Role {
        transport::role(if self.centre_end() == End::Sender { end } else { end.other() })
    }

    /// Whether the main stream `main` goes to a spare.
    pub(super) fn has_spare(&self, main: usize) -> bool {
        self.handover.is_some_and(|it| it.to_spares && main < it.cranes)
    }

    /// When the streams are handed over.
    pub(super) fn handover_time(&self) -> Nanos {
        self.handover.map_or(Nanos::MAX, |handover| time::seconds(handover.at_s))
    }

    /// The threshold for stalls, if they are recorded.
    pub(super) fn stall(&self) -> Option<Nanos> {
        self.stall_ms.map(time::millis)
    }

    /// The id of the connection of the main stream `main`.
    pub(super) fn connection_id(&self, main: usize) -> ConnectionId {
        match self.group_size {
            Some(size) => ConnectionId(main as u32 / size * Group::SIZE + main as u32 % size),
            None => self.scenario.connection_id(main),
        }
    }

    /// The relays of a path's pool that the main stream `main` may use.
    pub(super) fn pool(&self, main: usize, path: usize) -> Range<usize> {
        let streams = self.scenario.stream_count();
        let cell = (0..self.cells).find(|&cell| main < block(streams, self.cells, cell).end);
        block(
            self.scenario.paths[path].relays,
            self.cells,
            cell.expect("every stream is in a cell"),
        )
    }

    /// The streams of one centre.
    pub(super) fn centre_streams(&self, centre: usize) -> Range<usize> {
        block(self.scenario.stream_count(), self.centres, centre)
    }

    /// Every relay, as its path and its place in the pool.
    pub(super) fn relays(&self) -> Vec<(usize, usize)> {
        let pools = self.scenario.paths.iter().enumerate();
        pools.flat_map(|(path, pool)| (0..pool.relays).map(move |relay| (path, relay))).collect()
    }

    /// The work of carrying the connections of these main streams, in messages a second.
    pub(super) fn work(&self, mains: &[usize]) -> f64 {
        let pps = |stream| self.scenario.stream(stream).traffic.pps;
        let connection = |main| self.scenario.streams_of(main).map(pps).sum::<f64>();
        let work = |pps: f64| (pps * AWAKE_S * AWAKE_WORK).clamp(IDLE_WORK, AWAKE_WORK).max(pps);
        mains.iter().map(|&main| work(connection(main))).sum()
    }
}

/// Block `index`, when `total` things are cut into `parts` even blocks. The edges of a coarser cut
/// are also edges of any multiple of it.
pub(super) fn block(total: usize, parts: usize, index: usize) -> Range<usize> {
    total * index / parts..total * (index + 1) / parts
}
