//! `hawser top`

use std::io::{self, IsTerminal};
use std::process::ExitCode;
use std::sync::mpsc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use ratatui::crossterm::event::{self, Event, KeyCode, KeyModifiers};
use ratatui::style::Stylize;
use ratatui::text::{Line, Span, Text};
use ratatui::{DefaultTerminal, Frame};

use super::port::{Port, View};
use super::{Answer, Subject, Targets, or_local, table, view};
use crate::monitor::Target;

const ASK_EVERY: Duration = Duration::from_secs(1);
const DRAW_EVERY: Duration = Duration::from_millis(200);

/// Watch a whole port, or this machine's endpoints and relays, in the terminal, worst first
///
/// Press q to leave. docs/monitoring.md explains the figures.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    targets: Targets,
}

/// The last answer of each process. Each is asked on a thread of its own, so that one that is
/// paused does not freeze the picture of the others.
#[derive(Default)]
struct Poll {
    targets: Vec<Target>,
    asking: Vec<(Target, JoinHandle<Answer>)>,
    answers: Vec<Answer>,
}

pub fn run(Args { targets }: Args) -> anyhow::Result<ExitCode> {
    ensure!(io::stdout().is_terminal(), "this needs a terminal; use `hawser status` instead");
    let subject = targets.subject()?;
    let mut terminal = ratatui::try_init().context("cannot take over the terminal")?;
    let outcome = match subject {
        Subject::Port(port) => watch_port(&mut terminal, port),
        Subject::Processes(targets) => watch(&mut terminal, &targets),
    };
    ratatui::restore();
    outcome.map(|()| ExitCode::SUCCESS)
}

fn watch(terminal: &mut DefaultTerminal, targets: &[Target]) -> anyhow::Result<()> {
    let (mut poll, mut ask_at) = (Poll::default(), Instant::now());
    loop {
        if Instant::now() >= ask_at {
            ask_at = Instant::now() + ASK_EVERY;
            poll.ask(or_local(targets.into())?, terminal.size()?.height.into());
        }
        if is_left()? {
            return Ok(());
        }
        poll.gather();
        terminal.draw(|frame| draw(frame, &poll.answers))?;
    }
}

fn watch_port(terminal: &mut DefaultTerminal, port: Port) -> anyhow::Result<()> {
    let ((sender, views), mut view) = (mpsc::sync_channel(0), None);
    thread::spawn(move || {
        while sender.send(port.view()).is_ok() {
            thread::sleep(ASK_EVERY);
        }
    });
    while !is_left()? {
        view = views.try_recv().ok().transpose()?.or(view);
        terminal.draw(|frame| draw_port(frame, view.as_ref()))?;
    }
    Ok(())
}

/// Waits for a key until the next picture is due.
fn is_left() -> io::Result<bool> {
    Ok(event::poll(DRAW_EVERY)? && is_farewell(&event::read()?))
}

fn is_farewell(event: &Event) -> bool {
    event.as_key_press_event().is_some_and(|key| match key.code {
        KeyCode::Char('c') => key.modifiers.contains(KeyModifiers::CONTROL),
        code => matches!(code, KeyCode::Char('q') | KeyCode::Esc),
    })
}

impl Poll {
    fn ask(&mut self, targets: Vec<Target>, peers: usize) {
        let wanted = view::wanted_ids(&self.answers);
        for target in &targets {
            if !self.asking.iter().any(|(asked, _)| asked == target) {
                let (asked, ids) = (target.clone(), wanted.clone());
                let ask = move || (asked.clone(), asked.status_with(peers, &ids));
                self.asking.push((target.clone(), thread::spawn(ask)));
            }
        }
        self.targets = targets;
    }

    fn gather(&mut self) {
        for (target, thread) in self.asking.extract_if(.., |(_, thread)| thread.is_finished()) {
            self.answers.retain(|(answered, _)| *answered != target);
            self.answers.push(thread.join().expect("asking does not panic"));
        }
        self.answers.retain(|(target, _)| self.targets.contains(target));
        self.answers.sort_by_key(|(target, _)| self.targets.iter().position(|it| it == target));
    }
}

fn draw_port(frame: &mut Frame, view: Option<&View>) {
    let (width, height) = (frame.area().width.into(), frame.area().height.saturating_sub(1).into());
    let lines =
        view.map_or(vec!["Asking the hosts and desks.".into()], |it| it.screen(width, height));
    let footer = match view.and_then(|it| it.errors.first()) {
        Some(error) => format!("q leaves. {error}").yellow(),
        None => "q leaves. MISSED and `lossy` are of the last minute.".dim(),
    };
    fill(frame, lines, footer);
}

fn draw(frame: &mut Frame, answers: &[Answer]) {
    let (area, mut tables) = (frame.area(), view::tables(answers));
    let height = usize::from(area.height).saturating_sub(1);
    if table::height(&tables) > height {
        tables[1] = view::brief_paths(answers);
    }
    table::fit(&mut tables, view::PEERS, height);
    let mut lines = table::stack(&tables, area.width.into());
    if answers.is_empty() {
        lines.push("Waiting for an endpoint or a relay.".into());
    }
    let footer = match view::diagnoses(answers).next() {
        Some(_) => "q leaves. A path is blocked: `hawser status` says why.".yellow(),
        None => "q leaves. MISSED is of the last minute. Each path: its worse direction.".dim(),
    };
    fill(frame, lines, footer);
}

fn fill(frame: &mut Frame, mut lines: Vec<Line<'static>>, footer: Span<'static>) {
    let area = frame.area();
    lines.iter_mut().for_each(|line| table::cut(line, area.width.into()));
    lines.resize_with(area.height.saturating_sub(1).into(), Default::default);
    lines.push(footer.into());
    frame.render_widget(Text::from(lines), area);
}

#[cfg(test)]
mod tests {
    use crate::monitor::Status;
    use ratatui::Terminal;
    use ratatui::backend::TestBackend;

    use super::*;

    fn screen(width: u16, height: u16) -> String {
        let statuses = serde_json::from_str::<Vec<Status>>(include_str!("snapshot/harbour.json"));
        let answer = |status: Status| (status.metrics.to_string().parse().unwrap(), Ok(status));
        let mut answers: Vec<_> = statuses.unwrap().into_iter().map(answer).collect();
        // The bell must not reach the terminal.
        answers.push((
            "10.1.0.2:9740".parse().unwrap(),
            Err(io::Error::other("Connection\x07refused")),
        ));
        let mut terminal = Terminal::new(TestBackend::new(width, height)).unwrap();
        terminal.draw(|frame| draw(frame, &answers)).unwrap();
        let rows = terminal.backend().buffer().content.chunks(width.into());
        let text = rows.map(|row| row.iter().map(|cell| cell.symbol()).collect::<String>());
        text.map(|row| row.trim_end().to_owned() + "\n").collect()
    }

    #[test]
    fn the_screen_shows_the_worst_first_and_fits_the_terminal() {
        let screens = [screen(120, 27), screen(80, 14), screen(20, 2)].join("----\n");
        assert!(screens == include_str!("snapshot/screens.txt"), "it is now:\n{screens}====");
        let (tables, _) = screens.split_once("\n\n\n").unwrap();
        let (_, cranes) = tables.rsplit_once("\n\n").unwrap();
        assert!(include_str!("../../../../../docs/monitoring.md").contains(cranes));
    }
}
