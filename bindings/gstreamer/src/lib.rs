//! The GStreamer plugin `hawser`. `docs/gstreamer.md` is the guide.
//!
//! One buffer is one message, as with `udpsink` and `udpsrc`. So RTP payloaders work as they are, and
//! the other end may also be a UDP gateway or any program that links the library.

mod encoder;
mod latency;
mod location;
mod progress;
mod reader;
mod sink;
mod source;

use std::ops::Range;
use std::sync::LazyLock;

use gst::glib;
use gst::prelude::*;

glib::wrapper! {
    /// The element `hawsersink`.
    pub struct HawserSink(ObjectSubclass<sink::Sink>)
        @extends gst_base::BaseSink, gst::Element, gst::Object;
}

glib::wrapper! {
    /// The element `hawsersrc`.
    pub struct HawserSrc(ObjectSubclass<source::Source>)
        @extends gst_base::PushSrc, gst_base::BaseSrc, gst::Element, gst::Object;
}

static LOG: LazyLock<gst::DebugCategory> = LazyLock::new(|| {
    gst::DebugCategory::new("hawser", gst::DebugColorFlags::empty(), Some("Hawser's events"))
});

fn register(plugin: &gst::Plugin) -> Result<(), glib::BoolError> {
    gst::Element::register(Some(plugin), "hawsersink", gst::Rank::NONE, HawserSink::static_type())?;
    gst::Element::register(Some(plugin), "hawsersrc", gst::Rank::NONE, HawserSrc::static_type())
}

/// The one pad of either element, which takes any caps.
fn pad_template(name: &str, direction: gst::PadDirection) -> gst::PadTemplate {
    gst::PadTemplate::new(name, direction, gst::PadPresence::Always, &gst::Caps::new_any())
        .expect("the template is valid")
}

/// Tells the application of numbered messages: `hawser-lost`, `hawser-late` or `hawser-shed`.
fn post_numbers(element: &gst::Element, name: &str, among: Range<u64>, count: u64) {
    post(element, numbers(name, among, count));
}

/// The same for all these numbers of an epoch before the present one.
fn post_earlier(element: &gst::Element, name: &str, these: Range<u64>) {
    post(element, numbers(name, these.clone(), these.end - these.start).field("earlier", true));
}

fn numbers(name: &str, among: Range<u64>, count: u64) -> gst::structure::Builder {
    gst::Structure::builder(name)
        .field("first", among.start)
        .field("last", among.end - 1)
        .field("count", count)
}

fn post(element: &gst::Element, numbers: gst::structure::Builder) {
    // It fails only if the element is in no pipeline, and then nobody listens.
    element.post_message(gst::message::Element::builder(numbers.build()).src(element).build()).ok();
}

/// Handles the events that mean the same at both elements.
fn report(element: &gst::Element, event: &hawser::Event) {
    gst::info!(LOG, obj = element, "{event:?}");
    match event {
        hawser::Event::Alarm(alarm) => warn(element, alarm),
        hawser::Event::Refused => warn(element, hawser::SendError::Refused),
        hawser::Event::LinkDown => warn(element, "the peer is not heard on any path"),
        _ => {}
    }
}

fn warn(element: &gst::Element, text: impl std::fmt::Display) {
    gst::element_warning!(element, gst::ResourceError::Failed, ("{text}"));
}

mod entry_point {
    use super::register;

    gst::plugin_define!(
        hawser,
        "Low-delay streams over several lossy paths, with FEC",
        register,
        env!("CARGO_PKG_VERSION"),
        "MIT/X11",
        env!("CARGO_PKG_NAME"),
        "Hawser",
        "Unknown package origin"
    );
}
