//! Tables as lines of styled text, which `status` prints and `top` draws.

use ratatui::style::{Color, Style};
use ratatui::text::{Line, Span};

/// A cell's severity, worst first. It sets the colour; the text says the same without colour.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tone {
    Bad,
    Doubtful,
    Good,
    Plain,
}

pub struct Cell {
    text: String,
    pub tone: Tone,
}

pub struct Table {
    /// A heading that starts with `>` marks a right-aligned column.
    headings: Vec<String>,
    pub rows: Vec<Vec<Cell>>,
    /// The number of rows before any were left out.
    pub whole: usize,
}

impl Cell {
    pub fn new(text: impl ToString, tone: Tone) -> Self {
        // The text comes from another process, so remove control characters.
        Self { text: text.to_string().replace(char::is_control, " "), tone }
    }
}

impl From<Cell> for Line<'static> {
    fn from(Cell { text, tone }: Cell) -> Self {
        Span::styled(text, tone.style()).into()
    }
}

impl Table {
    pub fn new<'a>(headings: impl IntoIterator<Item = &'a str>, rows: Vec<Vec<Cell>>) -> Self {
        let headings = headings.into_iter().map(|it| it.replace(char::is_control, " ")).collect();
        Self { headings, whole: rows.len(), rows }
    }

    /// Drops at `most` so many columns on the right, until it fits into `room`.
    pub fn narrow(&mut self, room: usize, most: usize) {
        for _ in 0..most {
            if self.widths().iter().map(|width| width + 1).sum::<usize>() > room.saturating_add(1) {
                self.headings.pop();
                self.rows.iter_mut().for_each(|row| _ = row.pop());
            }
        }
    }

    fn heading_cells(&self) -> Vec<Cell> {
        self.headings.iter().map(|it| Cell::new(it.trim_start_matches('>'), Tone::Plain)).collect()
    }

    fn widths(&self) -> Vec<usize> {
        let headings = self.heading_cells();
        let all = || [&headings].into_iter().chain(&self.rows);
        let width = |column: usize| all().map(|row| row[column].text.chars().count()).max();
        (0..headings.len()).filter_map(width).collect()
    }

    fn lines(&self, room: usize) -> Vec<Line<'static>> {
        let (headings, widths) = (self.heading_cells(), self.widths());
        let roomy = widths.iter().map(|width| width + 2).sum::<usize>() <= room;
        let gap = if roomy { "  " } else { " " };
        let line = |row: &Vec<Cell>| {
            let cells = row.iter().zip(&widths).zip(&self.headings);
            Line::from_iter(cells.map(|((Cell { text, tone }, &width), heading)| {
                let text = match heading.starts_with('>') {
                    true => format!("{text:>width$}{gap}"),
                    false => format!("{text:<width$}{gap}"),
                };
                Span::styled(text, tone.style())
            }))
        };
        let mut lines: Vec<_> = [&headings].into_iter().chain(&self.rows).map(line).collect();
        lines[0].style = Style::new().reversed();
        if self.whole > self.rows.len() {
            lines.push(format!("and {} more", self.whole - self.rows.len()).into());
        }
        lines
    }
}

impl Tone {
    fn style(self) -> Style {
        match self {
            Self::Bad => Style::new().fg(Color::Red).bold(),
            Self::Doubtful => Style::new().fg(Color::Yellow),
            Self::Good => Style::new().fg(Color::Green),
            Self::Plain => Style::new(),
        }
    }
}

/// Those of the tables that have anything to show, with a blank line between them. Columns
/// close up if they would be wider than `room`.
pub fn stack(tables: &[Table], room: usize) -> Vec<Line<'static>> {
    let shown = tables.iter().filter(|table| table.whole > 0);
    shown.map(|table| table.lines(room)).collect::<Vec<_>>().join(&Line::default())
}

/// The lines of their [`stack`].
pub fn height(tables: &[Table]) -> usize {
    let lines = |table: &Table| match table.whole {
        0 => 0,
        whole => table.rows.len() + 2 + usize::from(whole > table.rows.len()),
    };
    tables.iter().map(lines).sum::<usize>().saturating_sub(1)
}

/// Leaves rows out until the stack is at most `height` lines. The table with the index `main` keeps the most.
pub fn fit(tables: &mut [Table], main: usize, height: usize) {
    const MAIN_TABLES_SHARE: usize = 4;
    while self::height(tables) > height {
        let excess = |(index, table): &(usize, &mut Table)| {
            table.rows.len() * if *index == main { 1 } else { MAIN_TABLES_SHARE }
        };
        if tables.iter_mut().enumerate().max_by_key(excess).and_then(|it| it.1.rows.pop()).is_none()
        {
            return;
        }
    }
}

/// Shortens a line to `room` columns by whole words, so that no number is shown in part.
pub fn cut(line: &mut Line<'static>, room: usize) {
    let text = line.to_string();
    if text.trim_end().chars().count() <= room {
        return;
    }
    let fitting = Vec::from_iter(text.chars().take(room.saturating_sub(3)));
    let mut left = fitting.iter().rposition(|&it| it == ' ').map_or(0, |space| space + 1);
    for span in &mut line.spans {
        span.content = String::from_iter(span.content.chars().take(left)).into();
        left -= span.content.chars().count();
    }
    line.push_span("...");
}
