//! The connections of direct drives, which a worker adds and removes by itself. `journal/decisions/direct-drive.md` has the design.
//!
//! At a crane they follow its [record](hawser_proto::Connection::record): one for the driver, and one for a desk that may
//! connect. Each stream for desks exists on all of them and on the connection to the hosts, and is [hidden](super::super::hidden)
//! on all but one. So its adapter knows of one stream, whose epochs end and begin at each switch.
//!
//! The last driver may not hear from any host that its drive is over. So it gets a connection with no streams for a while,
//! which ends its epochs, takes their last numbers and refuses the next.
//!
//! At a desk there is one, which is an ordinary peer that an adapter asks for.

use hawser_proto::{
    Connection, ConnectionConfig, Counted, DriveTerms, Grant, NOBODY, PathConfig, PrivateKey,
    PublicKey, Role, Route, Time, TimeDelta,
};
use hawser_worker::{ConnectionHandle, Portion};

use super::super::clock::{entropy, now, unix_time};
use super::super::peer::{Key, key};
use super::super::removal::Notice;
use super::{Host, Worker};
use crate::Error;
use crate::config::{Direction, PathSocket, PeerSettings};

/// A crane sends its streams to its host again once its driver has been silent for this long, so that watchers get them.
const SILENT_AFTER: TimeDelta = TimeDelta::from_millis(200);
/// That ends the driver's epoch. So a stream whose messages could still be in time waits for its deadline, up to this.
const LONGEST_WAIT: TimeDelta = TimeDelta::from_secs(1);
/// So long after its drive's end a desk has usually heard of that from its host, and has gone.
const FORMER_FROM: TimeDelta = TimeDelta::from_millis(250);
/// A desk that has not gone calls its silent crane several times a second.
const FORMER_UNTIL: TimeDelta = TimeDelta::from_secs(5);

/// What a crane that allows direct drives keeps beside its connection to the hosts.
pub(in crate::runtime) struct Drives {
    /// Those of that connection.
    settings: PeerSettings,
    /// It is never saved, and hosts pass its public half on. So a rotation of the crane's own key ends no drive.
    key: PrivateKey,
    driver: Option<Drive>,
    offered: Option<Drive>,
    former: Option<Former>,
    /// The driver is heard, so the connection to the hosts leaves it most of each path.
    is_driven: bool,
}

#[derive(Clone, Copy)]
struct Drive {
    handle: ConnectionHandle,
    desk: u16,
    grant: Grant,
    terms: DriveTerms,
}

/// The last drive, which has ended.
#[derive(Clone, Copy)]
struct Former {
    drive: Drive,
    ended_at: Time,
    /// Its handle is that of a connection with no streams.
    is_open: bool,
}

impl Drives {
    /// The driver's connection.
    pub fn driver(&self) -> Option<ConnectionHandle> {
        self.driver.map(|it| it.handle)
    }

    pub fn is_idle(&self) -> bool {
        self.driver.is_none() && self.offered.is_none() && self.former.is_none()
    }

    fn settings_of(&self, grant: Grant, terms: DriveTerms) -> Option<PeerSettings> {
        let own = &self.settings;
        let paths = own.config.paths.iter().zip(&own.sockets).map(|(path, socket)| {
            let route = match &path.route {
                Route::Relays { pool, token } => token
                    .for_drive(grant, None)
                    .map(|token| Route::Relays { pool: pool.clone(), token }),
                Route::Connect(_) | Route::Listen => None,
            };
            (PathConfig { route: route.unwrap_or(Route::Listen), ..path.clone() }, socket.clone())
        });
        let ends = (Role::Responder, self.key.clone(), terms.key);
        let id = own.config.id.drive(grant)?;
        Some(own.for_drive(id, ends, paths, terms.distance))
    }
}

impl PeerSettings {
    /// One end of a direct drive, with no streams. `self` is the same machine's connection to a host. A path with no relays
    /// stays idle, and each claim of a least delay grows by the desk's `distance`.
    pub fn for_drive(
        &self,
        id: hawser_proto::ConnectionId,
        (role, key, peer): (Role, PrivateKey, PublicKey),
        paths: impl Iterator<Item = (PathConfig, PathSocket)>,
        distance: TimeDelta,
    ) -> Self {
        let (paths, sockets) = paths
            .map(|(mut path, mut socket)| {
                for claim in [&mut path.min_delay, &mut path.min_delay_back] {
                    *claim = if *claim > TimeDelta::ZERO { *claim + distance } else { *claim };
                }
                if !matches!(path.route, Route::Relays { .. }) {
                    (path.route, socket.names) = (Route::Listen, Vec::new());
                    socket.bind.set_port(0);
                }
                (path, socket)
            })
            .unzip();
        let config = ConnectionConfig {
            id,
            role,
            key,
            peers: vec![peer.into()],
            handover: None,
            // The end of an earlier drive with this id may still be at a relay.
            generation: unix_time().as_secs() as u32,
            clock_error: self.config.clock_error.filter(|_| !self.same_host),
            keep_alive: hawser_proto::DEFAULT_KEEP_ALIVE,
            importance: self.config.importance,
            paths,
        };
        Self {
            name: format!("{}.drive", self.name),
            config,
            second_keys: Default::default(),
            state_directory: None,
            same_host: false,
            sockets,
            streams: Vec::new(),
            drive: Vec::new(),
            ..self.clone()
        }
    }
}

impl Host {
    /// The one check of a direct drive against the record. Call it before a connection's events are taken, and so before
    /// its peer can hear of a change: a drive that has ended delivers nothing more, and what nobody has read of it is lost.
    pub(super) fn check_drive(&mut self, handle: ConnectionHandle, connection: &mut Connection) {
        let peer = self.peers.get(handle);
        if let Some(crane) = peer.drive_of {
            self.peers.get(crane).report_earlier_ends(connection, &mut self.adapters);
        }
        self.drives_due.extend(peer.drive_of.or(peer.drives.as_ref().map(|_| handle)));
        let Some(driver) = peer.drives.as_ref().and_then(|it| it.driver) else { return };
        if connection.record().and_then(|it| it.direct_driver())
            != Some((driver.desk, driver.grant))
        {
            peer.follow_desk(NOBODY, &mut self.adapters);
            self.peers.get_mut(driver.handle).is_unlisted = true;
        }
    }
}

impl Worker {
    /// Call it after each change of a peer's paths, of its streams, or of which of those a desk may carry.
    pub fn set_drive(&mut self, settings: &PeerSettings) -> Result<(), Error> {
        let Some(crane) = self.find(key(settings)) else { return Ok(()) };
        let drives = &mut self.host.peers.get_mut(crane).drives;
        let old = match drives {
            Some(drives) => std::mem::replace(&mut drives.settings, settings.clone()),
            None if settings.drive.is_empty() => return Ok(()),
            None => {
                let (settings, key) = (settings.clone(), PrivateKey::from_bytes(entropy()?));
                let (driver, offered, former, is_driven) = Default::default();
                let new = Drives { settings, key, driver, offered, former, is_driven };
                drives.insert(new.into()).settings.clone()
            }
        };
        let Drives { key, driver, offered, .. } = self.drives(crane);
        let (key, all) = (Some(key.public()), [*driver, *offered]);
        let key = key.filter(|_| !settings.drive.is_empty());
        self.endpoint.connection_mut(crane).set_drive_key(now(), key);
        for Drive { grant, terms, .. } in all.into_iter().flatten() {
            let new = self.drives(crane).settings_of(grant, terms).expect("it has had them");
            let changed = (0..new.sockets.len()).filter(|&it| {
                (&old.sockets[it], &old.config.paths[it])
                    != (&settings.sockets[it], &settings.config.paths[it])
            });
            Vec::from_iter(changed).into_iter().try_for_each(|it| self.reroute(&new, it))?;
        }
        self.close_former(crane);
        self.follow_record(crane);
        self.match_streams(crane);
        Ok(())
    }

    /// Does what the last turn has made due. Returns whether there was any such thing.
    pub(super) fn follow_drives(&mut self) -> bool {
        let mut has_acted = false;
        while let Some(crane) = self.host.drives_due.pop() {
            has_acted |= self.follow_record(crane) | self.switch_streams(crane, None);
        }
        for adapter in 0..self.host.adapters.all.len() {
            if let Some(wanted) = self.host.adapters.all[adapter].poll_drive() {
                has_acted = true;
                if let Err(error) = self.set_own_drive(wanted) {
                    tracing::warn!(%error, "cannot connect to the crane");
                }
            }
        }
        has_acted
    }

    fn drives(&mut self, crane: ConnectionHandle) -> &mut Drives {
        self.host.peers.get_mut(crane).drives.as_mut().expect("it allows drives")
    }

    /// Returns whether anything has changed.
    fn follow_record(&mut self, crane: ConnectionHandle) -> bool {
        let (now, Drives { driver, offered, .. }) = (now(), self.drives(crane));
        let (driver, offered) = (*driver, *offered);
        let is_connected = |it: &Drive| self.endpoint.connection(it.handle).silence(now).is_some();
        let committed = offered.filter(is_connected);
        let committed =
            committed.filter(|it| self.endpoint.connection_mut(crane).commit_drive(now, it.grant));
        let record = self.endpoint.connection(crane).record().expect("it is a crane");
        let (obeyed, offer) = (record.direct_driver().map(|it| it.1), record.offered(now));
        let ended = driver.filter(|it| Some(it.grant) != obeyed);
        ended.into_iter().for_each(|_| self.end_drive(crane));
        if let Some(Drive { desk, handle, .. }) = committed {
            let drives = self.drives(crane);
            drives.driver = drives.offered.take();
            self.host.peers.get_mut(handle).is_unlisted = false;
            self.switch_streams(crane, None);
            self.host.peers.get(crane).follow_desk(desk, &mut self.host.adapters);
        }
        let is_void = |it: &mut Drive| offer.is_none_or(|offer| offer.0.1 != it.grant);
        let void = self.drives(crane).offered.take_if(is_void);
        void.into_iter().for_each(|it| self.remove_connection(it.handle));
        let new = offer.filter(|_| self.drives(crane).offered.is_none());
        let is_new = new.is_some_and(|(desk, terms)| self.await_desk(crane, desk, terms).is_some());
        self.follow_former(crane) || is_new || ended.or(committed).or(void).is_some()
    }

    /// Returns whether it has just opened that connection.
    fn follow_former(&mut self, crane: ConnectionHandle) -> bool {
        let Some(former) = self.drives(crane).former else { return false };
        let age = now() - former.ended_at;
        if age >= FORMER_UNTIL {
            self.forget_former(crane);
        } else if age >= FORMER_FROM && !former.is_open {
            let Drive { desk, grant, terms, .. } = former.drive;
            let drive = self.open_drive(crane, (desk, grant), terms);
            self.drives(crane).former =
                drive.map(|drive| Former { drive, is_open: true, ..former });
            return drive.is_some();
        }
        false
    }

    fn close_former(&mut self, crane: ConnectionHandle) {
        if let Some(former) = &mut self.drives(crane).former
            && std::mem::take(&mut former.is_open)
        {
            let handle = former.drive.handle;
            self.remove_connection(handle);
        }
    }

    fn forget_former(&mut self, crane: ConnectionHandle) {
        self.close_former(crane);
        self.drives(crane).former = None;
    }

    /// If this fails, the desk finds nobody, and its command fails.
    fn await_desk(
        &mut self,
        crane: ConnectionHandle,
        (desk, grant): (u16, Grant),
        terms: DriveTerms,
    ) -> Option<()> {
        let Drives { settings, former, .. } = self.drives(crane);
        let id = |grant| settings.config.id.drive(grant);
        if former.is_some_and(|it| id(it.drive.grant) == id(grant)) {
            self.forget_former(crane);
        }
        self.drives(crane).offered = Some(self.open_drive(crane, (desk, grant), terms)?);
        self.match_streams(crane);
        Some(())
    }

    /// It has no streams.
    fn open_drive(
        &mut self,
        crane: ConnectionHandle,
        (desk, grant): (u16, Grant),
        terms: DriveTerms,
    ) -> Option<Drive> {
        let settings = self.drives(crane).settings_of(grant, terms)?;
        let handle = self.add_connection(&settings, None).ok()?;
        self.endpoint.connection_mut(handle).accept_only(desk);
        self.host.peers.get_mut(handle).make_drive_of(crane);
        Some(Drive { handle, desk, grant, terms })
    }

    /// Ends the driver's epochs at once, and gives its streams back to the connection to the hosts.
    fn end_drive(&mut self, crane: ConnectionHandle) {
        let Some(drive @ Drive { handle, .. }) = self.drives(crane).driver else { return };
        self.host.peers.get(crane).follow_desk(NOBODY, &mut self.host.adapters);
        self.hang_up(handle);
        let Host { peers, adapters, .. } = &mut self.host;
        peers.get(crane).report_earlier_ends(self.endpoint.connection_mut(handle), adapters);
        for name in self.host.peers.get(handle).shown_streams() {
            self.switch(&name, handle, crane);
        }
        self.drives(crane).driver = None;
        self.set_driven(crane, false);
        self.remove_connection(handle);
        self.close_former(crane);
        self.drives(crane).former = Some(Former { drive, ended_at: now(), is_open: false });
    }

    /// Call it before a crane's connection to its hosts is removed.
    pub(super) fn remove_drives(&mut self, crane: ConnectionHandle) {
        self.host.drives_due.retain(|it| *it != crane);
        if self.host.peers.get(crane).drives.is_some() {
            self.end_drive(crane);
            self.forget_former(crane);
            let offered = self.drives(crane).offered.take();
            offered.into_iter().for_each(|it| self.remove_connection(it.handle));
        }
    }

    /// Takes a stream that is about to close from a crane's drives. The driver gets the numbers of its last messages.
    /// One of commands does not go back to the host, since an epoch there would take the place of the driver's in its notes.
    pub(super) fn close_for_drives(&mut self, crane: ConnectionHandle, name: &str) {
        let Some(drives) = &mut self.host.peers.get_mut(crane).drives else { return };
        drives.settings.streams.retain(|it| it.name != name);
        if let Some(handle) = drives.driver()
            && let drive = self.host.peers.get(handle)
            && let Some(stream) = drive.named(name).filter(|it| !it.is_hidden())
        {
            let (connection, adapters) =
                (self.endpoint.connection_mut(handle), &mut self.host.adapters);
            match stream.direction {
                Direction::Send => {
                    drive.feed(connection, adapters, &mut self.inbox, stream.id, Portion::All)
                }
                Direction::Receive => _ = drive.hide(connection, adapters, name, NOBODY),
            }
        }
        self.match_streams(crane);
    }

    /// Gives each drive the streams that desks may carry, and no other.
    fn match_streams(&mut self, crane: ConnectionHandle) {
        let drives = self.drives(crane);
        let (settings, all) = (drives.settings.clone(), [drives.driver, drives.offered]);
        let is_listed =
            |name: &String| settings.drive.contains(name) && settings.stream(name).is_some();
        self.switch_streams(crane, Some(&is_listed));
        for Drive { handle, grant, terms, .. } in all.into_iter().flatten() {
            let Some(own) = self.drives(crane).settings_of(grant, terms) else { continue };
            let [main, drive] = self.host.peers.get_both(crane, handle);
            let connection = self.endpoint.connection_mut(handle);
            drive.keep_hidden_streams(connection, is_listed);
            for stream in settings.streams.iter().filter(|it| is_listed(&it.name)) {
                drive.add_hidden_stream(connection, (&own, stream), (main, settings.number()));
            }
        }
        self.switch_streams(crane, None);
    }

    /// Moves each stream to where it belongs, if it `is_listed`, and otherwise back. Returns whether any has moved.
    ///
    /// The driver has all that the crane receives. It has what the crane sends while it has an epoch for that, unless it is
    /// silent and the host has one too. So watchers lose as little as can be.
    fn switch_streams(
        &mut self,
        crane: ConnectionHandle,
        is_listed: Option<&dyn Fn(&String) -> bool>,
    ) -> bool {
        let Some(drive) = self.drives(crane).driver() else { return false };
        let silence = self.endpoint.connection(drive).silence(now());
        self.set_driven(crane, silence.is_some_and(|it| it < SILENT_AFTER));
        let moves = self.host.peers.get(drive).streams().filter_map(|stream| {
            let own = self.host.peers.get(crane).named(&stream.name)?;
            let has_epoch = |handle, id| self.endpoint.connection(handle).next_number(id).is_some();
            // A stream that a reload has just started waits for its epoch, since the driver could not number what went before.
            let is_ready = || has_epoch(drive, stream.id) || now() - own.opened < SILENT_AFTER;
            let patience = stream.clock.deadline.clamp(SILENT_AFTER, LONGEST_WAIT);
            let is_heard = silence.is_some_and(|it| it < patience);
            let takes = || is_ready() && (is_heard || !has_epoch(crane, own.id));
            let belongs =
                (stream.direction == Direction::Receive || stream.is_for_driver || takes())
                    && is_listed.is_none_or(|it| it(&stream.name));
            (belongs == stream.is_hidden()).then(|| (stream.name.clone(), belongs))
        });
        let moves = Vec::from_iter(moves);
        for (name, belongs) in &moves {
            let [from, to] = if *belongs { [crane, drive] } else { [drive, crane] };
            self.switch(name, from, to);
        }
        !moves.is_empty()
    }

    fn set_driven(&mut self, crane: ConnectionHandle, is_driven: bool) {
        if std::mem::replace(&mut self.drives(crane).is_driven, is_driven) != is_driven {
            self.endpoint.connection_mut(crane).set_driven(now(), is_driven);
        }
    }

    /// Tells a crane's host how many messages have gone to the driver, so that it can number those of which it gets no copy.
    pub(super) fn tell_counts(&mut self, crane: ConnectionHandle) {
        let Some(drive) = self.drives(crane).driver() else { return };
        for stream in
            self.host.peers.get(drive).streams().filter(|it| !it.is_hidden() && !it.is_for_driver)
        {
            let next = self.endpoint.connection(drive).next_number(stream.id);
            let own = self.host.peers.get(crane).named(&stream.name);
            if let Some(((count, next), own)) = stream.count.get().zip(next).zip(own) {
                let counted = Counted::Elsewhere(count.after(next.0));
                self.endpoint.connection_mut(crane).set_count(now(), own.id, counted);
            }
        }
    }

    /// Ends the epoch that the application has of a stream, and gives it the other connection's.
    fn switch(&mut self, name: &str, from: ConnectionHandle, to: ConnectionHandle) {
        let [old, new] = [from, to].map(|it| self.host.peers.get(it));
        let crane = old.drives.as_ref().or(new.drives.as_ref()).expect("one is the crane's");
        let (adapters, origin) = (&mut self.host.adapters, crane.settings.number());
        let count = old.hide(self.endpoint.connection_mut(from), adapters, name, origin);
        new.show(self.endpoint.connection_mut(to), adapters, name, count);
        self.waiting.extend(new.send_stream(name));
    }

    fn hang_up(&mut self, drive: ConnectionHandle) {
        self.host
            .peers
            .get(drive)
            .hang_up(self.endpoint.connection_mut(drive), &mut self.host.adapters);
    }

    /// At a desk: the streams that it sends in its drive.
    pub fn own_send_streams(&self) -> Vec<(Key, String)> {
        let own =
            self.own_drive.iter().flat_map(|peer| peer.streams.iter().map(move |it| (peer, it)));
        own.filter(|it| it.1.direction == Direction::Send)
            .map(|it| (key(it.0), it.1.name.clone()))
            .collect()
    }

    /// At a desk. A connection with the same key goes on unless a claim that it counts on is withdrawn, and so do its
    /// streams with the same names.
    fn set_own_drive(&mut self, wanted: Option<PeerSettings>) -> Result<(), Error> {
        let is_kept = |old: &PeerSettings| {
            let is_claimed = |(old, new): (&PathConfig, &PathConfig)| {
                new.min_delay >= old.min_delay && new.min_delay_back >= old.min_delay_back
            };
            wanted.as_ref().map(|it| (&old.config, &it.config)).is_some_and(|(old, new)| {
                (&new.key, new.paths.len()) == (&old.key, old.paths.len())
                    && old.clock_error.is_none_or(|old| new.clock_error.is_some_and(|it| it <= old))
                    && old.paths.iter().zip(&new.paths).all(is_claimed)
            })
        };
        if let Some(old) = self.own_drive.take_if(|it| !is_kept(it)) {
            let handle = self.find(key(&old)).expect("only this removes it");
            self.hang_up(handle);
            self.remove_connection(handle);
        }
        let Some(mut new) = wanted else { return Ok(()) };
        // A connection keeps the claims of its start.
        if let Some(PeerSettings { config: old, .. }) = &self.own_drive {
            new.config.clock_error = old.clock_error;
            for (new, old) in new.config.paths.iter_mut().zip(&old.paths) {
                (new.min_delay, new.min_delay_back) = (old.min_delay, old.min_delay_back);
            }
        }
        let Some(old) = self.own_drive.replace(new.clone()) else {
            return self.start_peer(&new, None).inspect_err(|_| self.own_drive = None);
        };
        for path in 0..new.sockets.len() {
            if (&old.sockets[path], &old.config.paths[path])
                != (&new.sockets[path], &new.config.paths[path])
            {
                self.reroute(&new, path)?;
            }
        }
        for stream in old.streams.iter().filter(|it| new.stream(&it.name).is_none()) {
            self.close_stream(key(&new), &stream.name, Notice::unheeded(new.config.id));
        }
        let mut missing = new.streams.iter().filter(|it| old.stream(&it.name).is_none());
        missing.try_for_each(|it| self.add_stream(&new, it))
    }
}
