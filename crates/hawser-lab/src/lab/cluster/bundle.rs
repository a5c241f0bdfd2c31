//! A bundle: many emulated datagrams in one real one.
//!
//! ```text
//! bundle = run:8 host:4 number:4 delay:8 sent:8 item*
//! item   = time:8 flow:4 length:2 bytes
//! ```

use hawser_sim::time::Nanos;

/// The start of a bundle. Times are on the sending host's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    /// Tells this run's bundles from any other's.
    pub run: u64,
    /// The sending host's number.
    pub host: u32,
    /// Counts the bundles between these two sockets.
    pub number: u32,
    /// The least emulated delay of what is sent in return.
    pub return_delay: Nanos,
    /// When it was sent.
    pub sent: Nanos,
}

/// One emulated datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Item<'a> {
    /// Towards a relay, when it is due. Towards an end, when the relay sent it.
    pub time: Nanos,
    /// The router's alias for the end.
    pub flow: u32,
    /// Its payload.
    pub bytes: &'a [u8],
}

impl Header {
    /// Its size.
    pub const LEN: usize = 32;

    /// Writes it over the start of `bundle`.
    pub fn write(self, bundle: &mut [u8]) {
        let numbers = u64::from(self.host) << 32 | u64::from(self.number);
        let words = [self.run, numbers, self.return_delay, self.sent].map(u64::to_be_bytes);
        bundle[..Self::LEN].copy_from_slice(words.as_flattened());
    }

    /// Splits a bundle into its header and its items.
    pub fn parse(bundle: &[u8]) -> Option<(Self, &[u8])> {
        let (header, items) = bundle.split_first_chunk::<{ Self::LEN }>()?;
        let words = <[[u8; 8]; 4]>::try_from(header.as_chunks().0).ok()?;
        let [run, numbers, return_delay, sent] = words.map(u64::from_be_bytes);
        let (host, number) = ((numbers >> 32) as u32, numbers as u32);
        Some((Self { run, host, number, return_delay, sent }, items))
    }
}

impl<'a> Item<'a> {
    /// What it adds to a bundle, beside its payload.
    pub const OVERHEAD: usize = 14;

    /// Splits the first of `items` from the rest.
    pub fn parse(items: &'a [u8]) -> Option<(Self, &'a [u8])> {
        let (&time, rest) = items.split_first_chunk()?;
        let (&flow, rest) = rest.split_first_chunk()?;
        let (&len, rest) = rest.split_first_chunk()?;
        let (bytes, rest) = rest.split_at_checked(u16::from_be_bytes(len).into())?;
        Some((Self { time: u64::from_be_bytes(time), flow: u32::from_be_bytes(flow), bytes }, rest))
    }

    /// Appends it to `bundle`.
    pub fn write(self, bundle: &mut Vec<u8>) {
        bundle.extend_from_slice(&self.time.to_be_bytes());
        bundle.extend_from_slice(&self.flow.to_be_bytes());
        bundle.extend_from_slice(&(self.bytes.len() as u16).to_be_bytes());
        bundle.extend_from_slice(self.bytes);
    }
}
