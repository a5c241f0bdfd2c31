//! A desk's own connection to the crane that it drives.

use std::sync::Arc;

use hawser::config::{DriveSettings, EndpointSettings, PeerSettings, StreamSettings, Switched};
use hawser::runtime::{PeerKey, StreamKey};
use hawser_control::{Drive, NOBODY};
use hawser_proto::TimeDelta;
use parking_lot::Mutex;

use super::super::access::Access;
use super::port::{Port, Stage};

/// What a desk's present file says of direct drives, with one of its hosts. A reload replaces it.
#[derive(Clone, Default)]
pub(crate) struct DriveFile {
    contents: Arc<Mutex<Contents>>,
    /// The streams that a reload is on its way to.
    wanted: Arc<Mutex<Vec<StreamSettings>>>,
}

type Contents = Option<Arc<(DriveSettings, PeerSettings)>>;

#[derive(Default)]
pub(super) struct OwnDrive {
    file: DriveFile,
    /// What the rules last said.
    pub drive: Option<Drive>,
    /// The worker's connection for that.
    pub peer: Option<PeerKey>,
    access: Option<Access>,
    /// The file as the worker was last told, and whether anything else has changed since.
    told: Contents,
    pub has_news: bool,
    /// The file's when that was last looked at.
    last_distance: Option<TimeDelta>,
    /// The most that its crane can have been told, and so may count on in the present drive or the next.
    claimed_distance: Option<TimeDelta>,
}

impl DriveFile {
    pub fn set(&self, settings: &EndpointSettings) {
        let host = settings.peers.iter().find(|it| it.switched() == Some(Switched::Host));
        *self.contents.lock() = settings.drive.clone().zip(host.cloned()).map(Arc::new);
    }

    /// Call it before a reload changes to these peers, and with none after that.
    pub fn set_wanted(&self, peers: &[PeerSettings]) {
        let hosts = peers.iter().filter(|it| it.switched() == Some(Switched::Host));
        *self.wanted.lock() = hosts.flat_map(|it| it.streams.clone()).collect();
    }
}

impl OwnDrive {
    pub fn new(file: DriveFile) -> Self {
        let own = Self { file, ..Self::default() };
        Self { last_distance: own.distance(), ..own }
    }

    /// There is none unless this desk drives directly.
    fn distance(&self) -> Option<TimeDelta> {
        self.file.contents.lock().as_ref().map(|it| it.0.distance)
    }

    /// That for a note. A host passes it on to a crane only while the desk `is_reserved`.
    pub fn claim_distance(&mut self, is_reserved: bool) -> Option<TimeDelta> {
        let (distance, is_bound) = (self.distance(), is_reserved || self.drive.is_some());
        let former = self.claimed_distance.filter(|_| is_bound);
        self.claimed_distance = former.max(distance.filter(|_| is_reserved));
        distance
    }

    /// Whether a reload has changed that since the last call.
    pub fn has_new_distance(&mut self) -> bool {
        let distance = self.distance();
        std::mem::replace(&mut self.last_distance, distance) != distance
    }

    /// The desk's number, which is the origin of its epochs at the crane.
    pub fn number(&self) -> u16 {
        self.told.as_ref().map_or(NOBODY, |it| it.1.number())
    }

    /// Whether its host says that the crane has no such stream.
    pub fn lacks(&self, stream: &String) -> bool {
        self.access.as_ref().is_some_and(|it| it.lacked.contains(stream))
    }

    /// Whether the worker has this peer because it was asked for a drive.
    pub fn is_its(&self, peer: &PeerSettings) -> bool {
        self.drive.is_some() && peer.streams.iter().all(|it| !it.carries_notes())
    }

    /// A reload may stop a port's last stream before it starts the same again. The drive's stream then keeps that port open.
    pub fn hold(&self, port: &mut Port, leaving: StreamKey) {
        let is_same =
            |it: &StreamSettings| port.has_name(&it.name) && port.settings.has_same_port(it);
        if port.stage == Stage::Open
            && port.streams == [leaving]
            && self.file.wanted.lock().iter().any(is_same)
        {
            port.streams.extend(port.direct.filter(|&it| it != leaving));
        }
    }

    pub fn is_reloading(&self) -> bool {
        !self.file.wanted.lock().is_empty()
    }

    /// Whether a reload is under way after which no host's stream has this port's settings.
    pub fn is_outdated(&self, port: &Port) -> bool {
        self.is_reloading() && !self.file.wanted.lock().contains(&port.settings)
    }

    /// Whether the desk loses its crane if this port closes now. It keeps that if a reload only opens the port anew.
    pub fn goes_with(&self, port: &Port) -> bool {
        !self.is_reloading() || port.settings.loses_port(&self.file.wanted.lock())
    }

    /// Returns whether it is another drive, or none after one.
    pub fn follow(&mut self, drive: Option<Drive>) -> bool {
        let old = std::mem::replace(&mut self.drive, drive);
        let is_other = old.map(|it| it.grant) != drive.map(|it| it.grant);
        if is_other {
            (self.access, self.peer, self.has_news) = (None, None, true);
        }
        is_other
    }

    /// Call it with that of the host that has the crane.
    pub fn set_access(&mut self, mut access: Access) {
        if self.drive.is_some_and(|it| it.grant == access.grant) {
            access.key = self.access.as_ref().and_then(|it| it.key.clone()).or(access.key);
            let unix_ms = hawser::runtime::clock::unix_time().as_millis() as u64;
            self.access.iter().for_each(|had| access.keep_later_tokens(had, unix_ms));
            self.has_news |= self.access.as_ref() != Some(&access);
            self.access = Some(access);
        }
    }

    /// Looks whether a reload has changed the file. Returns whether that no longer allows the present drive.
    pub fn is_forbidden(&mut self) -> bool {
        let file = self.file.contents.lock();
        self.has_news |= file.as_ref().map(Arc::as_ptr) != self.told.as_ref().map(Arc::as_ptr);
        let is_allowed =
            file.as_ref().is_some_and(|it| Some(it.0.distance) >= self.claimed_distance);
        self.drive.is_some() && !is_allowed
    }

    /// See [`Adapter::poll_drive`](hawser::runtime::Adapter::poll_drive). The drive is to have a stream for each of the `ports`.
    pub fn poll<'a>(
        &mut self,
        ports: impl Iterator<Item = &'a Port>,
        crane: &str,
    ) -> Option<Option<PeerSettings>> {
        std::mem::take(&mut self.has_news).then(|| {
            self.told = self.file.contents.lock().clone();
            let (own, host) = self.told.as_deref()?;
            let streams = ports.map(|it| it.settings.clone()).collect();
            let name = format!("{crane}.drive");
            Some(PeerSettings { name, streams, ..self.access.as_ref()?.settings(own, host)? })
        })
    }
}
