//! A crane, two hosts and a desk in made-up time. The accounts, the hearings and the recorders are the real ones.
//!
//! A connection is only what its recorder is shown: its contact, its events and its counters.

use hawser::Direction::{self, Receive, Send};
use hawser::config::StreamSettings;
use hawser::recorder::{Incident, News, Reading, Recorder, StreamMeter};
use hawser::stats::{Failures, Unserved};
use hawser_proto::{
    ConnectionEvent, Contact, Counters, Epoch, NameHash, Priority, RecvStats, SendStats, Seq,
    StreamVitals, Time, TimeDelta, Vitals,
};

use super::super::{Account, Due, Hearing, Lack, Seat, Sight};
use crate::diagnosis::Fault as Black;

pub const TICK: TimeDelta = TimeDelta::from_millis(10);
const DEADLINE: TimeDelta = TimeDelta::from_millis(150);
/// A silence is noticed after so long, and a standby takes over after so long.
const NOTICED: TimeDelta = TimeDelta::from_millis(120);
const TAKEOVER: TimeDelta = TimeDelta::from_secs(1);
/// In the order of [`Direction`] at a host and at the desk.
const STREAMS: [(&str, Direction); 2] = [("commands", Send), ("video", Receive)];
const CRANE: u16 = 7;
/// The desk's connection to its crane. The first two are those to its hosts.
const DIRECT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    CraneCut,
    DeskCut,
    /// Nothing reaches the desk, and all that it sends arrives.
    DeskDeaf,
    DeskStalls,
    /// The standby takes over, and the host wakes afterwards.
    HostStalls,
    /// The desk's link passes only the short packets.
    PicturesDropped,
    /// It loses one picture in ten.
    PicturesLossy,
    PlayerStuck,
    PlayerDead,
    PlcDead,
}

/// One end of a connection.
pub struct End {
    pub recorder: Recorder,
    pub meters: [StreamMeter; 2],
    pub incidents: Vec<Incident>,
    /// The gaps that would be found on its disk after a crash.
    pub lasting: Vec<(Time, bool)>,
    contact: Contact,
    has_path: bool,
    is_open: bool,
    is_link_down: bool,
    commands: SendStats,
    video: RecvStats,
    failures: [Failures; 2],
    /// The messages of each stream that it will find lost when it next hears.
    unheard: [u64; 2],
}

pub struct Host {
    pub crane: End,
    hearing: Hearing,
    commands: Lack,
    /// For how long it has had the trouble `desk_gets_nothing`.
    pub unserved: TimeDelta,
    /// When each of the seconds that it has rated has ended.
    pub seconds: Vec<Time>,
}

pub struct Port {
    pub now: Time,
    pub hosts: [Host; 2],
    pub desk: [End; 3],
    pub account: Account<usize>,
    /// When the player has had a picture, and the PLC a command.
    pub records: [Vec<Time>; 2],
    is_direct: bool,
    /// The host that has the crane, since when, and the one that serves the desk.
    controller: (usize, Time),
    route: usize,
    /// What a host has last told the desk of its commands.
    commands_lacked: [TimeDelta; 3],
    ticks: u64,
}

impl End {
    fn new(now: Time, contact: Contact) -> Self {
        let meter =
            |(name, direction)| StreamMeter::new(now, &StreamSettings::new(name, direction));
        let (incidents, lasting, commands, video, failures, unheard) = Default::default();
        Self {
            recorder: Recorder::new(now, 1),
            meters: STREAMS.map(meter),
            incidents,
            lasting,
            contact,
            has_path: true,
            is_open: false,
            is_link_down: false,
            commands,
            video,
            failures,
            unheard,
        }
    }

    fn set_open(&mut self, is_open: bool) {
        let (epoch, next) = (Epoch(1), Seq(0));
        let end = ConnectionEvent::EpochEnded { epoch, next, confirmed: next, clean: true };
        if std::mem::replace(&mut self.is_open, is_open) != is_open {
            let event = if is_open { ConnectionEvent::NewEpoch(epoch) } else { end };
            self.meters.iter().for_each(|it| it.note(event));
            (self.is_link_down, self.unheard) = (false, [0; 2]);
        }
    }

    fn set_link(&mut self, is_silent: bool, is_upstream_down: bool) {
        self.contact = if is_silent { Contact::Silent } else { Contact::Up };
        self.is_link_down = is_silent || is_upstream_down;
        let event =
            if self.is_link_down { ConnectionEvent::LinkDown } else { ConnectionEvent::LinkUp };
        self.meters[1].note(event);
    }

    /// One message of a stream has this outcome. With none, this end hears nothing of it yet.
    fn count(&mut self, direction: Direction, has_arrived: Option<bool>) {
        let unheard = &mut self.unheard[direction as usize];
        let Some(has_arrived) = has_arrived else { return *unheard += 1 };
        let (arrived, lost) =
            (u64::from(has_arrived), std::mem::take(unheard) + u64::from(!has_arrived));
        let (received, missed) = match direction {
            Send => (&mut self.commands.passed_on, &mut self.commands.lost),
            Receive => (&mut self.video.received, &mut self.video.lost),
        };
        (*received, *missed) = (*received + arrived, *missed + lost);
    }

    fn visit(&mut self, now: Time) {
        let Some(away) = self.recorder.visit(now) else { return };
        let (contact, has_path) = (self.contact, self.has_path);
        let vitals = Vitals { contact, has_path, tick: TICK * 2, ..Vitals::default() };
        let counters = [Counters::Sender(&self.commands), Counters::Receiver(&self.video)];
        let streams = self.meters.iter_mut().zip(counters).zip(self.failures);
        let streams = streams.map(|((meter, counters), failures)| {
            let vitals = StreamVitals { priority: Priority::Normal, deadline: DEADLINE, counters };
            Reading { meter, vitals, failures, is_closing: false, is_hidden: false }
        });
        let id = |it: &Incident| (it.times.start, it.is_of_closed_stream);
        self.recorder.step(away, vitals, std::iter::empty(), streams, |news| match news {
            News::Lasting(it) => self.lasting.push(id(&it)),
            News::Withdrawn(start, kind) => self.lasting.retain(|&it| it != (start, kind)),
            News::Incident(it) => {
                self.lasting.retain(|&own| own != id(&it));
                self.incidents.push(*it);
            }
            News::Path(..) => {}
        });
    }
}

impl Port {
    /// The desk controls the crane, which the first host has.
    pub fn new(is_direct: bool) -> Self {
        let now = Time::from_nanos(1 << 40);
        let host = |contact| {
            let (hearing, commands, unserved, seconds) = Default::default();
            Host { crane: End::new(now, contact), hearing, commands, unserved, seconds }
        };
        Self {
            now,
            hosts: [Contact::Up, Contact::Standby].map(host),
            desk: [(); 3].map(|()| End::new(now, Contact::Up)),
            account: Account::new(),
            records: Default::default(),
            is_direct,
            controller: (0, now),
            route: 0,
            commands_lacked: Default::default(),
            ticks: 0,
        }
    }

    pub fn controller(&self) -> usize {
        self.controller.0
    }

    /// Plays so long a time, with this fault or none.
    pub fn play(&mut self, length: TimeDelta, fault: Option<Fault>) {
        let (began, stalled) = (self.now, self.controller.0);
        while self.now - began < length {
            (self.now, self.ticks) = (self.now + TICK, self.ticks + 1);
            let stalled = Some(stalled).filter(|_| fault == Some(Fault::HostStalls));
            if stalled == Some(self.controller.0) && self.now - began >= TAKEOVER {
                self.controller = (1 - self.controller.0, self.now);
            }
            if self.now - self.controller.1 >= TICK * 8 {
                self.route = self.controller.0;
            }
            let noticed = fault.filter(|_| self.now - began >= NOTICED);
            self.carry(fault, stalled);
            (0..2).filter(|&it| Some(it) != stalled).for_each(|it| self.run_host(it, noticed));
            if fault != Some(Fault::DeskStalls) {
                self.run_desk([fault, noticed], stalled);
            }
        }
    }

    fn connection(&self) -> usize {
        if self.is_direct { DIRECT } else { self.route }
    }

    /// Sends one message each way.
    fn carry(&mut self, fault: Option<Fault>, stalled: Option<usize>) {
        use Fault::*;
        let (host, connection) = (self.controller.0, self.connection());
        let has = |faults: &[Fault]| fault.is_some_and(|it| faults.contains(&it));
        let is_switched = self.is_direct || (stalled != Some(host) && self.route == host);
        let desk_hears = is_switched && !has(&[CraneCut, DeskCut, DeskDeaf, DeskStalls]);
        let arrives =
            !(has(&[PicturesDropped]) || (has(&[PicturesLossy]) && self.ticks.is_multiple_of(10)));
        let is_sent = is_switched && !has(&[CraneCut, DeskCut, DeskStalls]);
        let is_obeyed = is_sent && !has(&[PlcDead]);

        let desk = &mut self.desk[connection];
        desk.count(Receive, desk_hears.then_some(arrives));
        desk.count(Send, desk_hears.then_some(is_obeyed || !self.is_direct));
        desk.failures[1].lost += u64::from(has(&[PlayerStuck]));
        desk.failures[1].unreachable += u64::from(has(&[PlayerDead]));
        if !self.is_direct && stalled != Some(host) {
            let crane = &mut self.hosts[host].crane;
            crane.count(Receive, (!has(&[CraneCut])).then_some(true));
            crane.count(Send, is_sent.then_some(is_obeyed));
        }
        let is_seen = desk_hears && arrives && !has(&[PlayerStuck, PlayerDead]);
        self.records[Receive as usize].extend(is_seen.then_some(self.now));
        self.records[Send as usize].extend(is_obeyed.then_some(self.now));
    }

    fn run_host(&mut self, number: usize, noticed: Option<Fault>) {
        use Fault::*;
        let (now, has_crane, host) =
            (self.now, self.controller.0 == number, &mut self.hosts[number]);
        // After a stall it first finds the crane silent.
        let has_woken = now - host.crane.recorder.visited() > NOTICED;
        if has_crane || has_woken {
            host.crane.set_open(true);
            host.crane.set_link(has_woken || noticed == Some(CraneCut), false);
        } else {
            host.crane.set_open(false);
            host.crane.contact = Contact::Standby;
        }
        if self.ticks.is_multiple_of(5) {
            // A direct drive has paths of its own.
            let is_cut = matches!(noticed, Some(DeskCut | DeskDeaf)) && !self.is_direct;
            let is_heard = !is_cut && noticed != Some(DeskStalls);
            host.hearing.look(now, has_crane.then_some((CRANE, self.is_direct)), is_heard);
        }
        let video = &mut host.crane.failures[1];
        video.unserved = host.hearing.unserved(now).next().map(|_| Unserved::Desk);
        video.gap = host.hearing.gap(now);
        if has_crane && video.unserved.is_some() {
            host.unserved = host.unserved + TICK;
        }
        host.crane.failures.iter_mut().for_each(|it| it.is_passed_on = true);
        let rated =
            |it: &End| Some(it.recorder.seconds()).map(|it| [it.good, it.bad, it.unavailable]);
        let before = rated(&host.crane);
        host.crane.visit(now);
        host.seconds.extend((rated(&host.crane) != before).then_some(now));
        if let Some(step) = host.crane.meters[0].take_step() {
            host.commands.add(now, NameHash::of("commands"), step);
        }
        if self.ticks.is_multiple_of(25) && !matches!(noticed, Some(DeskCut | DeskDeaf)) {
            self.commands_lacked[number] = host.commands.total;
        }
    }

    fn run_desk(&mut self, [fault, noticed]: [Option<Fault>; 2], stalled: Option<usize>) {
        use Fault::*;
        let (now, connection) = (self.now, self.connection());
        let is_cut = matches!(noticed, Some(DeskCut | DeskDeaf));
        for (number, end) in self.desk.iter_mut().enumerate() {
            end.set_open(number == connection);
            let is_silent = match number {
                DIRECT => is_cut || noticed == Some(CraneCut),
                _ => (is_cut && !self.is_direct) || (noticed.is_some() && stalled == Some(number)),
            };
            end.set_link(is_silent, noticed == Some(CraneCut));
            let is_unused = number != connection && Some(number) != self.account.holder();
            end.failures.iter_mut().for_each(|it| it.is_unused = is_unused);
            (end.failures[0].lacked, end.failures[1].gap) =
                (self.commands_lacked[number], self.account.gap(number));
            end.visit(now);
            for (meter, stream) in end.meters.iter_mut().zip(STREAMS) {
                let step = meter.take_step().filter(|_| number == connection);
                step.into_iter().for_each(|it| self.account.add(stream, it));
            }
        }
        if !self.ticks.is_multiple_of(5) {
            return;
        }
        let end = &self.desk[connection];
        let is_served = end.contact == Contact::Up;
        let (name, connection, is_owed) = ("crane", Some(connection), true);
        let seat = Seat { crane: CRANE, name, grant: 1, connection, is_served, is_owed };
        let black = match end.is_link_down {
            true => Some(Black::Down),
            false => (fault == Some(PlayerDead)).then_some(Black::NoListener),
        };
        let (deadline, is_open, heard_at, is_idle) = (DEADLINE, true, None, true);
        let video = Sight { name: "video", deadline, is_open, fault: black, heard_at, is_idle };
        let idle = Sight { name: "voice", fault: black.filter(|_| end.is_link_down), ..video };
        let due = self.account.update(now, Some(seat), &mut [video, idle], drop);
        for (number, host) in self.hosts.iter_mut().enumerate() {
            let is_due = due.is_some_and(|it| it == Due::AllHosts || number == self.route);
            let is_lost = stalled == Some(number) || (fault == Some(DeskCut) && !self.is_direct);
            if is_due && !is_lost && self.desk[number].contact == Contact::Up {
                let lacked = host.hearing.hear(now, (self.account.word(now), now));
                for (failures, more) in host.crane.failures.iter_mut().zip(lacked) {
                    failures.lacked = failures.lacked + more;
                }
            }
        }
    }
}
