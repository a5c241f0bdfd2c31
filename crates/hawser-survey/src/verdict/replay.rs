//! Turns a recording and some traffic into a scenario for the simulator.

use std::fmt::{self, Write};

use anyhow::{Context, Result};
use hawser_sim::scenario::Scenario;

use super::{MOST_MISSED, Site, Traffic};
use crate::{Dip, Direction, Runs};

const VIDEO_BYTES: f64 = 1_200.0;
const COMMAND_BYTES: f64 = 100.0;
/// The simulator's console sends this share of its messages as video, and its frames are up to so many times the mean.
const VIDEO_SHARE: f64 = 0.9;
const LARGEST_FRAME: f64 = 1.5;
/// A cut begins after the ends have got to know the paths, and lasts to the end.
const CUT_AT_S: f64 = 0.5;

impl Traffic {
    /// The mean of the other frames, in bytes.
    fn frame_bytes(&self) -> f64 {
        let bytes_a_second = self.video_mbit * 125_000.0 / f64::from(self.cameras);
        let Some(kb) = self.keyframe_kb else { return bytes_a_second / f64::from(self.fps) };
        let keyframes = 1.0 / self.keyframe_every_s;
        (bytes_a_second - keyframes * kb * 1e3 / LARGEST_FRAME) / (f64::from(self.fps) - keyframes)
    }

    /// From a keyframe that is like any frame, to one that leaves half of the video's rate to the other frames.
    pub(super) fn keyframe_range_kb(&self) -> (f64, f64) {
        let least = Self { keyframe_kb: None, ..*self }.frame_bytes() * LARGEST_FRAME / 1e3;
        (least, least * f64::from(self.fps) * self.keyframe_every_s / 2.0)
    }

    /// The keys of a scenario's stream that sends this video.
    pub fn video_keys(&self) -> String {
        let Self { cameras, fps, keyframe_every_s, .. } = *self;
        // A frame's last message is half full, and each nine messages of video bring a short one.
        let messages = |bytes: f64| (bytes + 584.0) / (VIDEO_BYTES + 11.0);
        let usual = messages(self.frame_bytes());
        let pps = usual * f64::from(cameras) * f64::from(fps) / VIDEO_SHARE;
        let times = self.keyframe_kb.map_or(1.0, |kb| messages(kb * 1e3 / LARGEST_FRAME) / usual);
        format!(
            "traffic = 'console', pps = {pps:?}, bytes = {VIDEO_BYTES}, cameras = {cameras}, \
             fps = {fps}, keyframe_every_s = {keyframe_every_s:?}, keyframe_times = {:?}",
            times.clamp(1.0, 1e3)
        )
    }
}

impl Site<'_> {
    /// The simulator replays one direction, so the stream that goes the other way is there only for its reports.
    ///
    /// With the `seed` 0 every trace plays from its start, so fades that were shared stay so. Any other shifts them.
    pub(super) fn scenario(
        self,
        it: Traffic,
        is_up: bool,
        cut: Option<&str>,
        seed: u64,
    ) -> Result<Scenario> {
        let seconds = self.0.seconds;
        let commands =
            format!("traffic = 'steady', pps = {}, bytes = {COMMAND_BYTES}", it.commands);
        let (about, main, other) = match is_up {
            true => ("Video from the crane", it.video_keys(), commands),
            false => ("Commands to the crane", commands, it.video_keys()),
        };
        let state = cut.map_or("every path up".into(), |name| format!("{name} cut"));
        let mut text = format!(
            "about = '{about}, with {state}.'\nseed = {seed}\nseconds = {seconds:?}\ndeadline_ms = {:?}\n\
             expect = {{ on_time = {:?} }}\n\
             streams = [{{ count = 1, {main}, also = [{{ name = 'back', direction = 'back', {other} }}] }}]\n",
            it.deadline_ms,
            1.0 - MOST_MISSED
        );
        if let Some(name) = cut {
            writeln!(text, "faults = [{{ do = 'cut', path = '{name}', at_s = {CUT_AT_S} }}]")?;
        }
        for path in &self.0.paths {
            let mut directions = path.directions();
            directions.rotate_left(usize::from(!is_up));
            let [(way, forth), (_, back)] = directions;
            let trace = self.1.join(format!("{}.{way}", path.name));
            let trace = trace.to_str().context("the folder's name must be UTF-8")?;
            write_path(&mut text, path, trace, [forth, back])?;
            writeln!(text, "metered = {}", path.is_metered)?;
        }
        let mut scenario: Scenario = text.parse().context("this cannot be simulated")?;
        scenario.transport.policy = it.policy;
        Ok(scenario)
    }
}

fn write_path(
    text: &mut String,
    path: &crate::Path,
    trace: &str,
    ways: [&Direction; 2],
) -> fmt::Result {
    let [&Direction { rate_mbit, delay_ms, swing, runs, .. }, back] = ways;
    let (name, min_delay_ms) = (&path.name, path.min_delay_ms());
    // A link that was never full has not shown its queue.
    let least_queue_ms = if ways[0].is_rate_least { 10.0 } else { 1.0 };
    let (mtu, queue_ms) = (ways[0].mtu.min(back.mtu), ways[0].queue_ms.max(least_queue_ms));
    writeln!(
        text,
        "[[paths]]\nname = '{name}'\nrelays = 0\nrate_mbit = {rate_mbit:?}\nqueue_ms = {queue_ms:?}\n\
         mtu = {mtu}\nmin_delay_ms = {min_delay_ms:?}\nmin_delay_back_ms = {min_delay_ms:?}\nnear.delay_ms = 0\n\
         far.delay_ms = {delay_ms:?}\nfar.back_delay_ms = {:?}\nradio.delays = {}",
        back.delay_ms,
        toml::Value::from(trace)
    )?;
    // The sender's hop is the bottleneck. The other has room for the stream that comes back.
    writeln!(text, "far.rate_mbit = {:?}", rate_mbit.max(back.rate_mbit))?;
    let dip = |Dip { from_ms, until_ms, mbit }: &Dip| {
        format!("{{ from_ms = {from_ms}, until_ms = {until_ms}, mbit = {mbit:?} }}")
    };
    let dips = Vec::from_iter(ways[0].dips.iter().flatten().map(dip));
    if swing > 0.0 || !dips.is_empty() {
        writeln!(text, "radio.mean_mbit = {rate_mbit:?}\nradio.buffer_ms = {queue_ms:?}")?;
        writeln!(text, "radio.swing = {{ by = {swing:?}, every_ms = 1000 }}")?;
        writeln!(text, "radio.dips = [{}]", dips.join(", "))?;
    }
    let Some(Runs { loss, datagrams, are_alike }) = runs else { return Ok(()) };
    let shape = if are_alike { "fixed" } else { "random" };
    writeln!(
        text,
        "far.loss = {loss:?}\nfar.burst_packets = {datagrams:?}\nfar.burst_shape = '{shape}'"
    )
}
