//! Durations and rates: a decimal number and a unit, in any spelling that has one meaning.

use hawser_proto::{Rate, TimeDelta};

use super::text::Text;

impl Text for TimeDelta {
    const EXPECTED: &str = "a duration in us, ms or s, such as \"60ms\"";

    fn from_text(text: &str) -> Option<Self> {
        let nanoseconds = |unit: &str| match &*unit.to_lowercase() {
            "min" | "minute" | "minutes" => Some(60e9),
            "s" | "sec" | "secs" | "second" | "seconds" => Some(1e9),
            "ms" | "msec" | "millisecond" | "milliseconds" => Some(1e6),
            // The micro sign, and the Greek letter.
            "us" | "usec" | "\u{b5}s" | "\u{3bc}s" | "microsecond" | "microseconds" => Some(1e3),
            "ns" | "nsec" | "nanosecond" | "nanoseconds" => Some(1.0),
            _ => None,
        };
        read(text, nanoseconds).map(Self::from_nanos)
    }

    fn cause(text: &str) -> Option<String> {
        comma(text)
    }

    fn to_text(&self) -> String {
        write(self.as_nanos(), ["s", "ms", "us", "ns"])
    }
}

impl Text for Rate {
    const EXPECTED: &str = "a rate above zero in kbit/s, Mbit/s or Gbit/s, such as \"45Mbit/s\"";

    fn from_text(text: &str) -> Option<Self> {
        let bits_per_second = |unit: &str| {
            let (scale, rest) = split_prefix(unit);
            // Only its case tells a `b` for bits from a `B` for bytes.
            let is_bits = matches!(rest, "bps" | "b/s")
                || matches!(
                    &*rest.to_lowercase(),
                    "bit/s" | "bits/s" | "bit/sec" | "bits/sec" | "bit"
                );
            is_bits.then_some(scale)
        };
        read(text, bits_per_second).filter(|&bits| bits > 0).map(Self)
    }

    fn cause(text: &str) -> Option<String> {
        let (_, rest) = split_prefix(split_unit(text).1);
        let is_bytes = matches!(rest, "B/s" | "B/S" | "Bps" | "BPS")
            || rest.to_lowercase().starts_with("byte");
        let bytes = "this unit stands for bytes, and a rate is in bits; count 8 bits for each byte, \
            and write a rate such as \"45Mbit/s\"";
        comma(text).or(is_bytes.then(|| bytes.to_owned()))
    }

    fn to_text(&self) -> String {
        write(self.0, ["Gbit/s", "Mbit/s", "kbit/s", "bit/s"])
    }
}

/// The amount in the smallest unit. `scale` says how many of those a unit is.
fn read(text: &str, scale: impl Fn(&str) -> Option<f64>) -> Option<u64> {
    let (number, unit) = split_unit(text);
    let amount = (number.trim().parse::<f64>().ok()? * scale(unit)?).round();
    // Eleven days or a petabit a second is plenty, and within what an f64 counts exactly.
    (0.0..=1e15).contains(&amount).then_some(amount as u64)
}

/// `units` are the names of 10^9, 10^6, 10^3 and 1.
fn write(amount: u64, units: [&str; 4]) -> String {
    let amount = amount as f64;
    let fitting = units.into_iter().zip([1e9, 1e6, 1e3, 1.0]).find(|&(_, scale)| amount >= scale);
    let (unit, scale) = fitting.unwrap_or((units[0], 1.0));
    format!("{}{unit}", amount / scale)
}

fn split_unit(text: &str) -> (&str, &str) {
    text.split_at(text.trim_end_matches(|it: char| it.is_alphabetic() || it == '/').len())
}

/// No rate is in millibits, so the case of the prefix does not matter.
fn split_prefix(unit: &str) -> (f64, &str) {
    let scaled = |(letters, scale)| Some((scale, unit.strip_prefix(letters)?));
    let prefixes = [(['k', 'K'], 1e3), (['m', 'M'], 1e6), (['g', 'G'], 1e9)];
    prefixes.into_iter().find_map(scaled).unwrap_or((1.0, unit))
}

fn comma(text: &str) -> Option<String> {
    let message =
        "a comma is ambiguous, since it may separate thousands or decimals; write 1500 or 1.5";
    text.contains(',').then(|| message.to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn usual_spellings_are_taken() {
        for text in [
            "45Mbps",
            "45 mbit/s",
            " 45\u{a0}Mb/s ",
            "45MBit/s",
            "45000 Kbps",
            "0.045gbit",
            "45 Mbits/sec",
        ] {
            assert_eq!(Rate::parse(text), Ok(Rate(45_000_000)), "{text}");
        }
        for text in ["60ms ", "60 MS", "0.06 sec", "60000µs", "6e1ms", "60 milliseconds"] {
            assert_eq!(TimeDelta::parse(text), Ok(TimeDelta::from_millis(60)), "{text}");
        }
    }

    #[test]
    fn what_is_ambiguous_is_refused_with_its_cause() {
        for (text, cause) in [
            ("5MB/s", "bytes"),
            ("5MBps", "bytes"),
            ("5 MBPS", "bytes"),
            ("5Mbyte/s", "bytes"),
            ("1,500kbit/s", "comma"),
            ("45M", "Mbit/s"),
            ("45Mibit/s", "Mbit/s"),
        ] {
            assert!(Rate::parse(text).unwrap_err().contains(cause), "{text}");
        }
        for (text, cause) in [("7,5ms", "comma"), ("60", "60ms"), ("60m", "60ms")] {
            assert!(TimeDelta::parse(text).unwrap_err().contains(cause), "{text}");
        }
    }
}
