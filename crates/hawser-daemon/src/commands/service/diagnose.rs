//! Logs a fault once it has lasted for a few seconds, and again when it ends.

use std::thread;
use std::time::Duration;

use hawser::Error;
use hawser::runtime::EndpointControl;
use hawser_proto::DropReason;

use super::process::spawn;
use crate::diagnosis::Diagnosis;
use crate::log::{Event, Logger};
use crate::relay::RelayControl;

/// The interval between checks. A fault is logged when two checks in a row find it, so a restart or a
/// failover causes no line.
const INTERVAL: Duration = Duration::from_millis(1_500);
/// Added to the interval for each peer, since a check costs the workers time for each.
const INTERVAL_PER_PEER: Duration = Duration::from_millis(5);

/// Checks an endpoint's peers until it stops.
pub fn endpoint(control: EndpointControl, logger: Logger) -> anyhow::Result<()> {
    start(logger, move || {
        let peers = control.snapshot()?.peers;
        Ok((Diagnosis::of_peers(&peers), peers.len()))
    })
}

/// Checks whether a relay keeps refusing clients or failing to send, until it stops.
pub fn relay(control: RelayControl, logger: Logger) -> anyhow::Result<()> {
    let mut before = [0; DropReason::ALL.len()];
    start(logger, move || {
        let snapshot = control.snapshot()?;
        let rising = snapshot.datagrams.refused().filter(|&(reason, count)| {
            count > std::mem::replace(&mut before[reason as usize], count)
        });
        let drops = rising.filter_map(|(reason, _)| Diagnosis::of_relay_drops(reason));
        Ok((drops.chain(snapshot.send_error.map(Diagnosis::of_relay_sends)).collect(), 0))
    })
}

/// `check` returns what is wrong now, and the number of peers that it examined.
fn start(
    logger: Logger,
    mut check: impl FnMut() -> Result<(Vec<Diagnosis>, usize), Error> + Send + 'static,
) -> anyhow::Result<()> {
    spawn("diagnose", move || {
        let mut known = KnownFaults::default();
        thread::sleep(INTERVAL);
        while let Ok((found, peers)) = check() {
            known.update(found).into_iter().for_each(|event| logger.write(None, event));
            thread::sleep(INTERVAL + INTERVAL_PER_PEER * peers as u32);
        }
    })
}

/// What the last check found, and whether each has been logged.
#[derive(Default)]
struct KnownFaults(Vec<(Diagnosis, bool)>);

impl KnownFaults {
    /// Takes the result of a check, and returns the events to log.
    fn update(&mut self, found: Vec<Diagnosis>) -> Vec<Event> {
        let (mut before, mut begun) = (std::mem::take(&mut self.0), Vec::new());
        for diagnosis in found {
            // The message is not compared, because its count of peers keeps changing.
            let same = |it: &Diagnosis| it.fault == diagnosis.fault && it.paths == diagnosis.paths;
            let logged = before.iter().position(|it| same(&it.0)).map(|at| before.remove(at).1);
            if logged == Some(false) {
                begun.push(Event::Obstacle(diagnosis.clone()));
            }
            self.0.push((diagnosis, logged.is_some()));
        }
        let ended = before.into_iter().filter(|(_, logged)| *logged);
        let ended = ended.map(|(it, _)| Event::ObstacleGone { fault: it.fault, paths: it.paths });
        ended.chain(begun).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::diagnosis::Fault;

    #[test]
    fn a_fault_is_logged_once_if_it_lasts_and_so_is_its_end() {
        let (fault, paths) = (Fault::NoPeer, vec!["fibre".to_owned()]);
        let diagnosis = Diagnosis { fault, paths: paths.clone(), message: "".into() };
        let mut known = KnownFaults::default();
        let events = [true, false, true, true, true, false, false]
            .map(|there| known.update(Vec::from_iter(there.then(|| diagnosis.clone()))).pop());
        let (begun, ended) = (Event::Obstacle(diagnosis), Event::ObstacleGone { fault, paths });
        assert_eq!(events, [None, None, None, Some(begun), None, Some(ended), None]);
    }
}
