//! Which buffer each sink has come to, and for how much longer it holds the source's thread than timestamps say.

use std::sync::Arc;
use std::thread::{self, ThreadId};

use gst::ClockTime;
use gst::glib::WeakRef;
use gst::prelude::*;
use gst_base::BaseSink;
use gst_base::prelude::*;
use parking_lot::Mutex;

/// The source's streaming thread, and the timestamp of the buffer that it pushes.
type Push = Arc<Mutex<Option<(ThreadId, ClockTime)>>>;

#[derive(Default)]
pub struct Progress {
    push: Push,
    sinks: Mutex<Vec<Followed>>,
}

struct Followed {
    sink: WeakRef<BaseSink>,
    probe: Option<gst::PadProbeId>,
    last: Arc<Mutex<Option<Reached>>>,
}

/// A sink's last buffer, in running time.
#[derive(Clone, Copy)]
struct Reached {
    start: ClockTime,
    duration: ClockTime,
    /// How far it lay ahead of the buffer that the source was pushing, as behind a demuxer. It is zero for one from
    /// another thread, such as a mixer's, which says nothing about this source.
    ahead: ClockTime,
}

impl Progress {
    /// Call it on the streaming thread, as a buffer with this timestamp leaves.
    pub fn note_push(&self, timestamp: ClockTime) {
        *self.push.lock() = Some((thread::current().id(), timestamp));
    }

    /// The running time of its last buffer. It may still hold that one, but is done with all before.
    pub fn reached(&self, sink: &BaseSink) -> Option<ClockTime> {
        self.last(sink).map(|it| it.start)
    }

    /// How much longer than this timestamp says the sink may have held the source's thread.
    pub fn hold(&self, sink: &BaseSink, timestamp: ClockTime) -> ClockTime {
        match self.last(sink) {
            // Timestamps that an element makes follow one another.
            Some(Reached { start, duration, ahead }) if !ahead.is_zero() => {
                ahead.max(start.saturating_add(duration).saturating_sub(timestamp))
            }
            _ => ClockTime::ZERO,
        }
    }

    pub fn forget(&self) {
        self.sinks.lock().clear();
        self.push.lock().take();
    }

    /// The first call begins to follow the sink.
    fn last(&self, sink: &BaseSink) -> Option<Reached> {
        let mut all = self.sinks.lock();
        if let Some(followed) = all.iter().find(|it| it.sink.upgrade().as_ref() == Some(sink)) {
            return *followed.last.lock();
        }
        all.retain(|it| it.sink.upgrade().is_some());
        all.push(Followed::new(sink, self.push.clone()));
        None
    }
}

impl Followed {
    fn new(sink: &BaseSink, push: Push) -> Self {
        let last = Arc::new(Mutex::new(None));
        let noted = last.clone();
        let kinds = gst::PadProbeType::BUFFER | gst::PadProbeType::BUFFER_LIST;
        let probe = sink.sink_pad().add_probe(kinds, move |pad, info| {
            let pushed = push.lock().filter(|it| it.0 == thread::current().id()).map(|it| it.1);
            *noted.lock() = Reached::new(pad, info, pushed);
            gst::PadProbeReturn::Ok
        });
        Self { sink: sink.downgrade(), probe, last }
    }
}

impl Drop for Followed {
    fn drop(&mut self) {
        if let Some((sink, probe)) = self.sink.upgrade().zip(self.probe.take()) {
            sink.sink_pad().remove_probe(probe);
        }
    }
}

impl Reached {
    fn new(pad: &gst::Pad, info: &gst::PadProbeInfo, pushed: Option<ClockTime>) -> Option<Self> {
        let buffer = info.buffer().map(|it| &**it).or_else(|| info.buffer_list()?.iter().next())?;
        let event = pad.sticky_event::<gst::event::Segment>(0)?;
        let start = event.segment().downcast_ref::<ClockTime>()?.to_running_time(buffer.pts()?)?;
        let ahead = pushed.map_or(ClockTime::ZERO, |it| start.saturating_sub(it));
        Some(Self { start, duration: buffer.duration().unwrap_or_default(), ahead })
    }
}
