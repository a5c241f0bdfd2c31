//! From a receiver to the application's socket.
//!
//! The hand-over is the system call. The receiver read the clock before it; it is read again after,
//! and a message whose time ran out in between is reported late. A message that the kernel would
//! not take is reported lost. What the application's own socket then drops cannot be seen from
//! here: in framed mode it shows as a gap in the numbers.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr};

use hawser_io::{Options, Socket};
use hawser_proto::{ConnectionEvent, Epoch, Event, StreamId};

use super::frame::{Body, Frame, HEADER_LEN, MAX_DATAGRAM};
use crate::log::StreamLog;
use hawser::config::GatewaySettings;
use hawser::now;
use hawser::runtime::backlog::{Backlog, StreamEvent, only};
use hawser::runtime::{Deliveries, EventSink};
use hawser::stats::Handover;

/// Once this many bytes are waiting they are sent. It keeps the time from the receiver's check to
/// the hand-over well within the receiver's margin.
const FLUSH_BYTES: usize = 32 << 10;

pub(super) struct Egress {
    stream: StreamId,
    gateway: GatewaySettings,
    socket: Socket,
    log: StreamLog,
    /// The frames, other than messages, that must go before the next message can.
    owed: Backlog,
    counts: Handover,
}

impl Egress {
    pub fn open(stream: StreamId, gateway: GatewaySettings, log: StreamLog) -> io::Result<Self> {
        let from: IpAddr = match gateway.address.ip() {
            IpAddr::V4(ip) if ip.is_loopback() => Ipv4Addr::LOCALHOST.into(),
            IpAddr::V6(ip) if ip.is_loopback() => Ipv6Addr::LOCALHOST.into(),
            IpAddr::V4(_) => Ipv4Addr::UNSPECIFIED.into(),
            IpAddr::V6(_) => Ipv6Addr::UNSPECIFIED.into(),
        };
        let options = Options { buffer: 256 << 10, ..Options::default() };
        let socket = Socket::bind((from, 0).into(), &options)?;
        let (owed, counts) = Default::default();
        Ok(Self { stream, gateway, socket, log, owed, counts })
    }

    fn report(&mut self, event: StreamEvent) {
        let report = self.log.write(event);
        if self.gateway.framed {
            self.owed.push(report);
        }
    }

    /// Sends the frames that are owed, and returns whether they all went.
    fn pay(&mut self) -> bool {
        let mut bytes = Vec::new();
        while let Some(report) = self.owed.front() {
            if let Some(body) = body(&report.event) {
                bytes.clear();
                self.write_frame(report.epoch, body, &mut bytes);
                if self.socket.send([(self.gateway.address, &bytes[..])]) > 0 {
                    return false;
                }
            }
            self.owed.pop();
        }
        true
    }

    fn write_frame(&self, epoch: Epoch, body: Body<'_>, out: &mut Vec<u8>) {
        Frame { stream: self.stream, epoch, body }.write(out);
    }

    fn longest_message(&self) -> usize {
        MAX_DATAGRAM - if self.gateway.framed { HEADER_LEN } else { 0 }
    }
}

impl EventSink for Egress {
    fn put(&mut self, event: Event<'_>, batch: &mut Deliveries) {
        let event = match event {
            Event::Delivered { seq, payload, .. } if payload.len() > self.longest_message() => {
                self.counts.lost += 1;
                StreamEvent::lost(only(seq))
            }
            Event::Delivered { seq, payload, valid_until } => {
                batch.push((seq, valid_until), |out| {
                    if self.gateway.framed {
                        let body = Body::Message { seq, valid_until, payload };
                        self.write_frame(self.log.epoch(), body, out);
                    } else {
                        out.extend_from_slice(payload);
                    }
                });
                if batch.size() >= FLUSH_BYTES {
                    self.flush(batch);
                }
                return;
            }
            Event::Lost(range) => StreamEvent::lost(range),
            Event::Connection(notice) => StreamEvent::Connection(notice),
        };
        // The messages before it go first, and so does any event of them.
        self.flush(batch);
        self.report(event);
    }

    fn flush(&mut self, batch: &mut Deliveries) {
        let paid = self.pay();
        if batch.is_empty() {
            return;
        }
        let datagrams = || batch.iter().map(|(_, bytes)| (self.gateway.address, bytes));
        let sent = if paid { self.socket.send_until_refused(datagrams()) } else { 0 };
        let handed_over = now();
        for (place, ((seq, valid_until), _)) in batch.iter().enumerate() {
            if place >= sent {
                self.counts.lost += 1;
                self.report(StreamEvent::lost(only(seq)));
            } else if handed_over > valid_until {
                self.counts.late += 1;
                self.report(StreamEvent::Late(only(seq)));
            }
        }
        batch.clear();
        self.pay();
    }

    fn counts(&self) -> Handover {
        self.counts
    }
}

/// The frame for this event, if it has one.
fn body(event: &StreamEvent) -> Option<Body<'static>> {
    Some(match *event {
        // No message goes while frames are owed, so their ranges have no gaps.
        StreamEvent::Lost { ref among, .. } => Body::Lost(among.clone()),
        StreamEvent::Late(ref range) => Body::Late(range.clone()),
        StreamEvent::Connection(ConnectionEvent::NewEpoch(_)) => Body::NewEpoch,
        StreamEvent::Connection(ConnectionEvent::EpochEnded { next, clean, .. }) => {
            Body::EpochEnded { next, clean }
        }
        StreamEvent::Connection(ConnectionEvent::LinkDown) => Body::LinkDown,
        StreamEvent::Connection(ConnectionEvent::LinkUp) => Body::LinkUp,
        StreamEvent::Connection(ConnectionEvent::Alarm(_))
        | StreamEvent::Refused { .. }
        | StreamEvent::Dropped(_) => {
            return None;
        }
    })
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::time::Duration;

    use hawser_proto::{Seq, Time, TimeDelta};

    use super::*;
    use crate::log::Log;

    struct Bench {
        application: UdpSocket,
        egress: Egress,
        batch: Deliveries,
    }

    impl Bench {
        fn new() -> Self {
            let application = UdpSocket::bind(hawser_testkit::reserve_address()).unwrap();
            application.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
            let gateway =
                GatewaySettings { address: application.local_addr().unwrap(), framed: true };
            let log = Log::new().0.stream("crane", Vec::new());
            let egress = Egress::open(StreamId(1), gateway, log).unwrap();
            let mut bench = Self { application, egress, batch: Deliveries::default() };
            bench.begin(Epoch(5));
            bench.expect(Epoch(5), [Body::NewEpoch]);
            bench
        }

        fn begin(&mut self, epoch: Epoch) {
            self.egress.put(Event::Connection(ConnectionEvent::NewEpoch(epoch)), &mut self.batch);
        }

        fn deliver<'a>(&mut self, seq: u64, payload: &'a [u8], valid_until: Time) -> Body<'a> {
            let seq = Seq(seq);
            self.egress.put(Event::Delivered { seq, payload, valid_until }, &mut self.batch);
            Body::Message { seq, valid_until, payload }
        }

        fn expect<const N: usize>(&mut self, epoch: Epoch, bodies: [Body<'_>; N]) {
            self.egress.flush(&mut self.batch);
            let mut bytes = [0; 100];
            for body in bodies {
                let len = self.application.recv(&mut bytes).unwrap();
                assert_eq!(
                    Frame::parse(&bytes[..len]),
                    Ok(Frame { stream: StreamId(1), epoch, body })
                );
            }
        }
    }

    fn far_off() -> Time {
        now() + TimeDelta::from_secs(100)
    }

    #[test]
    fn a_message_that_ran_out_during_the_hand_over_is_reported_late_within_its_epoch() {
        let mut bench = Bench::new();
        let (stale, fresh) = (bench.deliver(0, b"old", now()), bench.deliver(1, b"new", far_off()));
        bench.begin(Epoch(6));
        bench.expect(Epoch(5), [stale, fresh, Body::Late(only(Seq(0)))]);
        bench.expect(Epoch(6), [Body::NewEpoch]);
    }

    #[test]
    fn what_cannot_be_handed_over_is_a_loss_in_its_place() {
        let mut bench = Bench::new();
        let first = bench.deliver(0, b"first", far_off());
        bench.deliver(1, &[0; MAX_DATAGRAM], far_off());
        bench.expect(Epoch(5), [first, Body::Lost(only(Seq(1)))]);

        let unreachable = "[::1]:9".parse().unwrap();
        let address = std::mem::replace(&mut bench.egress.gateway.address, unreachable);
        for seq in 2..5 {
            bench.deliver(seq, b"refused", far_off());
            bench.expect(Epoch(5), []);
        }
        bench.egress.gateway.address = address;
        let last = bench.deliver(5, b"last", far_off());
        bench.expect(Epoch(5), [Body::Lost(Seq(2)..Seq(5)), last]);
        assert_eq!(bench.egress.counts(), Handover { refused: 0, lost: 4, late: 0 });
    }
}
