//! All that happens with no command. A cut of either direction is a wire that stalls while time passes.

use hawser_wire::TimeDelta;

use super::judge::Outcome;
use super::reading::Event;
use super::world::{Action, Clock, HOSTS, HostEnd, ToCrane, ToDesk, World, with_hosts};
use crate::{COMMAND_WITHIN, Cause, Desk, Record, SessionStart};

/// A note outlasts one, and a desk's command too.
const MOMENT: TimeDelta = TimeDelta::from_millis(300);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fault {
    /// A takeover, a drain, or a new session with the same host.
    Session {
        crane: u16,
        host: usize,
    },
    CraneRestarts(u16),
    HostRestarts(usize),
    /// The same, but it ends its sessions first.
    HostStops(usize),
    DeskRestarts(u16),
    /// A reload moves its ports.
    DeskReloads(u16),
    /// The host, or else the desk, finds their link down.
    LinkDown {
        host: usize,
        desk: u16,
        at_host: bool,
    },
    /// The crane's file no longer lists the console that has granted its drive.
    Unlisted(u16),
    /// A host's reload starts its connection to a desk anew.
    Reloads {
        host: usize,
        desk: u16,
    },
    /// The crane leaves the host's file, by a reload or a restart.
    Removes {
        host: usize,
        crane: u16,
        restarts: bool,
    },
    PutsBack {
        host: usize,
        crane: u16,
    },
    Moment,
    /// Commands time out, and all notes on their way are lost.
    TimePasses,
}

impl World {
    /// Each that could happen now.
    pub fn faults(&self, actions: &mut Vec<Action>) {
        let mut faults = vec![Fault::Moment, Fault::TimePasses];
        faults.extend((0..HOSTS).flat_map(|it| [Fault::HostRestarts(it), Fault::HostStops(it)]));
        for (host, crane) in Self::links(self.cranes.len()) {
            let link = &self.hosts[host].cranes[usize::from(crane)];
            if link.is_removed {
                faults.push(Fault::PutsBack { host, crane });
            } else {
                let is_obeyed = self.cranes[usize::from(crane)].host.is_some();
                faults.extend(
                    (is_obeyed && link.console.allows_session())
                        .then_some(Fault::Session { crane, host }),
                );
                faults.extend([false, true].map(|restarts| Fault::Removes {
                    host,
                    crane,
                    restarts,
                }));
            }
            faults.extend(
                [Fault::CraneRestarts(crane), Fault::Unlisted(crane)].iter().filter(|_| host == 0),
            );
        }
        for (host, desk) in Self::links(self.desks.len()) {
            faults.extend([true, false].map(|at_host| Fault::LinkDown { host, desk, at_host }));
            faults.push(Fault::Reloads { host, desk });
            faults.extend(
                [Fault::DeskRestarts(desk), Fault::DeskReloads(desk)].iter().filter(|_| host == 0),
            );
        }
        actions.extend(faults.into_iter().map(Action::Fault));
    }

    pub fn fail(&mut self, fault: Fault) {
        let (now, name) = (self.now, self.name());
        self.is_calm &= matches!(fault, Fault::Moment | Fault::TimePasses);
        match fault {
            Fault::Session { crane, host } => {
                self.judge.note(Event::Moves { crane, host });
                let (link, own) = self.ends(host, crane);
                if own.host.replace(host) != Some(host) {
                    own.obeyed = (name, now);
                    link.console.order.note_takeover(Clock::Host(host).at(now));
                }
                link.console.releases = None;
                self.begin_session(host, crane, SessionStart::Continued);
                self.notice(host, crane);
            }
            Fault::CraneRestarts(crane) => {
                self.judge.note(Event::EndsDrive(crane));
                self.judge.note(Event::MayLeave(crane));
                let own = &mut self.cranes[usize::from(crane)];
                (own.record, own.session, own.obeyed) =
                    (Record::new(name, Clock::Crane.at(now)), name, (name, now));
            }
            Fault::HostRestarts(host) => self.restart_host(host),
            Fault::HostStops(host) => {
                let rules = &mut self.hosts[host].rules;
                rules.note_stop();
                (0..self.cranes.len() as u16).for_each(|it| rules.remove_crane(it));
                (0..self.desks.len() as u16).for_each(|it| rules.end_desk_session(it));
                self.carry_out(host);
                self.restart_host(host);
            }
            Fault::DeskRestarts(desk) => {
                self.judge.note(Event::Clears(desk));
                self.desks[usize::from(desk)] = with_hosts(Desk::restarted(Clock::Desk.at(now)));
                for host in 0..HOSTS {
                    self.link(host, desk).is_broken = true;
                    self.link(host, desk).offers.clear();
                }
            }
            Fault::DeskReloads(desk) => {
                self.judge.note(Event::Drops(desk));
                self.desks[usize::from(desk)].release(Cause::HostGone);
            }
            Fault::LinkDown { host, desk, at_host } => {
                self.link(host, desk).is_down[usize::from(!at_host)] = true;
                match at_host {
                    true => self.hosts[host].rules.set_desk_heard(desk, false),
                    false => self.desks[usize::from(desk)].set_link_down(host, true),
                }
            }
            Fault::Unlisted(crane) => {
                self.judge.note(Event::EndsDrive(crane));
                let own = &mut self.cranes[usize::from(crane)];
                own.record.keep_grants_of(|_| false);
                own.close_foreign_epochs();
            }
            Fault::Reloads { host, desk } => {
                let is_direct = self.direct >> desk & 1 == 1;
                self.judge.note(Event::Reconnects { host, desk, is_direct });
                let rules = &mut self.hosts[host].rules;
                rules.set_loading(Clock::Host(host).at(now), true);
                rules.end_desk_session(desk);
                rules.add_desk(desk, true, Some(0));
                rules.set_loading(Clock::Host(host).at(now), false);
                *self.link(host, desk) = ToDesk::broken();
            }
            Fault::Removes { host, crane, restarts } => {
                self.judge.note(Event::MayLeave(crane));
                self.finish(host, crane, Outcome::Unknown);
                *self.ends(host, crane).0 = ToCrane::new(Clock::Host(host).at(now), false);
                match restarts {
                    true => self.restart_host(host),
                    false => self.hosts[host].rules.remove_crane(crane),
                }
            }
            Fault::PutsBack { host, crane } => {
                *self.ends(host, crane).0 = ToCrane::new(Clock::Host(host).at(now), true);
                let rules = &mut self.hosts[host].rules;
                rules.set_loading(Clock::Host(host).at(now), true);
                rules.add_crane(crane, "");
                rules.set_loading(Clock::Host(host).at(now), false);
            }
            Fault::Moment => self.pass(MOMENT),
            Fault::TimePasses => self.pass(COMMAND_WITHIN),
        }
    }

    /// Its offers are still on their way.
    fn restart_host(&mut self, host: usize) {
        let (seed, old) = (self.name() << 32, &self.hosts[host]);
        let is_listed = Vec::from_iter(old.cranes.iter().map(|it| !it.is_removed));
        let mut new =
            HostEnd::new(seed, Clock::Host(host).at(self.now), &is_listed, self.desks.len() as u16);
        for (new, old) in new.desks.iter_mut().zip(&old.desks) {
            new.offers.clone_from(&old.offers);
        }
        for (new, old) in new.cranes.iter_mut().zip(&old.cranes) {
            new.console.releases = old.console.releases;
        }
        self.hosts[host] = new;
        self.clients.lose_host(host);
    }
}
