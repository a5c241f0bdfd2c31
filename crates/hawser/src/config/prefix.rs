//! Ranges of IPv4, IPv6 and MAC addresses.

use std::collections::BTreeSet;
use std::fmt;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use rustc_hash::FxHashMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::text::{self, Text};

/// An address, and how many of its leading bits count: `10.0.7.0/24`, `fd00::/64` or `00:1b:1b:00:00:00/24`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Prefix {
    /// The length of the whole address, which tells the three kinds apart.
    address_bits: u8,
    len: u8,
    /// The address starts at the highest bit.
    bits: u128,
}

impl Prefix {
    const MAC_BITS: u8 = 48;

    /// One whole address, from its 4, 16 or 6 bytes.
    pub fn of_bytes<const N: usize>(address: [u8; N]) -> Self {
        let mut bytes = [0; 16];
        bytes[..N].copy_from_slice(&address);
        Self { address_bits: 8 * N as u8, len: 8 * N as u8, bits: u128::from_be_bytes(bytes) }
    }

    /// How many bits count.
    pub fn prefix_len(self) -> u8 {
        self.len
    }

    /// The range of the first `len` bits, with the other bits zero.
    pub fn truncated(self, len: u8) -> Self {
        let mask = !u128::MAX.checked_shr(len.into()).unwrap_or(0);
        Self { len: len.min(self.address_bits), bits: self.bits & mask, ..self }
    }

    /// The same range, with the bits that do not count set to zero.
    pub fn network(self) -> Self {
        self.truncated(self.len)
    }

    /// The same address, with another length.
    pub fn with_len(self, len: u8) -> Self {
        Self { len: len.min(self.address_bits), ..self }
    }

    /// Its address alone.
    pub fn address(self) -> Self {
        self.with_len(self.address_bits)
    }

    /// The `nth` range of the same size after this one, if there are so many.
    pub fn nth_after(self, nth: u16) -> Option<Self> {
        let step = 1_u128.checked_shl(u128::BITS - u32::from(self.len))?;
        Some(Self { bits: self.bits.checked_add(step.checked_mul(nth.into())?)?, ..self })
    }

    /// Whether every address of `other` is in this range.
    pub fn contains(self, other: Self) -> bool {
        other.len >= self.len && other.truncated(self.len) == self.network()
    }

    /// Its address, unless that is a MAC address.
    pub fn ip(self) -> Option<IpAddr> {
        match self.address_bits {
            32 => Some(Ipv4Addr::from_bits((self.bits >> 96) as u32).into()),
            128 => Some(Ipv6Addr::from_bits(self.bits).into()),
            _ => None,
        }
    }
}

impl From<IpAddr> for Prefix {
    fn from(address: IpAddr) -> Self {
        match address {
            IpAddr::V4(address) => Self::of_bytes(address.octets()),
            IpAddr::V6(address) => Self::of_bytes(address.octets()),
        }
    }
}

impl Text for Prefix {
    const EXPECTED: &str =
        "an IP or MAC address, perhaps with a prefix length, such as \"10.0.7.0/24\"";

    fn from_text(text: &str) -> Option<Self> {
        let (address, len) = text.split_once('/').map_or((text, None), |(it, len)| (it, Some(len)));
        let whole = address.parse::<IpAddr>().map(Self::from).ok().or_else(|| {
            let byte = |it: &str| u8::from_str_radix(it, 16).ok().filter(|_| it.len() == 2);
            let bytes = address.split(':').map(byte).collect::<Option<Vec<_>>>()?;
            <[u8; Self::MAC_BITS as usize / 8]>::try_from(bytes).map(Self::of_bytes).ok()
        })?;
        let len = len.map_or(Some(whole.len), |len| len.parse().ok())?;
        (len <= whole.len).then_some(Self { len, ..whole })
    }

    fn cause(text: &str) -> Option<String> {
        super::address::leading_zeros(text)
    }

    fn to_text(&self) -> String {
        self.to_string()
    }
}

impl fmt::Display for Prefix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mac = || self.bits.to_be_bytes().map(|byte| format!("{byte:02x}"))[..6].join(":");
        write!(f, "{}/{}", self.ip().map_or_else(mac, |ip| ip.to_string()), self.len)
    }
}

impl Serialize for Prefix {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        text::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for Prefix {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        text::deserialize(deserializer)
    }
}

/// Finds the value of the longest prefix that contains an address.
#[derive(Debug)]
pub struct PrefixMap<T> {
    values: FxHashMap<Prefix, T>,
    /// The prefix lengths in use, longest first. There are seldom more than three.
    lengths: Vec<u8>,
}

impl<T> PrefixMap<T> {
    /// The value for one whole address.
    pub fn get(&self, address: Prefix) -> Option<&T> {
        self.lengths.iter().find_map(|&len| self.values.get(&address.truncated(len)))
    }
}

impl<T> FromIterator<(Prefix, T)> for PrefixMap<T> {
    fn from_iter<I: IntoIterator<Item = (Prefix, T)>>(entries: I) -> Self {
        let values =
            FxHashMap::from_iter(entries.into_iter().map(|(it, value)| (it.network(), value)));
        let lengths = BTreeSet::from_iter(values.keys().map(|prefix| prefix.len));
        Self { values, lengths: lengths.into_iter().rev().collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_longest_prefix_wins() {
        let prefix = |text| Prefix::from_text(text).unwrap();
        let map = PrefixMap::from_iter(
            ["10.0.0.0/8", "10.0.7.0/24", "10.0.7.9", "::/0"].map(prefix).into_iter().zip(0..),
        );
        let found = ["10.1.0.1", "10.0.7.1", "10.0.7.9", "11.0.0.1", "a00:709::"]
            .map(|it| map.get(prefix(it)).copied());
        assert_eq!(found, [Some(0), Some(1), Some(2), None, Some(3)]);
    }

    #[test]
    fn a_prefix_contains_only_addresses_of_its_own_kind() {
        let texts = ["10.0.7.0/24", "0.0.0.0/0", "a00:700::/24", "0a:00:07:00:00:00/24"];
        let prefixes = texts.map(|text| Prefix::from_text(text).unwrap());
        assert_eq!(prefixes.map(|prefix| prefix.to_text()), texts);
        let holders = |text| prefixes.map(|it| it.contains(Prefix::from_text(text).unwrap()));
        assert_eq!(holders("10.0.7.255"), [true, true, false, false]);
        assert_eq!(holders("10.0.6.0/23"), [false, true, false, false]);
        assert_eq!(holders("a00:7ff::1"), [false, false, true, false]);
        assert_eq!(holders("0a:00:07:01:02:03"), [false, false, false, true]);
        for bad in ["10.0.7.0/33", "10.0.7/24", "0a:00:07:01:02", "::/129", "10.0.7.0/"] {
            assert_eq!(Prefix::from_text(bad), None);
        }
    }
}
