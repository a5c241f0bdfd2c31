//! Values that are written as text: durations, rates, addresses, keys.
//!
//! This module and [`optional`] are for `#[serde(with = "...")]`.

use std::fmt;
use std::marker::PhantomData;
use std::net::SocketAddr;

use hawser_proto::{Epoch, Pass, Policy, PoolSecret, PrivateKey, PublicKey, Rate, Role, Span};
use serde::{Deserializer, Serializer, de};

/// A value with a text form that people read and write.
pub trait Text: Sized {
    /// What to write, to follow the word "expected".
    const EXPECTED: &str;

    /// The value, if `text` is one.
    fn from_text(text: &str) -> Option<Self>;

    /// The text that gives this value back. For a secret, that is the secret.
    fn to_text(&self) -> String;

    /// Like [`from_text`](Self::from_text), with an error that does not quote the text.
    fn parse(text: &str) -> Result<Self, String> {
        Self::from_text(text).ok_or_else(|| format!("expected {}", Self::EXPECTED))
    }
}

impl Text for Span {
    const EXPECTED: &str = "a duration with its unit, such as \"60ms\"";

    fn from_text(text: &str) -> Option<Self> {
        humantime::parse_duration(text).ok().map(Self::from)
    }

    fn to_text(&self) -> String {
        humantime::format_duration((*self).into()).to_string()
    }
}

const RATE_UNITS: [(&str, u64); 4] =
    [("Gbit/s", 1_000_000_000), ("Mbit/s", 1_000_000), ("kbit/s", 1_000), ("bit/s", 1)];

impl Text for Rate {
    const EXPECTED: &str = "a rate above zero in kbit/s, Mbit/s or Gbit/s, such as \"45Mbit/s\"";

    fn from_text(text: &str) -> Option<Self> {
        let (number, scale) =
            RATE_UNITS.iter().find_map(|(unit, scale)| Some((text.strip_suffix(unit)?, *scale)))?;
        let bits = (number.trim().parse::<f64>().ok()? * scale as f64).round();
        // A petabit is beyond any link, and within what an f64 counts exactly.
        (1.0..=1e15).contains(&bits).then_some(Self(bits as u64))
    }

    fn to_text(&self) -> String {
        let fitting = RATE_UNITS.into_iter().find(|&(_, scale)| self.0 >= scale);
        let (unit, scale) = fitting.unwrap_or(("bit/s", 1));
        format!("{}{unit}", self.0 as f64 / scale as f64)
    }
}

impl Text for Role {
    const EXPECTED: &str = "\"sender\" or \"receiver\"";

    fn from_text(text: &str) -> Option<Self> {
        [Self::Sender, Self::Receiver].into_iter().find(|role| role.to_text() == text)
    }

    fn to_text(&self) -> String {
        match self {
            Self::Sender => "sender".into(),
            Self::Receiver => "receiver".into(),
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

macro_rules! text_by_from_str {
    ($($type:ty, $to_text:ident, $expected:literal;)*) => {$(
        impl Text for $type {
            const EXPECTED: &str = $expected;

            fn from_text(text: &str) -> Option<Self> {
                text.parse().ok()
            }

            fn to_text(&self) -> String {
                self.$to_text()
            }
        }
    )*};
}

text_by_from_str! {
    SocketAddr, to_string, "an address and a port, such as \"127.0.0.1:7400\" or \"[::1]:7400\"";
    Policy, to_string, "\"proportional\", \"copies\" or \"lean\"";
    PublicKey, to_string, "the other end's public key, as `hawser keygen` prints it";
    PrivateKey, reveal, "a private key, as `hawser keygen` writes it";
    PoolSecret, reveal, "a pool's secret, as `hawser keygen --pool` writes it";
    Pass, reveal, "a pass, as `hawser pass` prints it";
}

/// Checks the name of a stream, path, pool or host. The error says what a name may be.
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

/// The same for a key that may be left out; use it with `#[serde(default)]`.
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
