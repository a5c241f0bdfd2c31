//! A service that gets nowhere says why, and what to do: silence would leave its operator guessing.

use std::thread;
use std::time::Duration;

use crate::log::Event;
use crate::monitor::Advice;
use crate::relay::RelayControl;
use hawser::{EndpointControl, Error};
use hawser_proto::DropReason;

use crate::commands::service;

/// An obstacle is told of at the second look running, so a restart or a failover draws no line.
const LOOK_EVERY: Duration = Duration::from_millis(1_500);
/// A look disturbs the workers for each stream, so a large endpoint looks less often.
const MORE_FOR_EACH_STREAM: Duration = Duration::from_millis(5);

/// Tells of what is in the way of an endpoint's paths, until the endpoint stops.
pub fn of_endpoint(
    control: EndpointControl,
    announce: impl Fn(Event) + Send + 'static,
) -> anyhow::Result<()> {
    start(announce, move || {
        let streams = control.snapshot()?.streams;
        Ok((Advice::on(&streams), streams.len()))
    })
}

/// Tells of callers that a relay turns away. It never answers them, so they cannot know why.
pub fn of_relay(control: RelayControl, announce: fn(Event)) -> anyhow::Result<()> {
    let mut before = [0; DropReason::ALL.len()];
    start(announce, move || {
        let datagrams = control.snapshot()?.datagrams;
        let rising = datagrams.refused().filter(|&(refusal, count)| {
            count > std::mem::replace(&mut before[refusal as usize], count)
        });
        Ok((rising.filter_map(|(refusal, _)| on_refusal(refusal)).collect(), 0))
    })
}

fn on_refusal(refusal: DropReason) -> Option<Advice> {
    let (obstacle, why) = match refusal {
        DropReason::Forged => ("wrong_pass", "is not from any of its `secrets`"),
        DropReason::ExpiredPass => ("expired_pass", "has expired, by this host's clock"),
        _ => return None,
    };
    let message = format!(
        "the relay refuses a caller whose pass {why}. If that end is yours, issue it another with \
         `hawser pass`"
    );
    Some(Advice { obstacle: obstacle.to_owned(), paths: Vec::new(), message })
}

/// `look` gives what is wrong now, and how many streams it looked at.
fn start(
    announce: impl Fn(Event) + Send + 'static,
    mut look: impl FnMut() -> Result<(Vec<Advice>, usize), Error> + Send + 'static,
) -> anyhow::Result<()> {
    service::spawn("adviser", move || {
        let mut memory = Memory::default();
        thread::sleep(LOOK_EVERY);
        while let Ok((advice, streams)) = look() {
            memory.news(advice).into_iter().for_each(&announce);
            thread::sleep(LOOK_EVERY + MORE_FOR_EACH_STREAM * streams as u32);
        }
    })
}

/// What the last look found, and whether it has been told.
#[derive(Default)]
struct Memory(Vec<(Advice, bool)>);

impl Memory {
    fn news(&mut self, found: Vec<Advice>) -> Vec<Event> {
        let (mut before, mut news) = (std::mem::take(&mut self.0), Vec::new());
        for advice in found {
            // The message counts the streams, which come and go.
            let same = |it: &Advice| it.obstacle == advice.obstacle && it.paths == advice.paths;
            let told = before.iter().position(|it| same(&it.0)).map(|at| before.remove(at).1);
            if told == Some(false) {
                news.push(Event::Obstacle(advice.clone()));
            }
            self.0.push((advice, told.is_some()));
        }
        let gone = before.into_iter().filter(|(_, told)| *told);
        let gone =
            gone.map(|(Advice { obstacle, paths, .. }, _)| Event::ObstacleGone { obstacle, paths });
        gone.chain(news).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_obstacle_is_told_once_if_it_lasts_and_so_is_its_going() {
        let (obstacle, paths) = ("no_peer".to_owned(), vec!["fibre".to_owned()]);
        let advice =
            Advice { obstacle: obstacle.clone(), paths: paths.clone(), message: "".into() };
        let mut memory = Memory::default();
        let news = [true, false, true, true, true, false, false]
            .map(|there| memory.news(Vec::from_iter(there.then(|| advice.clone()))).pop());
        let (told, gone) = (Event::Obstacle(advice), Event::ObstacleGone { obstacle, paths });
        assert_eq!(news, [None, None, None, Some(told), None, Some(gone), None]);
    }
}
