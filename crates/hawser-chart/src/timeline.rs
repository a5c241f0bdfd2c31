//! The timeline, as SVG: a row for each kind of spell, and then panels that share its axis of time.

use std::fmt::{self, Display, Formatter};
use std::ops::Range;

use crate::Escaped;

const WIDTH: f64 = 920.0;
/// Where the plots are, between the labels of their scales and the right edge.
const PLOT: Range<f64> = 44.0..906.0;
const SPELL_ROW: f64 = 20.0;
/// The room above each panel, for its title and key.
const HEADING: f64 = 38.0;
/// About the width of a letter, for placing words that the browser has yet to measure.
const LETTER: f64 = 6.4;

/// A timeline, for `Display`. Its times are in seconds from its start.
pub struct Timeline {
    /// What it shows, for those who cannot see it.
    pub label: &'static str,
    /// Its length.
    pub seconds: f64,
    /// The intervals for which each series has a value.
    pub slots: Vec<Slot>,
    /// Each gets a row of bars, and shades the panels.
    pub spells: Vec<Spells>,
    /// From top to bottom.
    pub panels: Vec<Panel>,
}

/// One interval of measurement.
pub struct Slot {
    /// When.
    pub times: Range<f64>,
    /// What stands above its figures when it is pointed at.
    pub heading: String,
}

/// Something that holds at some times, such as a fault.
pub struct Spells {
    /// What.
    pub name: String,
    /// When.
    pub times: Vec<Range<f64>>,
}

/// One plot, with a scale from zero.
pub struct Panel {
    /// With the unit.
    pub title: &'static str,
    /// In the units of the drawing, which is 920 wide.
    pub height: f64,
    /// The scale reaches at least this far, so that a quiet run looks quiet.
    pub least_top: f64,
    /// The later ones are drawn over the earlier.
    pub series: Vec<Series>,
    /// A level to rule across it, and its name.
    pub limit: Option<(f64, String)>,
}

/// A line or an area.
pub struct Series {
    /// For the key.
    pub name: String,
    /// `line` or `area`, and then a colour of `page.css`.
    pub class: String,
    /// A value for each slot; none where there was nothing to measure.
    pub values: Vec<Option<f64>>,
    /// The value of the worst stream or datagram in each slot, for a faint line. It may be empty.
    pub extremes: Vec<Option<f64>>,
}

impl Panel {
    /// One with no limit.
    pub fn new(title: &'static str, height: f64, least_top: f64, series: Vec<Series>) -> Self {
        Self { title, height, least_top, series, limit: None }
    }

    /// One of delays in milliseconds, with the deadline ruled across it.
    pub fn of_delays(title: &'static str, height: f64, deadline: f64, series: Vec<Series>) -> Self {
        let limit = Some((deadline, format!("deadline, {deadline} ms")));
        Self { limit, ..Self::new(title, height, deadline * 1.15, series) }
    }
}

impl Series {
    /// One with no extremes.
    pub fn new(name: &str, class: &str, values: impl Iterator<Item = Option<f64>>) -> Self {
        Self {
            name: name.into(),
            class: class.into(),
            values: values.collect(),
            extremes: Vec::new(),
        }
    }
}

impl Display for Timeline {
    fn fmt(&self, f: &mut Formatter<'_>) -> fmt::Result {
        let Self { label, spells, panels, .. } = self;
        let first = SPELL_ROW * spells.len() as f64;
        let bottom = first + panels.iter().map(|panel| HEADING + panel.height).sum::<f64>();
        writeln!(f, r#"<svg viewBox="0 0 {WIDTH} {}" aria-label="{label}">"#, bottom + 24.0)?;

        for (row, spells) in spells.iter().enumerate() {
            self.write_row(f, spells, SPELL_ROW * row as f64)?;
        }
        let mut top = first;
        for panel in panels {
            top += HEADING;
            for spells in spells {
                self.write_spells(f, spells, "shade", top, panel.height)?;
            }
            self.write_panel(f, panel, top)?;
            top += panel.height;
        }
        for second in ticks(self.seconds, 10.0) {
            let (x, y) = (self.x(second), bottom + 18.0);
            writeln!(f, r#"<text class="middle" x="{x:.1}" y="{y}">{second} s</text>"#)?;
        }
        self.write_readings(f, first + HEADING..bottom)?;
        write!(f, "</svg>")
    }
}

impl Timeline {
    /// Its intervals as bars, and its name in the first if there is room, or else beside it.
    fn write_row(&self, f: &mut Formatter<'_>, spells: &Spells, top: f64) -> fmt::Result {
        self.write_spells(f, spells, "fault", top, SPELL_ROW - 3.0)?;
        let name = &spells.name;
        let width = LETTER * name.len() as f64 + 10.0;
        let bar = self.places(spells).next().unwrap_or(PLOT);
        let (x, class) = match bar {
            Range { start, end } if end - start >= width => (start + 5.0, "strong"),
            Range { start, .. } if start - PLOT.start >= width => (start - 5.0, "strong end"),
            Range { end, .. } => (end + 5.0, "strong"),
        };
        writeln!(
            f,
            r#"<text class="{class}" x="{x:.1}" y="{}">{}</text>"#,
            top + 13.0,
            Escaped(name)
        )
    }

    fn write_spells(
        &self,
        f: &mut Formatter<'_>,
        spells: &Spells,
        class: &str,
        y: f64,
        height: f64,
    ) -> fmt::Result {
        write!(f, r#"<path class="{class}" d=""#)?;
        for Range { start, end } in self.places(spells) {
            write!(f, "M{start:.1} {y}H{end:.1}v{height}H{start:.1}z")?;
        }
        writeln!(f, r#""/>"#)
    }

    fn write_panel(&self, f: &mut Formatter<'_>, panel: &Panel, top: f64) -> fmt::Result {
        let Range { start: left, end: right } = PLOT;
        writeln!(f, r#"<text class="title" x="{left}" y="{}">{}</text>"#, top - 10.0, panel.title)?;
        let mut x = right;
        for Series { name, class, .. } in panel.series.iter().rev() {
            x -= LETTER * name.chars().count() as f64;
            write!(f, r#"<text x="{x:.1}" y="{}">{}</text>"#, top - 10.0, Escaped(name))?;
            writeln!(f, r#"<path class="key {class}" d="M{:.1} {}h12"/>"#, x - 17.0, top - 14.0)?;
            x -= 32.0;
        }

        let values = panel.series.iter().flat_map(|s| s.values.iter().chain(&s.extremes));
        let most = values.flatten().fold(panel.least_top, |most, &value| most.max(value));
        let y = |value: f64| top + panel.height * (1.0 - value / most);
        // With under 2.5 steps, the first round number could lie above the top.
        for value in ticks(most, (panel.height / 24.0).max(2.5)) {
            let (x, y) = (left - 6.0, y(value));
            write!(f, r#"<path class="grid" d="M{left} {y:.1}H{right}"/>"#)?;
            writeln!(f, r#"<text class="end" x="{x}" y="{:.1}">{value}</text>"#, y + 4.0)?;
        }
        let faint = panel.series.iter().filter(|series| !series.extremes.is_empty());
        let faint = faint.map(|series| (format!("{} faint", series.class), &series.extremes));
        let plain = panel.series.iter().map(|series| (series.class.clone(), &series.values));
        for (class, values) in faint.chain(plain) {
            write!(f, r#"<path class="{class}" d=""#)?;
            let slots = Vec::from_iter(self.slots().zip(values));
            for run in slots.split(|(_, value)| value.is_none()).filter(|run| !run.is_empty()) {
                let steps = run.iter().map(|(slot, value)| (slot, y(value.unwrap_or(0.0))));
                if class.starts_with("area") {
                    write!(f, "M{:.1} {:.1}", run[0].0.start, y(0.0))?;
                    for (slot, y) in steps {
                        write!(f, "V{y:.1}H{:.1}", slot.end)?;
                    }
                    write!(f, "V{:.1}z", y(0.0))?;
                } else {
                    write!(f, "M")?;
                    for (slot, y) in steps {
                        write!(f, "{:.1} {y:.1} ", slot.start.midpoint(slot.end))?;
                    }
                    // So that a run of one slot shows as a dot.
                    write!(f, "h0")?;
                }
            }
            writeln!(f, r#""/>"#)?;
        }
        if let Some((level, name)) = &panel.limit {
            let (x, y) = (left + 4.0, y(*level));
            write!(f, r#"<path class="limit" d="M{left} {y:.1}H{right}"/>"#)?;
            writeln!(f, r#"<text class="limit" x="{x}" y="{:.1}">{name}</text>"#, y - 5.0)?;
        }
        Ok(())
    }

    /// A clear strip over each slot, which shows its figures when pointed at.
    fn write_readings(&self, f: &mut Formatter<'_>, ys: Range<f64>) -> fmt::Result {
        for (index, (slot, Slot { heading, .. })) in self.slots().zip(&self.slots).enumerate() {
            let Range { start, end } = slot;
            write!(f, r#"<path class="slot" d="M{start:.1} {}H{end:.1}V{}"#, ys.start, ys.end)?;
            write!(f, r#"H{start:.1}z"><title>{}"#, Escaped(heading))?;
            for panel in &self.panels {
                write!(f, "\n{}:", panel.title)?;
                for Series { name, values, extremes, .. } in &panel.series {
                    let round = |value: f64| (value * 10.0).round() / 10.0;
                    if let Some(value) = values[index] {
                        write!(f, "  {} {}", Escaped(name), round(value))?;
                    }
                    if let Some(&Some(extreme)) = extremes.get(index) {
                        write!(f, " ({})", round(extreme))?;
                    }
                }
            }
            writeln!(f, "</title></path>")?;
        }
        Ok(())
    }

    /// Where each slot lies.
    fn slots(&self) -> impl Iterator<Item = Range<f64>> {
        self.slots.iter().map(|slot| self.x(slot.times.start)..self.x(slot.times.end))
    }

    /// Where each spell lies. Even an instant is wide enough to see.
    fn places(&self, spells: &Spells) -> impl Iterator<Item = Range<f64>> {
        spells.times.iter().map(|times| {
            let [start, end] = [times.start, times.end].map(|time| self.x(time));
            start..end.max(start + 1.5)
        })
    }

    fn x(&self, seconds: f64) -> f64 {
        PLOT.start + (PLOT.end - PLOT.start) * (seconds / self.seconds).min(1.0)
    }
}

/// Round numbers from zero up to `most`, in at most `steps` steps.
fn ticks(most: f64, steps: f64) -> impl Iterator<Item = f64> {
    let least = most / steps;
    let power = 10f64.powf(least.log10().floor());
    let mut round = [1.0, 2.0, 5.0].into_iter().map(|digit| digit * power);
    let step = round.find(|&step| step >= least).unwrap_or(10.0 * power);
    // Rounded, so that three tenths is not written with seventeen digits.
    (0..=(most / step) as u32).map(move |n| (f64::from(n) * step * 1e6).round() / 1e6)
}
