//! Makes an encoder follow a stream's target rate.

use gst::glib;
use gst::prelude::*;

/// The share of the target rate that the encoder gets by default. The target is a mean rate, but a frame is a
/// burst, and needs every one of its packets in time. See `journal/decisions/target-rate.md`.
pub const DEFAULT_SHARE: f64 = 0.65;

/// An element whose property `bitrate` is in kbit/s.
pub struct Encoder {
    element: glib::WeakRef<gst::Element>,
    /// The rate that the application gave it, in kbit/s. It is put back at the end.
    ceiling: u32,
    least: u32,
}

impl Encoder {
    /// Finds the element of this name in the pipeline of `sink`.
    pub fn find(sink: &gst::Element, name: &str) -> Result<Self, String> {
        let bin = sink.parent().and_downcast::<gst::Bin>();
        let element = bin.and_then(|bin| bin.by_name_recurse_up(name));
        let element = element.ok_or(format!("encoder: the pipeline has no element `{name}`"))?;
        // Some encoders count in bit/s, and only the property's description tells them apart.
        let is_in_kbit = |property: &glib::ParamSpecUInt| {
            let blurb = property.upcast_ref().blurb().unwrap_or_default().to_lowercase();
            blurb.contains("kbit") || blurb.contains("kbps")
        };
        let property = element.find_property("bitrate").and_then(|it| it.downcast().ok());
        let property = property.filter(is_in_kbit);
        let remedy = "have the application set its rate from `target-rate`";
        let property =
            property.ok_or(format!("encoder: `{name}` has no `bitrate` in kbit/s; {remedy}"))?;
        // Zero often means that the encoder chooses.
        let (ceiling, least) = (element.property("bitrate"), property.minimum().max(1));
        if ceiling < least {
            return Err(format!(
                "encoder: set the `bitrate` of `{name}` to the most that it may use"
            ));
        }
        Ok(Self { element: element.downgrade(), ceiling, least })
    }

    pub fn follow(&self, bits_per_second: f64) {
        self.set(((bits_per_second / 1e3) as u32).clamp(self.least, self.ceiling));
    }

    pub fn restore(&self) {
        self.set(self.ceiling);
    }

    fn set(&self, kbit: u32) {
        if let Some(element) =
            self.element.upgrade().filter(|it| it.property::<u32>("bitrate") != kbit)
        {
            element.set_property("bitrate", kbit);
        }
    }
}
