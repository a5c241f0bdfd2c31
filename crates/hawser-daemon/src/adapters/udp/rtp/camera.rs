//! The camera's end of an RTP stream.

use std::io;
use std::net::SocketAddr;

use hawser::runtime::SendStream;
use hawser_io::{Datagram, Poller, Socket};
use hawser_proto::{Time, TimeDelta};

use super::packet::{self, is_rtcp, may_be_rtcp};
use super::send;
use crate::adapters::caller::Caller;
use crate::adapters::intake::Intake;
use crate::adapters::kept::KeptSockets;

/// A keyframe is a burst, so viewers that come closer together than this share the next one.
const KEYFRAMES_APART: TimeDelta = TimeDelta::from_millis(250);
const MOST_SOURCES: usize = 8;
/// A source has been replaced once so many packets of its payload type have come without one of its own.
const REPLACED_AFTER: u32 = 10_000;

pub struct Camera {
    /// At the gateway's second port.
    rtcp: Socket,
    pub has_rtcp: bool,
    /// Where the file says that the camera reads RTCP.
    stated: Option<SocketAddr>,
    /// Where its last RTCP came from, and to which port. It is never guessed, since a guess could reach any program.
    learnt: Option<(Caller, Port)>,
    /// The newest is first. Only the camera knows which is its video, so all are asked.
    sources: Vec<Source>,
    wants_keyframe: bool,
    next_request: Time,
    requests: u8,
}

struct Source {
    payload_type: u8,
    ssrc: [u8; 4],
    /// The packets of its type since its own last one.
    passed_by: u32,
}

#[derive(Clone, Copy)]
enum Port {
    Rtp,
    Rtcp,
}

impl Camera {
    pub fn bind(
        rtcp: SocketAddr,
        stated: Option<SocketAddr>,
        kept: &KeptSockets,
    ) -> io::Result<Self> {
        Ok(Self {
            rtcp: kept.take_or_bind(rtcp, &Intake::gateway_options())?,
            has_rtcp: false,
            stated,
            learnt: None,
            sources: Vec::new(),
            wants_keyframe: false,
            next_request: Time::default(),
            // A camera ignores a request with the number of the last, which may be from before a restart.
            requests: (hawser::now().as_nanos() >> 10) as u8,
        })
    }

    /// Set `has_rtcp` when `poller` reports `token`. So the RTP packets cost no second read.
    pub fn watch(&self, poller: &Poller, token: u64) -> io::Result<()> {
        poller.add(&self.rtcp, token)
    }

    pub fn unwatch(&self, poller: &Poller) {
        poller.remove(&self.rtcp).ok();
    }

    /// It must not be watched.
    pub fn release(self, kept: &KeptSockets) {
        kept.offer(self.rtcp);
    }

    /// Takes note of a datagram at the gateway's first port.
    pub fn note(&mut self, datagram: &Datagram<'_>) {
        if is_rtcp(datagram.bytes) {
            if is_cameras(&self.sources, datagram.bytes) {
                self.learnt = Some((Caller::of(datagram), Port::Rtp));
            }
        } else if let Some(own @ (payload_type, ssrc)) = source_of(datagram.bytes) {
            if !has(&self.sources, own) {
                self.sources.retain(|it| it.ssrc != ssrc);
                if self.sources.len() == MOST_SOURCES {
                    let stalest = (0..MOST_SOURCES).max_by_key(|&it| self.sources[it].passed_by);
                    self.sources.remove(stalest.unwrap_or_default());
                }
                self.sources.insert(0, Source { payload_type, ssrc, passed_by: 0 });
            }
            for it in self.sources.iter_mut().filter(|it| it.payload_type == payload_type) {
                it.passed_by = if it.ssrc == ssrc { 0 } else { it.passed_by + 1 };
            }
            self.sources.retain(|it| it.passed_by < REPLACED_AFTER);
        }
    }

    /// Sends what waits at the second port.
    pub fn read(&mut self, intake: &mut Intake, stream: &mut SendStream<'_>) {
        if !std::mem::take(&mut self.has_rtcp) {
            return;
        }
        // That is known only of the first port.
        let empty_at = stream.empty_at.take();
        intake.read(&mut self.rtcp, stream, |datagram, submit| {
            // ffmpeg sends the ends of its pictures here if their payload type looks like RTCP.
            if source_of(datagram.bytes).is_some_and(|it| has(&self.sources, it))
                || packet::only_looks_like_rtcp(datagram.bytes)
            {
                submit.send(datagram.bytes);
            } else if may_be_rtcp(datagram.bytes) {
                if is_cameras(&self.sources, datagram.bytes) {
                    self.learnt = Some((Caller::of(&datagram), Port::Rtcp));
                }
                match is_rtcp(datagram.bytes) {
                    true => submit.send(datagram.bytes),
                    false => submit.send(&packet::with_report(datagram.bytes)),
                };
            }
        });
        stream.empty_at = empty_at;
    }

    /// A new epoch's receiver has had none of the earlier keyframes, so it does not wait.
    pub fn begin_epoch(&mut self) {
        (self.wants_keyframe, self.next_request) = (true, Time::default());
    }

    pub(super) fn pass(&mut self, rtp: &Socket, message: &[u8]) -> bool {
        if message.is_empty() {
            self.wants_keyframe = true;
            self.poll(rtp);
            return true;
        }
        // A camera that sends no RTCP is taken to read none, and that is no loss.
        let listens = self.stated.is_some() || self.learnt.is_some();
        may_be_rtcp(message) && (!listens || self.send(rtp, message))
    }

    /// Sends the request for a keyframe, if one is due. It waits until the camera is known.
    pub fn poll(&mut self, rtp: &Socket) {
        if self.wants_keyframe
            && !self.sources.is_empty()
            && let now = hawser::now()
            && now >= self.next_request
            && self
                .sources
                .iter()
                .all(|it| self.send(rtp, &packet::keyframe_request(it.ssrc, self.requests)))
        {
            (self.wants_keyframe, self.next_request) = (false, now + KEYFRAMES_APART);
            self.requests = self.requests.wrapping_add(1);
        }
    }

    fn send(&self, rtp: &Socket, packet: &[u8]) -> bool {
        match (self.stated, self.learnt) {
            (Some(to), _) => send(&self.rtcp, (to, packet).into()),
            (_, Some((it, Port::Rtp))) => send(rtp, it.answer(packet)),
            (_, Some((it, Port::Rtcp))) => send(&self.rtcp, it.answer(packet)),
            (None, None) => false,
        }
    }
}

fn has(sources: &[Source], source: (u8, [u8; 4])) -> bool {
    sources.iter().any(|it| (it.payload_type, it.ssrc) == source)
}

/// Whether this RTCP is not that of another viewer, which may report to the camera's group.
fn is_cameras(sources: &[Source], rtcp: &[u8]) -> bool {
    rtcp[1] == packet::SENDER_REPORT
        || sources.is_empty()
        || sources.iter().any(|it| rtcp.get(4..8) == Some(&it.ssrc))
}

/// An RTP packet's payload type and SSRC.
fn source_of(bytes: &[u8]) -> Option<(u8, [u8; 4])> {
    packet::position(bytes).map(|it| (bytes[1] & 0x7f, it.source))
}

#[cfg(test)]
mod tests {
    use hawser_io::Options;

    use super::*;

    #[test]
    fn a_report_for_a_camera_that_sends_no_rtcp_is_no_loss() {
        let any = SocketAddr::from(([127, 0, 0, 1], 0));
        let rtp = Socket::bind(any, &Options::default()).unwrap();
        assert!(
            Camera::bind(any, None, &KeptSockets::default())
                .unwrap()
                .pass(&rtp, b"\x80\xc9\0\x01PLAY")
        );
    }
}
