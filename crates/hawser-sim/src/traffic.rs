//! When each stream's application sends, and how much.

use std::collections::VecDeque;

use fastrand::Rng;

use crate::scenario::{Scenario, Shape, StreamRef, TrafficKeys};
use crate::time::{self, MILLI, Nanos};

const CONTROL_SHARE: f64 = 0.1;
const CONTROL_BYTES: usize = 96;
const SHORTEST_VIDEO_BYTES: usize = 32;
/// How long an encoder takes to follow a target rate, and the least share of its full rate.
const ENCODER_DELAY: Nanos = 100 * MILLI;
const LEAST_FRAME_SHARE: f64 = 0.1;

/// One message that an application is to send.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Message {
    /// When. The messages of a frame share one time.
    pub at: Nanos,
    /// Its size.
    pub len: usize,
}

/// One stream's messages, in order, until the scenario's traffic stops.
#[derive(Clone, Debug)]
pub struct Traffic {
    rng: Rng,
    end: Nanos,
    /// Steady messages, or a console's control messages.
    ticks: Ticker,
    tick_bytes: (usize, usize),
    video: Option<Video>,
    cycle: Option<OnOffCycle>,
    /// The next message, if it has been drawn.
    peeked: Option<Message>,
}

impl Traffic {
    /// The traffic of `stream`.
    pub fn new(scenario: &Scenario, stream: impl Into<StreamRef>) -> Self {
        let stream = stream.into();
        let mut rng = scenario.seed_for("traffic", stream).rng();
        let keys = scenario.stream(stream).traffic;
        let (pps, tick_bytes, video) = match keys.shape {
            Shape::Steady => (keys.pps, (keys.min_bytes.unwrap_or(keys.bytes), keys.bytes), None),
            Shape::Console => {
                let video = Video::new(keys, &mut rng);
                (keys.pps * CONTROL_SHARE, (CONTROL_BYTES, CONTROL_BYTES), Some(video))
            }
        };
        let cycle = keys.on_s.zip(keys.off_s).map(|(on, off)| {
            let period = time::seconds(on + off);
            OnOffCycle { on: time::seconds(on), period, phase: rng.u64(..period) }
        });
        let ticks = Ticker::new(pps, &mut rng);
        let until = scenario.group(stream.main).until_s.map_or(Nanos::MAX, time::seconds);
        let end = scenario.traffic_end().min(until);
        Self { rng, end, ticks, tick_bytes, video, cycle, peeked: None }
    }

    /// The next message, which stays the next.
    pub fn peek(&mut self) -> Option<Message> {
        self.peeked = self.next();
        self.peeked
    }

    /// Takes the next message, if it is due by `time`.
    pub fn next_by(&mut self, time: Nanos) -> Option<Message> {
        self.peek().filter(|message| message.at <= time).and_then(|_| self.peeked.take())
    }

    /// Whether it follows a target rate.
    pub fn adapts(&self) -> bool {
        self.video.as_ref().is_some_and(|video| video.adapts)
    }

    /// The transport gave this target at the time `at`. Only a stream that `adapts` follows it.
    pub fn set_target(&mut self, at: Nanos, bits_per_second: u64) {
        let control_rate = CONTROL_BYTES as f64 * 8e9 / self.ticks.interval;
        if let Some(video) = self.video.as_mut().filter(|video| video.adapts) {
            let share = (bits_per_second as f64 - control_rate) / video.full_rate();
            video.next_shares.push_back((at + ENCODER_DELAY, share.clamp(LEAST_FRAME_SHARE, 1.0)));
        }
    }

    fn next_if_always_on(&mut self) -> Message {
        match &mut self.video {
            Some(video) => match video.next_by(self.ticks.peek(), &mut self.rng) {
                Some(message) => message,
                None => self.tick(),
            },
            None => self.tick(),
        }
    }

    fn tick(&mut self) -> Message {
        let (least, most) = self.tick_bytes;
        let mut len = most;
        if least < most {
            // Log-uniform and a little too wide, so that both extremes are common.
            let (low, high) = (((least + 1) as f64).ln(), ((most + 1) as f64).ln());
            let drawn = (low + (high - low) * (self.rng.f64() * 1.04 - 0.02)).exp();
            len = (drawn as usize).saturating_sub(1).clamp(least, most);
        }
        Message { at: self.ticks.take(), len }
    }
}

impl Iterator for Traffic {
    type Item = Message;

    fn next(&mut self) -> Option<Message> {
        if self.peeked.is_some() {
            return self.peeked.take();
        }
        loop {
            let message = self.next_if_always_on();
            if message.at >= self.end {
                return None;
            }
            if self.cycle.is_none_or(|cycle| (message.at + cycle.phase) % cycle.period < cycle.on) {
                return Some(message);
            }
        }
    }
}

/// Sending and silence, by turns.
#[derive(Clone, Copy, Debug)]
struct OnOffCycle {
    on: Nanos,
    period: Nanos,
    phase: Nanos,
}

/// Evenly spaced beats at a random phase.
#[derive(Clone, Debug)]
struct Ticker {
    interval: f64,
    phase: f64,
    beats: u64,
}

impl Ticker {
    fn new(per_second: f64, rng: &mut Rng) -> Self {
        Self { interval: 1e9 / per_second, phase: rng.f64(), beats: 0 }
    }

    fn peek(&self) -> Nanos {
        ((self.beats as f64 + self.phase) * self.interval) as Nanos
    }

    fn take(&mut self) -> Nanos {
        let at = self.peek();
        self.beats += 1;
        at
    }
}

/// A console's cameras, which take turns.
#[derive(Clone, Debug)]
struct Video {
    frames: Ticker,
    mean_messages: f64,
    bytes: usize,
    /// One for each camera, or none.
    keyframes: Vec<Ticker>,
    keyframe_times: f64,
    frame_at: Nanos,
    left_in_frame: u64,
    adapts: bool,
    /// The frames' size as a share of the full size, and the shares to come, with their times.
    share: f64,
    next_shares: VecDeque<(Nanos, f64)>,
}

impl Video {
    fn new(keys: &TrafficKeys, rng: &mut Rng) -> Self {
        let cameras = keys.cameras.unwrap_or(4);
        let frames_per_second = cameras as f64 * keys.fps.unwrap_or(60.0);
        let keyframes = (0..cameras).filter_map(|_| keys.keyframe_every_s);
        Self {
            keyframes: keyframes.map(|every| Ticker::new(1.0 / every, rng)).collect(),
            keyframe_times: keys.keyframe_times.unwrap_or(3.0),
            frames: Ticker::new(frames_per_second, rng),
            mean_messages: keys.pps * (1.0 - CONTROL_SHARE) / frames_per_second,
            bytes: keys.bytes,
            frame_at: 0,
            left_in_frame: 0,
            adapts: keys.adapts,
            share: 1.0,
            next_shares: VecDeque::new(),
        }
    }

    /// In bits a second, with keyframes. A frame's last message is counted as a full one, so that the
    /// frames shrink in proportion to the target.
    fn full_rate(&self) -> f64 {
        let keyframes: f64 = self.keyframes.iter().map(|it| 1e9 / it.interval).sum();
        let frames = 1e9 / self.frames.interval + keyframes * (self.keyframe_times - 1.0);
        frames * self.mean_messages * self.bytes as f64 * 8.0
    }

    /// The next message, unless it comes after `limit`.
    fn next_by(&mut self, limit: Nanos, rng: &mut Rng) -> Option<Message> {
        while self.left_in_frame == 0 {
            if self.frames.peek() > limit {
                return None;
            }
            self.start_frame(rng);
        }
        self.left_in_frame -= 1;
        let least = if self.left_in_frame == 0 { SHORTEST_VIDEO_BYTES } else { self.bytes };
        Some(Message { at: self.frame_at, len: rng.usize(least..=self.bytes) })
    }

    fn start_frame(&mut self, rng: &mut Rng) {
        let camera = self.frames.beats as usize % self.keyframes.len().max(1);
        self.frame_at = self.frames.take();
        while let Some((_, share)) = self.next_shares.pop_front_if(|(at, _)| *at <= self.frame_at) {
            self.share = share;
        }
        let mean_messages = self.mean_messages * self.share;
        let mut messages = mean_messages * (0.5 + rng.f64());
        if let Some(keyframes) = self.keyframes.get_mut(camera)
            && keyframes.peek() <= self.frame_at
        {
            keyframes.take();
            messages *= self.keyframe_times;
        }
        // Rounding to the nearest would bias the rate of very small frames.
        let rounding = if mean_messages < 4.0 { rng.f64() } else { 0.5 };
        self.left_in_frame = (messages + rounding) as u64;
    }
}
