//! Which buffer each sink has come to, and how much later the elements before it make timestamps.

use std::sync::Arc;

use gst::ClockTime;
use gst::glib::WeakRef;
use gst::prelude::*;
use gst_base::BaseSink;
use gst_base::prelude::*;
use parking_lot::Mutex;

#[derive(Default)]
pub struct Progress(Mutex<Vec<Followed>>);

struct Followed {
    sink: WeakRef<BaseSink>,
    /// What a probe last saw enter a sink that keeps no last sample.
    probed: Option<Arc<Mutex<Option<Reached>>>>,
    /// The buffer from which `shift` is measured.
    measured: Option<Reached>,
    /// How far that lay ahead of the newest that had left the source. A demuxer makes it over zero.
    shift: ClockTime,
}

/// A sink's last buffer, in running time.
#[derive(Clone, Copy, PartialEq)]
struct Reached {
    start: ClockTime,
    duration: ClockTime,
}

impl Reached {
    fn new(buffer: &gst::BufferRef, segment: &gst::Segment) -> Option<Self> {
        let start = segment.downcast_ref::<ClockTime>()?.to_running_time(buffer.pts()?)?;
        Some(Self { start, duration: buffer.duration().unwrap_or_default() })
    }
}

impl Progress {
    /// `newest` is the timestamp of the last buffer that has left the source.
    pub fn follow(&self, sink: &BaseSink, newest: ClockTime) {
        self.with(sink, |it, reached| {
            if let Some(reached) = reached
                && it.measured.replace(reached) != Some(reached)
            {
                it.shift = reached.start.saturating_sub(newest);
            }
        })
    }

    /// It may still hold the buffer that left the source with this timestamp, but is done with all before.
    pub fn last_timestamp(&self, sink: &BaseSink) -> Option<ClockTime> {
        self.with(sink, |it, reached| Some(reached?.start.saturating_sub(it.shift)))
    }

    /// By at least so much, the sink will get a later timestamp for a buffer that leaves the source with this one.
    pub fn shift(&self, sink: &BaseSink, timestamp: ClockTime) -> ClockTime {
        self.with(sink, |it, _| match it.measured {
            // Timestamps that an element makes follow one another.
            Some(Reached { start, duration }) if !it.shift.is_zero() => {
                it.shift.max(start.saturating_add(duration).saturating_sub(timestamp))
            }
            _ => ClockTime::ZERO,
        })
    }

    fn with<T>(&self, sink: &BaseSink, act: impl FnOnce(&mut Followed, Option<Reached>) -> T) -> T {
        let mut all = self.0.lock();
        let index = all.iter().position(|it| it.sink.upgrade().as_ref() == Some(sink));
        let index = index.unwrap_or_else(|| {
            all.retain(|it| it.sink.upgrade().is_some());
            all.push(Followed::new(sink));
            all.len() - 1
        });
        let reached = all[index].reached(sink);
        act(&mut all[index], reached)
    }
}

impl Followed {
    fn new(sink: &BaseSink) -> Self {
        Self { sink: sink.downgrade(), probed: None, measured: None, shift: ClockTime::ZERO }
    }

    fn reached(&mut self, sink: &BaseSink) -> Option<Reached> {
        if self.probed.is_none() && sink.property("enable-last-sample") {
            let sample = sink.last_sample()?;
            return Reached::new(sample.buffer()?, sample.segment()?);
        }
        *self.probed.get_or_insert_with(|| probe(sink)).lock()
    }
}

fn probe(sink: &BaseSink) -> Arc<Mutex<Option<Reached>>> {
    let last = Arc::new(Mutex::new(None));
    let (kinds, noted) = (gst::PadProbeType::BUFFER | gst::PadProbeType::BUFFER_LIST, last.clone());
    sink.sink_pad().add_probe(kinds, move |pad, info| {
        let first = info.buffer().map(|it| &**it).or_else(|| info.buffer_list()?.iter().next());
        let event = pad.sticky_event::<gst::event::Segment>(0);
        *noted.lock() = first.zip(event).and_then(|(it, event)| Reached::new(it, event.segment()));
        gst::PadProbeReturn::Ok
    });
    last
}
