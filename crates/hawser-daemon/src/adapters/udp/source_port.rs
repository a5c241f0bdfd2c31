//! The port from which a receive gateway sends. It is the same in each run, since a reader may hold on to its first
//! sender: an RTP player takes a known source from another port for a collision (RFC 3550, section 8.2).
//!
//! The first choice follows from the gateway's settings, so it outlasts a boot and an empty disk. If that port is taken,
//! a note keeps the one that the gateway has had in its place.

use hawser::config::GatewaySettings;
use hawser::runtime::{NoteKind, Notebook};
use hawser_proto::{Epoch, Seq};

use crate::adapters::kernels_ports::KernelsPorts;

/// After so many that are taken, any free port will do.
const CHOICES: usize = 16;

pub(super) struct SourcePort {
    choices: Vec<u16>,
    notebook: Option<Notebook>,
    noted: Option<u16>,
}

impl SourcePort {
    pub fn of(gateway: &GatewaySettings, notebook: Option<Notebook>) -> Self {
        let notebook = notebook.map(|it| it.part(&format!("source port {}", gateway.address)));
        let note = notebook.as_ref().and_then(|it| it.take(NoteKind::End).pop());
        let noted = note.as_ref().map(|it| it.numbers().end.0 as u16);
        note.into_iter().for_each(|it| it.keep());
        Self { choices: choices(gateway, &KernelsPorts::read()), notebook, noted }
    }

    /// The ports to try, in order. The last is zero.
    pub fn candidates(&self) -> impl Iterator<Item = u16> {
        self.noted.into_iter().chain(self.choices.iter().copied()).chain([0])
    }

    /// The gateway has this port now.
    pub fn keep(&mut self, port: u16) {
        self.noted = Some(port).filter(|it| self.choices.first() != Some(it));
        let Some(notebook) = &self.notebook else { return };
        drop(notebook.take(NoteKind::End));
        let write = |it: u16| notebook.write(NoteKind::End, Epoch(0), Seq(0)..Seq(it.into()));
        self.noted.and_then(write).into_iter().for_each(|it| it.keep());
    }
}

/// They are among those that the kernel hands out. Gateways that differ only in their port get different first ones.
fn choices(gateway: &GatewaySettings, ports: &KernelsPorts) -> Vec<u16> {
    let (ip, port) = (gateway.address.ip(), gateway.address.port());
    // Only framed gateways share an address. A bare one keeps its port when its crane gets another id.
    let frame_id = if gateway.framed { gateway.frame_id } else { 0 };
    let hash = blake3::hash(format!("{ip} {frame_id}").as_bytes());
    let offsets = hash.as_bytes().as_chunks::<2>().0.iter().take(CHOICES);
    let all = offsets.map(|&it| ports.nth(u32::from(u16::from_be_bytes(it)) + u32::from(port)));
    all.filter(|&it| !ports.is_reserved(it) && it != port).collect()
}
