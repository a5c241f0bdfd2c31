//! A relay that has been taken over. An honest relay keeps its sessions; all that it would send in
//! them goes through a [`Lie`] and is tagged again, so the ends' hop checks pass.
//!
//! The keys are worked out here from `docs/protocol.md`, as an attacker would, so the protocol
//! itself needs no back door.

use std::collections::HashMap;
use std::net::SocketAddr;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use hawser_proto::PoolSecret;

use super::net::{Datagram, Nanos, kind};

/// What a relay says to an end, without the hop's counter and tag.
#[derive(Clone)]
pub struct Saying {
    /// When it is to leave.
    pub at: Nanos,
    pub kind: u8,
    pub to_receiver: bool,
    pub body: Vec<u8>,
    pub header: [u8; 5],
    pub to: SocketAddr,
}

/// What is said in place of the truth.
pub type Lie = Box<dyn FnMut(Saying) -> Vec<Saying>>;

pub struct Liar {
    secret: Vec<u8>,
    /// For each end, the key of every join that it has sent. The one in use is last.
    keys: HashMap<SocketAddr, Vec<(LessSafeKey, u64)>>,
    pub lie: Lie,
}

impl Liar {
    pub fn new(secret: &PoolSecret) -> Self {
        use base64::Engine;
        let secret = base64::engine::general_purpose::STANDARD.decode(secret.reveal()).unwrap();
        Self { secret, keys: HashMap::new(), lie: Box::new(|truth| vec![truth]) }
    }

    pub fn overhear(&mut self, datagram: &Datagram) {
        if datagram.kind() == kind::JOIN {
            let join = &datagram.bytes;
            let pass = derive(&self.secret, "pass", &[&join[6..27]]);
            let way = [u8::from(join[0] & 8 == 0)];
            let hop = derive(&pass, "hop", &[&join[27..35], &join[43..59], &way]);
            let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &hop[..16]).unwrap());
            self.keys.entry(datagram.from).or_default().insert(0, (key, 0));
        }
    }

    pub fn rewrite(&mut self, now: Nanos, honest: &Datagram) -> Vec<Saying> {
        let (tagged, honest_tag) = honest.bytes.split_at(honest.bytes.len() - 8);
        let counter = u32::from_be_bytes([0, tagged[5], tagged[6], tagged[7]]).into();
        let keys = self.keys.get_mut(&honest.to).expect("a join came first");
        let in_use = keys.iter().rposition(|(key, _)| tag(key, counter, tagged) == honest_tag);
        let key = keys.remove(in_use.expect("the hop's keys are as the specification says"));
        keys.push(key);
        (self.lie)(Saying {
            at: now,
            kind: honest.kind(),
            to_receiver: tagged[0] & 8 != 0,
            body: tagged[8..].to_vec(),
            header: tagged[..5].try_into().unwrap(),
            to: honest.to,
        })
    }

    pub fn say(&mut self, from: SocketAddr, saying: &Saying) -> Datagram {
        let (key, counter) = self.keys.get_mut(&saying.to).and_then(|it| it.last_mut()).unwrap();
        let mut bytes = [&saying.header[..], &counter.to_be_bytes()[5..], &saying.body].concat();
        bytes[0] = saying.kind << 4 | bytes[0] & 15;
        bytes.extend(tag(key, *counter, &bytes));
        *counter += 1;
        Datagram { from, to: saying.to, bytes }
    }
}

fn derive(key: &[u8], label: &str, parts: &[&[u8]]) -> [u8; 32] {
    let input = [b"hawser 1 ", label.as_bytes(), &[0], &parts.concat()].concat();
    blake3::keyed_hash(key.try_into().unwrap(), &input).into()
}

fn tag(key: &LessSafeKey, counter: u64, bytes: &[u8]) -> [u8; 8] {
    let nonce =
        Nonce::assume_unique_for_key(u128::from(counter).to_be_bytes()[4..].try_into().unwrap());
    let tag = key.seal_in_place_separate_tag(nonce, Aad::from(bytes), &mut []).unwrap();
    tag.as_ref()[..8].try_into().unwrap()
}
