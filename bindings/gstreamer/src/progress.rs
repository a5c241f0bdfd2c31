//! Which buffer each sink has come to.

use std::sync::Arc;

use gst::glib::WeakRef;
use gst::prelude::*;
use gst_base::BaseSink;
use gst_base::prelude::*;
use parking_lot::Mutex;

type Timestamp = Arc<Mutex<Option<gst::ClockTime>>>;

/// Has the sinks that keep no last sample, each with what a probe last saw enter it.
#[derive(Default)]
pub struct Progress(Mutex<Vec<(WeakRef<BaseSink>, Timestamp)>>);

impl Progress {
    pub fn follow(&self, sink: &BaseSink) {
        if sink.property("enable-last-sample") || self.probed(sink).is_some() {
            return;
        }
        let last = Timestamp::default();
        self.0.lock().retain(|it| Arc::strong_count(&it.1) > 1);
        self.0.lock().push((sink.downgrade(), last.clone()));
        let kinds = gst::PadProbeType::BUFFER | gst::PadProbeType::BUFFER_LIST;
        sink.sink_pad().add_probe(kinds, move |_, info| {
            let first = info.buffer().map(|it| &**it).or_else(|| info.buffer_list()?.iter().next());
            *last.lock() = first.and_then(|it| it.pts());
            gst::PadProbeReturn::Ok
        });
    }

    /// It may still hold this buffer, but is done with all before.
    pub fn last_timestamp(&self, sink: &BaseSink) -> Option<gst::ClockTime> {
        match self.probed(sink) {
            Some(last) => *last.lock(),
            None => sink.last_sample()?.buffer()?.pts(),
        }
    }

    fn probed(&self, sink: &BaseSink) -> Option<Timestamp> {
        let all = self.0.lock();
        all.iter().find(|it| it.0.upgrade().as_ref() == Some(sink)).map(|it| it.1.clone())
    }
}
