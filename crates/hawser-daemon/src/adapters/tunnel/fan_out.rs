//! The packets that go to many peers, as broadcasts do.
//!
//! A burst of them is millions of copies at a large centre. So a turn makes only some, and the rest wait here, where no
//! packet for a single peer is behind them.

use std::collections::VecDeque;
use std::sync::Arc;

use hawser::config::TunnelPeer;

use super::{Label, QUEUE_BYTES};

/// They take about a millisecond.
const COPIES_PER_TURN: usize = 1_024;

#[derive(Default)]
pub(super) struct FanOut {
    waiting: VecDeque<Waiting>,
    bytes: usize,
    /// How many of its peers the first has had.
    served: usize,
    copies_in_turn: usize,
}

struct Waiting {
    label: Label,
    packet: Box<[u8]>,
    peers: Arc<[TunnelPeer]>,
}

impl FanOut {
    /// Returns whether there was room.
    #[must_use]
    pub fn push(&mut self, label: Label, packet: &[u8], peers: &Arc<[TunnelPeer]>) -> bool {
        let has_room = self.bytes < QUEUE_BYTES;
        if has_room {
            self.bytes += size_of::<Waiting>() + packet.len();
            self.waiting.push_back(Waiting { label, packet: packet.into(), peers: peers.clone() });
        }
        has_room
    }

    /// Has the oldest packets copied for some of their peers, as far as this turn allows.
    pub fn serve(&mut self, mut copy: impl FnMut(Label, &[u8], &[TunnelPeer])) {
        while self.copies_in_turn < COPIES_PER_TURN
            && let Some(Waiting { label, packet, peers }) = self.waiting.front()
        {
            let end = peers.len().min(self.served + COPIES_PER_TURN - self.copies_in_turn);
            copy(*label, packet, &peers[self.served..end]);
            self.copies_in_turn += end - std::mem::replace(&mut self.served, end);
            if end == peers.len() {
                (self.bytes, self.served) = (self.bytes - size_of::<Waiting>() - packet.len(), 0);
                self.waiting.pop_front();
            }
        }
    }

    pub fn end_turn(&mut self) {
        self.copies_in_turn = 0;
    }
}

#[cfg(test)]
mod tests {
    use hawser::{PathBuilder, PeerBuilder, PrivateKey};
    use hawser_proto::{ConnectionConfig, ConnectionId, Role, Time};

    use super::*;

    #[test]
    fn each_peer_gets_each_packet_in_order_and_no_turn_makes_many_copies() {
        let [key, other] = [1, 2].map(|byte| PrivateKey::from_bytes([byte; 32]));
        let peer = PeerBuilder::new("crane", Role::Initiator, 1, &key, other.public());
        let config =
            peer.path(PathBuilder::connect("fibre", "127.0.0.1:1")).build().unwrap().config;
        let peer =
            |id| TunnelPeer::of(&ConnectionConfig { id: ConnectionId(id), ..config.clone() });
        let (peers, mut fan_out) = ((0..1_500).map(peer).collect(), FanOut::default());
        let (class, sent_at) = (Default::default(), Time::default());
        let label = Label { peer: None, class, is_of_transfer: false, sent_at };
        let kept = (0..=u8::MAX).filter(|&it| fan_out.push(label, &[it; 60_000], &peers)).count();
        assert_eq!(kept, QUEUE_BYTES.div_ceil(60_000));
        let mut got = vec![Vec::new(); 1_500];
        while fan_out.bytes > 0 {
            let mut copies = 0;
            for _ in 0..2 {
                fan_out.serve(|_, packet, peers| {
                    copies += peers.len();
                    peers.iter().for_each(|it| got[it.id.0 as usize].push(packet[0]));
                });
            }
            assert!((1..=COPIES_PER_TURN).contains(&copies));
            fan_out.end_turn();
        }
        assert!(got.iter().all(|it| it.iter().copied().eq(0..kept as u8)));
    }
}
