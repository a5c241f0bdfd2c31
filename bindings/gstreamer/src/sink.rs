//! `hawsersink`: sends each buffer as one message.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use gst::glib::{self, ParamSpec};
use gst::prelude::*;
use gst_base::prelude::*;
use gst_base::subclass::prelude::*;
use hawser::{Direction, Event, MAX_MESSAGE, Receiver, SendError, Sender};
use parking_lot::Mutex;

use crate::encoder::{DEFAULT_SHARE, Encoder};
use crate::location::{Lease, Location, cannot_start, checked};
use crate::{HawserSink, LOG, pad_template, post_numbers, report};

#[derive(Default)]
pub struct Sink {
    location: Mutex<Location>,
    encoder_name: Mutex<Option<String>>,
    /// One of those two has been set since the start.
    has_new_settings: AtomicBool,
    /// There is none until the application sets it.
    share: Mutex<Option<f64>>,
    /// No property needs this lock, so a handler of a notification may read them all.
    running: Mutex<Option<Running>>,
    target_rate: AtomicU64,
    dropped: AtomicU64,
}

struct Running {
    sender: Sender,
    events: Receiver,
    encoder: Option<Encoder>,
    lease: Lease,
}

impl Sink {
    fn share(&self) -> f64 {
        self.share.lock().unwrap_or(DEFAULT_SHARE)
    }

    fn handle(&self, event: Event, encoder: Option<&Encoder>) {
        let element = self.obj();
        report(element.upcast_ref(), &event);
        match event {
            Event::TargetRate(target) => {
                self.target_rate.store(target.bits_per_second, Relaxed);
                let rate = target.bits_per_second as f64 * self.share();
                encoder.into_iter().for_each(|it| it.follow(rate));
                element.notify("target-rate");
            }
            Event::Shed { among, count, .. } => {
                self.dropped.fetch_add(count, Relaxed);
                post_numbers(element.upcast_ref(), "hawser-shed", among, count);
            }
            // The receiver has missed all that came before, so it cannot decode until a key frame.
            Event::NewEpoch(_) => {
                let request = gst::Structure::builder("GstForceKeyUnit").field("all-headers", true);
                element.sink_pad().push_event(gst::event::CustomUpstream::new(request.build()));
            }
            _ => {}
        }
    }
}

impl BaseSinkImpl for Sink {
    fn start(&self) -> Result<(), gst::ErrorMessage> {
        self.has_new_settings.store(false, Relaxed);
        let (element, location) = (self.obj(), self.location.lock().clone());
        let name = self.encoder_name.lock().clone();
        let encoder = name.map(|name| Encoder::find(element.upcast_ref(), &name));
        let encoder = encoder.transpose().map_err(cannot_start)?;
        let (lease, stream) =
            location.open(element.upcast_ref(), Direction::Send).map_err(cannot_start)?;
        let (sender, events) =
            (stream.sender().map_err(cannot_start)?, stream.events().map_err(cannot_start)?);
        *self.running.lock() = Some(Running { sender, events, encoder, lease });
        Ok(())
    }

    fn stop(&self) -> Result<(), gst::ErrorMessage> {
        let running = self.running.lock().take();
        if let Some(Running { sender, events, encoder, lease }) = running {
            encoder.iter().for_each(Encoder::restore);
            drop(events);
            lease.end_epoch_of(sender.stream());
        }
        self.target_rate.store(0, Relaxed);
        Ok(())
    }

    fn render(&self, buffer: &gst::Buffer) -> Result<gst::FlowSuccess, gst::FlowError> {
        let mut running = self.running.lock();
        let Running { sender, events, encoder, .. } =
            running.as_mut().ok_or(gst::FlowError::Flushing)?;
        let outcome =
            sender.send_or_shed(&buffer.map_readable().map_err(|_| gst::FlowError::Error)?);
        while let Ok(event) = events.try_recv() {
            self.handle(event, encoder.as_ref());
        }
        let reason = match outcome {
            Ok(_) => return Ok(gst::FlowSuccess::Ok),
            Err(SendError::TooLong) => format!(
                "a buffer of {} bytes is over the limit of {MAX_MESSAGE}; put a payloader such as \
                rtph264pay before this element",
                buffer.size()
            ),
            Err(error @ SendError::Closed) => error.to_string(),
            // A live pipeline must go on while the peer is away.
            Err(error) => {
                gst::debug!(LOG, imp = self, "dropped a buffer: {error}");
                self.dropped.fetch_add(1, Relaxed);
                return Ok(gst::FlowSuccess::Ok);
            }
        };
        gst::element_imp_error!(self, gst::ResourceError::Write, ("{reason}"));
        Err(gst::FlowError::Error)
    }
}

impl ObjectImpl for Sink {
    fn constructed(&self) {
        self.parent_constructed();
        // Sending takes no time, so it must not add to the latency of the pipeline's other sinks.
        self.obj().set_property("processing-deadline", 0u64);
    }

    fn properties() -> &'static [ParamSpec] {
        static PROPERTIES: LazyLock<Vec<ParamSpec>> = LazyLock::new(|| {
            let figure =
                |name, blurb| glib::ParamSpecUInt64::builder(name).blurb(blurb).read_only().build();
            // In the simulator, with video that followed the rate as a named encoder does, 99.7% of
            // the frames were whole on two radios of 4 Mbit/s, at 1.6 Mbit/s of video. It is off by
            // default, because the sink cannot know which element it may steer. Name one wherever
            // the paths can carry less than the video. See journal/decisions/target-rate.md.
            let encoder = glib::ParamSpecString::builder("encoder")
                .blurb("The name of an encoder whose `bitrate` is to follow the target rate, up to its own value")
                .mutable_ready();
            let share = glib::ParamSpecDouble::builder("share")
                .blurb("The share of the target rate that the encoder gets")
                .minimum(0.1)
                .maximum(1.0)
                .default_value(DEFAULT_SHARE)
                .mutable_ready();
            let own = [
                encoder.build(),
                share.build(),
                figure(
                    "target-rate",
                    "The most to send, in bits per second; zero until it is known",
                ),
                figure(
                    "dropped",
                    "Buffers that were not sent, for want of a peer or of room on the paths",
                ),
            ];
            Location::properties().into_iter().chain(own).collect()
        });
        &PROPERTIES
    }

    fn set_property(&self, _: usize, value: &glib::Value, property: &ParamSpec) {
        let set = |field: &mut Option<String>| {
            let old = std::mem::replace(field, checked(value));
            self.has_new_settings.fetch_or(old != *field, Relaxed);
        };
        match property.name() {
            "encoder" => set(&mut self.encoder_name.lock()),
            "share" => *self.share.lock() = Some(checked(value)),
            _ => set(self.location.lock().field(property)),
        }
    }

    fn property(&self, _: usize, property: &ParamSpec) -> glib::Value {
        match property.name() {
            "encoder" => self.encoder_name.lock().to_value(),
            "share" => self.share().to_value(),
            "target-rate" => self.target_rate.load(Relaxed).to_value(),
            "dropped" => self.dropped.load(Relaxed).to_value(),
            _ => self.location.lock().field(property).to_value(),
        }
    }
}

impl ElementImpl for Sink {
    /// A base sink starts on its way to `READY`, and its properties may still change there.
    fn change_state(
        &self,
        change: gst::StateChange,
    ) -> Result<gst::StateChangeSuccess, gst::StateChangeError> {
        if change == gst::StateChange::ReadyToPaused
            && (self.has_new_settings.load(Relaxed) || self.running.lock().is_none())
            && let Err(error) = self.stop().and_then(|()| self.start())
        {
            self.post_error_message(error);
            return Err(gst::StateChangeError);
        }
        self.parent_change_state(change)
    }

    /// A base sink holds each buffer until its timestamp plus the pipeline's latency, so this one never learns
    /// that latency. A live buffer's timestamp has passed, so it leaves at once, and a file is still paced.
    fn send_event(&self, event: gst::Event) -> bool {
        match event.type_() {
            gst::EventType::Latency => self.obj().sink_pad().push_event(event),
            _ => self.parent_send_event(event),
        }
    }

    fn metadata() -> Option<&'static gst::subclass::ElementMetadata> {
        static METADATA: LazyLock<gst::subclass::ElementMetadata> = LazyLock::new(|| {
            let about = "Sends buffers over several lossy paths at once, each within a deadline";
            gst::subclass::ElementMetadata::new("Hawser sink", "Sink/Network", about, "Hawser")
        });
        Some(&METADATA)
    }

    fn pad_templates() -> &'static [gst::PadTemplate] {
        static TEMPLATES: LazyLock<[gst::PadTemplate; 1]> =
            LazyLock::new(|| [pad_template("sink", gst::PadDirection::Sink)]);
        &*TEMPLATES
    }
}

impl GstObjectImpl for Sink {}

#[glib::object_subclass]
impl ObjectSubclass for Sink {
    const NAME: &'static str = "GstHawserSink";
    type Type = HawserSink;
    type ParentType = gst_base::BaseSink;
}
