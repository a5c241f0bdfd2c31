//! Values that are written as text: durations, rates, addresses, keys.
//!
//! This module and [`optional`] are for `#[serde(with = "...")]`.

use std::fmt;
use std::marker::PhantomData;
use std::net::{IpAddr, SocketAddr};

use hawser_proto::{
    Delivery, Epoch, Policy, PoolSecret, Priority, PrivateKey, PublicKey, Rate, Role, TimeDelta,
    Token,
};
use serde::{Deserializer, Serializer, de};

use super::address::leading_zeros;

/// A value with a text form that people read and write.
pub trait Text: Sized {
    /// What to write, to follow the word "expected".
    const EXPECTED: &str;

    /// The value, if `text` is one.
    fn from_text(text: &str) -> Option<Self>;

    /// The text that gives this value back. For a secret, that is the secret.
    fn to_text(&self) -> String;

    /// Why `text` is refused and what to do, where [`EXPECTED`](Self::EXPECTED) would not show that.
    fn cause(_text: &str) -> Option<String> {
        None
    }

    /// Like [`from_text`](Self::from_text), with an error that shows no secret.
    fn parse(text: &str) -> Result<Self, String> {
        let expected = || format!("expected {}", Self::EXPECTED);
        Self::from_text(text).ok_or_else(|| Self::cause(text).unwrap_or_else(expected))
    }
}

/// The names of 10^9, 10^6, 10^3 and 1 of something.
struct Units([&'static str; 4]);

const TIME: Units = Units(["s", "ms", "us", "ns"]);
const RATE: Units = Units(["Gbit/s", "Mbit/s", "kbit/s", "bit/s"]);

impl Units {
    fn scales(&self) -> impl Iterator<Item = (&'static str, f64)> {
        self.0.into_iter().zip([1e9, 1e6, 1e3, 1.0])
    }

    /// A decimal number and a unit, in the smallest unit.
    fn read(&self, text: &str) -> Option<u64> {
        let scaled = |(unit, scale): (&str, f64)| {
            Some((text.strip_suffix(unit)?.trim().parse::<f64>().ok()? * scale).round())
        };
        // Eleven days or a petabit a second is plenty, and within what an f64 counts exactly.
        self.scales().find_map(scaled).filter(|n| (0.0..=1e15).contains(n)).map(|n| n as u64)
    }

    fn write(&self, amount: u64) -> String {
        let amount = amount as f64;
        let fitting = self.scales().find(|&(_, scale)| amount >= scale);
        let (unit, scale) = fitting.unwrap_or((self.0[0], 1.0));
        format!("{}{unit}", amount / scale)
    }
}

impl Text for TimeDelta {
    const EXPECTED: &str = "a duration in us, ms or s, such as \"60ms\"";

    fn from_text(text: &str) -> Option<Self> {
        TIME.read(text).map(Self::from_nanos)
    }

    fn to_text(&self) -> String {
        TIME.write(self.as_nanos())
    }
}

impl Text for Rate {
    const EXPECTED: &str = "a rate above zero in kbit/s, Mbit/s or Gbit/s, such as \"45Mbit/s\"";

    fn from_text(text: &str) -> Option<Self> {
        RATE.read(text).filter(|&bits| bits > 0).map(Self)
    }

    fn to_text(&self) -> String {
        RATE.write(self.0)
    }
}

impl Text for Role {
    const EXPECTED: &str = "\"initiator\" or \"responder\"";

    fn from_text(text: &str) -> Option<Self> {
        [Self::Initiator, Self::Responder].into_iter().find(|role| role.to_text() == text)
    }

    fn to_text(&self) -> String {
        match self {
            Self::Initiator => "initiator".into(),
            Self::Responder => "responder".into(),
        }
    }
}

impl Text for Delivery {
    const EXPECTED: &str = "\"ordered\", \"unordered\", or a steady latency such as \"50ms\"";

    fn from_text(text: &str) -> Option<Self> {
        let named = [Self::Ordered, Self::Unordered].into_iter().find(|it| it.to_text() == text);
        named.or_else(|| TimeDelta::from_text(text).map(Self::Steady))
    }

    fn to_text(&self) -> String {
        match self {
            Self::Ordered => "ordered".into(),
            Self::Unordered => "unordered".into(),
            Self::Steady(latency) => latency.to_text(),
        }
    }
}

impl Text for Epoch {
    const EXPECTED: &str = "an epoch in hexadecimal";

    fn from_text(text: &str) -> Option<Self> {
        u64::from_str_radix(text, 16).ok().map(Self)
    }

    fn to_text(&self) -> String {
        self.to_string()
    }
}

impl Text for PublicKey {
    const EXPECTED: &str = "the other end's public key, as `hawser keygen --public` prints it. The \
        text in a key's file is the private key, and must stay on its own host";

    fn from_text(text: &str) -> Option<Self> {
        text.parse().ok().filter(Self::has_a_private_key)
    }

    fn to_text(&self) -> String {
        self.to_string()
    }
}

macro_rules! text_by_from_str {
    ($($type:ty, $to_text:ident, $expected:literal $(, $cause:path)?;)*) => {$(
        impl Text for $type {
            const EXPECTED: &str = $expected;

            fn from_text(text: &str) -> Option<Self> {
                text.parse().ok()
            }

            $(fn cause(text: &str) -> Option<String> {
                $cause(text)
            })?

            fn to_text(&self) -> String {
                self.$to_text()
            }
        }
    )*};
}

text_by_from_str! {
    SocketAddr, to_string, "an address and a port, such as \"127.0.0.1:7300\" or \"[::1]:7300\". A name, such as localhost, is not taken here", leading_zeros;
    IpAddr, to_string, "an IP address, such as \"10.0.0.1\" or \"fd00::1\"", leading_zeros;
    Policy, to_string, "\"proportional\", \"copies\" or \"lean\"";
    Priority, to_string, "\"high\", \"normal\" or \"low\"";
    PrivateKey, reveal, "a private key, as `hawser keygen` writes it";
    PoolSecret, reveal, "a pool's secret, as `hawser keygen --pool` writes it";
    Token, reveal, "a token, as `hawser token` prints it";
}

/// Checks the name of a peer, stream, path, pool or host. The error says what a name may be.
pub fn check_name(name: &str) -> Result<(), &'static str> {
    let plain = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte));
    if plain && name.len() <= 64 && name.starts_with(|c: char| c.is_ascii_alphanumeric()) {
        return Ok(());
    }
    Err("not a name; use up to 64 letters, digits, `-`, `_` and `.`, a letter or digit first")
}

/// Writes a value as its text.
pub fn serialize<T: Text, S: Serializer>(value: &T, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&value.to_text())
}

/// Reads a value from its text.
pub fn deserialize<'de, T: Text, D: Deserializer<'de>>(deserializer: D) -> Result<T, D::Error> {
    struct Visitor<T>(PhantomData<T>);

    impl<T: Text> de::Visitor<'_> for Visitor<T> {
        type Value = T;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str(T::EXPECTED)
        }

        fn visit_str<E: de::Error>(self, text: &str) -> Result<T, E> {
            T::parse(text).map_err(E::custom)
        }
    }

    deserializer.deserialize_str(Visitor(PhantomData))
}

/// Reads a share that may be left out. It is a plain number, but people also try `"0.1%"`.
pub fn share<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<f64>, D::Error> {
    serde_untagged::UntaggedEnumVisitor::new()
        .expecting("a share as a number, such as 0.001 for 0.1%")
        .f64(|share| Ok(Some(share)))
        .i64(|share| Ok(Some(share as f64)))
        .deserialize(deserializer)
}

/// Like [`serialize`] and [`deserialize`], for a key that may be left out; use it with `#[serde(default)]`.
pub mod optional {
    use super::{Deserializer, Serializer, Text};

    /// Writes a value, if there is one, as its text.
    pub fn serialize<T: Text, S: Serializer>(
        value: &Option<T>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serde::Serialize::serialize(&value.as_ref().map(T::to_text), serializer)
    }

    /// Reads a value that is there.
    pub fn deserialize<'de, T: Text, D: Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Option<T>, D::Error> {
        super::deserialize(deserializer).map(Some)
    }
}
