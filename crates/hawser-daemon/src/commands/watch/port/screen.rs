//! A port's view as lines of text: its totals, its causes and its cranes.

use ratatui::text::Line;

use super::super::table::{self, Cell, Table, Tone};
use super::super::view::{counted, maybe, percent, plain};
use super::rows::{Cause, Flow, Level, Row, View};

/// An operator's name is cut to so many characters.
const OPERATOR_WIDTH: usize = 10;

impl View {
    /// With at most so many causes and cranes. The columns on the right are left out if they do not fit into `width`.
    pub fn lines(&self, causes: usize, cranes: usize, width: usize) -> Vec<Line<'static>> {
        let mut lines = vec![self.totals()];
        lines.extend(self.causes.iter().take(causes).map(Cause::line));
        if let Some(more @ 1..) = self.causes.len().checked_sub(causes) {
            lines.push(format!("and {} more", counted(more, "cause")).into());
        }
        let headings = "CRANE DESK OPERATOR PICTURE CONTROL STATE >MISSED HOST".split(' ');
        let mut table =
            Table::new(headings, self.rows.iter().take(cranes).map(Row::cells).collect());
        table.whole = self.rows.len();
        table.narrow(width, 2);
        lines.extend([Line::default()].into_iter().chain(table::stack(&[table], width)));
        lines
    }

    /// As much as a screen has room for.
    pub fn screen(&self, width: usize, height: usize) -> Vec<Line<'static>> {
        let causes = (height / 5).max(1);
        let room = height.saturating_sub(self.lines(causes, 0, width).len());
        // The line that counts the others is not needed for only one.
        self.lines(causes, room + usize::from(self.rows.len() == room + 1), width)
    }

    fn totals(&self) -> Line<'static> {
        let count =
            |is_one: &dyn Fn(&Row) -> bool| self.rows.iter().filter(|it| is_one(it)).count();
        let levels = [
            (Level::Ok, "ok"),
            (Level::Fault, "fault"),
            (Level::Unknown, "unknown"),
            (Level::Warning, "warning"),
        ];
        let levels =
            levels.map(|(level, name)| format!("{} {name}", count(&|it| it.state == level)));
        let (driven, black) =
            (count(&|it| it.desk.is_some()), count(&|it| it.picture == Flow::Black));
        let cranes = counted(self.rows.len(), "crane");
        format!("{cranes}: {}; {driven} driven, {black} black", levels.join(", ")).into()
    }
}

impl Cause {
    fn line(&self) -> Line<'static> {
        let mut text = self.cause.clone();
        if let Some(first) = self.machines.first() {
            text += &format!(" ({first}");
            text += &match self.machines.len() {
                1 => ")".into(),
                all => format!(" and {} more)", all - 1),
            };
        }
        if self.cranes > 0 {
            text += &format!(", {}", counted(self.cranes, "crane"));
        }
        Cell::new(text, self.level.tone()).into()
    }
}

impl Row {
    fn cells(&self) -> Vec<Cell> {
        let mut desks = self.desk.iter().chain(&self.watchers);
        let desk = desks.next().map(|first| match desks.count() {
            0 => first.clone(),
            more => format!("{first}+{more}"),
        });
        let operator = self.operator.as_ref().map(|it| match it.chars().count() > OPERATOR_WIDTH {
            true => String::from_iter(it.chars().take(OPERATOR_WIDTH - 1).chain(['~'])),
            false => it.clone(),
        });
        vec![
            plain(&self.crane),
            maybe(desk),
            maybe(operator),
            self.picture.cell(),
            self.control.map_or(plain("-"), Flow::cell),
            Cell::new(self.causes.first().map_or("ok", |it| &it.cause), self.state.tone()),
            plain(percent(self.miss_ratio, 2)),
            maybe(self.host.as_ref()),
        ]
    }
}

impl Level {
    fn tone(self) -> Tone {
        match self {
            Self::Fault => Tone::Bad,
            Self::Unknown | Self::Warning => Tone::Doubtful,
            Self::Ok => Tone::Good,
        }
    }
}

impl Flow {
    fn cell(self) -> Cell {
        let tone = match self {
            Self::Black | Self::Down | Self::Lossy => Tone::Bad,
            Self::Unknown => Tone::Doubtful,
            Self::Idle => Tone::Plain,
            Self::Ok => Tone::Good,
        };
        Cell::new(format!("{self:?}").to_lowercase(), tone)
    }
}
