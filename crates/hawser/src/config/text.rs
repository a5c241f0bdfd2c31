//! Values that are written as text: durations, rates, addresses, keys.
//!
//! This module and [`optional`] are for `#[serde(with = "...")]`.

use std::fmt;
use std::marker::PhantomData;
use std::net::{IpAddr, SocketAddr};

use hawser_proto::{
    Delivery, Epoch, Policy, PoolSecret, Priority, PrivateKey, PublicKey, Role, TimeDelta, Token,
};
use serde::de::value::MapAccessDeserializer;
use serde::{Deserialize, Deserializer, Serializer, de};
use zeroize::Zeroizing;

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

    /// Like [`from_text`](Self::from_text), but spaces around the text do not count. The error shows no secret.
    fn parse(text: &str) -> Result<Self, String> {
        let text = hawser_input::trim(text);
        let expected = || format!("expected {}", Self::EXPECTED);
        Self::from_text(text).ok_or_else(|| Self::cause(text).unwrap_or_else(expected))
    }
}

impl Text for Role {
    const EXPECTED: &str = "\"initiator\" or \"responder\"";

    fn from_text(text: &str) -> Option<Self> {
        [Self::Initiator, Self::Responder]
            .into_iter()
            .find(|role| role.to_text().eq_ignore_ascii_case(text))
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
        let named = [Self::Ordered, Self::Unordered]
            .into_iter()
            .find(|it| it.to_text().eq_ignore_ascii_case(text));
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
        unwrapped(text).parse().ok().filter(Self::has_a_private_key)
    }

    fn to_text(&self) -> String {
        self.to_string()
    }
}

macro_rules! text_by_from_str {
    ($($type:ty, $tidy:path, $to_text:ident, $expected:literal $(, $cause:path)?;)*) => {$(
        impl Text for $type {
            const EXPECTED: &str = $expected;

            fn from_text(text: &str) -> Option<Self> {
                $tidy(text).parse().ok()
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
    SocketAddr, str::to_ascii_lowercase, to_string, "an address and a port, such as \"127.0.0.1:7300\" or \"[::1]:7300\". A name, such as localhost, is not taken here", leading_zeros;
    IpAddr, str::to_ascii_lowercase, to_string, "an IP address, such as \"10.0.0.1\" or \"fd00::1\"", leading_zeros;
    Policy, str::to_ascii_lowercase, to_string, "\"proportional\", \"copies\" or \"lean\"";
    Priority, str::to_ascii_lowercase, to_string, "\"high\", \"normal\" or \"low\"";
    PrivateKey, unwrapped, reveal, "a private key, as `hawser keygen` writes it";
    PoolSecret, unwrapped, reveal, "a pool's secret, as `hawser keygen --pool` writes it";
    Token, unwrapped, reveal, "a token, as `hawser token` prints it";
}

/// A key or a token without the line breaks that a mail or a terminal has put in.
fn unwrapped(text: &str) -> Zeroizing<String> {
    let mut joined = Zeroizing::new(String::with_capacity(text.len()));
    joined.extend(text.split_whitespace());
    joined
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

/// Reads a share that may be left out: a plain number, or a percentage such as `"0.1%"`.
pub fn share<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<f64>, D::Error> {
    let from_text = |text: &str| match text.strip_suffix('%') {
        Some(percent) => format!("{}e-2", percent.trim_end()).parse().ok(),
        None => text.parse().ok(),
    };
    text_or(deserializer, "a share, such as 0.001 or \"0.1%\"", from_text, |share| share).map(Some)
}

/// Reads a DSCP that may be left out: a number, or its name from RFC 4594, such as `"EF"`.
pub fn dscp<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u8>, D::Error> {
    Dscp::deserialize(deserializer).map(|dscp| Some(dscp.0))
}

/// Reads a list of them.
pub(super) fn dscps<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u8>, D::Error> {
    Ok(Vec::<Dscp>::deserialize(deserializer)?.iter().map(|dscp| dscp.0).collect())
}

struct Dscp(u8);

impl<'de> Deserialize<'de> for Dscp {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let from_text = |text: &str| match *text.to_ascii_uppercase().as_bytes() {
            [b'E', b'F'] => Some(46),
            [b'D', b'F'] => Some(0),
            [b'C', b'S', class @ b'0'..=b'7'] => Some(8 * (class - b'0')),
            [b'A', b'F', class @ b'1'..=b'4', drop @ b'1'..=b'3'] => {
                Some(8 * (class - b'0') + 2 * (drop - b'0'))
            }
            _ => text.parse().ok(),
        };
        let expected = "0 to 63, or a name such as \"EF\", \"AF41\" or \"CS5\"";
        text_or(deserializer, expected, from_text, |number| number).map(Self)
    }
}

/// Reads a user, who may be given by number.
pub fn name_or_number<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<String>, D::Error> {
    let name = |text: &str| Some(text.trim().to_owned()).filter(|it| !it.is_empty());
    text_or(deserializer, "a user's name or id", name, |id: u32| id.to_string()).map(Some)
}

/// Reads a value that is either text, or a number or a table that gives an `Other`.
pub(super) fn text_or<'de, D: Deserializer<'de>, T, Other: Deserialize<'de>>(
    deserializer: D,
    expected: &str,
    from_text: fn(&str) -> Option<T>,
    from_other: fn(Other) -> T,
) -> Result<T, D::Error> {
    struct Visitor<'a, T, Other>(&'a str, fn(&str) -> Option<T>, fn(Other) -> T);

    impl<'de, T, Other: Deserialize<'de>> Visitor<'_, T, Other> {
        fn number<E: de::Error>(self, number: impl de::IntoDeserializer<'de, E>) -> Result<T, E> {
            Other::deserialize(number.into_deserializer()).map(self.2).map_err(|_| self.refusal())
        }

        fn refusal<E: de::Error>(&self) -> E {
            E::custom(format_args!("expected {}", self.0))
        }
    }

    impl<'de, T, Other: Deserialize<'de>> de::Visitor<'de> for Visitor<'_, T, Other> {
        type Value = T;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            f.write_str(self.0)
        }

        fn visit_str<E: de::Error>(self, text: &str) -> Result<T, E> {
            self.1(text).ok_or_else(|| self.refusal())
        }

        fn visit_i64<E: de::Error>(self, number: i64) -> Result<T, E> {
            self.number(number)
        }

        fn visit_u64<E: de::Error>(self, number: u64) -> Result<T, E> {
            self.number(number)
        }

        fn visit_f64<E: de::Error>(self, number: f64) -> Result<T, E> {
            self.number(number)
        }

        fn visit_map<A: de::MapAccess<'de>>(self, table: A) -> Result<T, A::Error> {
            Other::deserialize(MapAccessDeserializer::new(table)).map(self.2)
        }
    }

    deserializer.deserialize_any(Visitor(expected, from_text, from_other))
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
