//! Who has lately controlled each crane. An incident is reported after its end, and names the desk of its start.

use std::collections::{HashMap, VecDeque};

use hawser_proto::Time;

/// So many controllers are remembered after they have lost control.
const MOST_PAST: usize = 4_096;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Controller {
    pub desk: String,
    pub operator: Option<String>,
}

#[derive(Default)]
pub(super) struct History {
    /// By crane, with when each began.
    present: HashMap<String, (Controller, Time)>,
    /// The same, with when each ended, oldest first.
    past: VecDeque<(String, (Controller, Time), Time)>,
}

impl History {
    pub fn begin(&mut self, now: Time, crane: &str, controller: Controller) {
        self.present.insert(crane.into(), (controller, now));
    }

    pub fn end(&mut self, now: Time, crane: &str) {
        self.past.extend(self.present.remove_entry(crane).map(|(crane, it)| (crane, it, now)));
        if self.past.len() > MOST_PAST {
            self.past.pop_front();
        }
    }

    pub fn at(&self, time: Time, crane: &str) -> Option<Controller> {
        let past = self.past.iter().rev().take_while(|it| it.2 >= time).filter(|it| it.0 == crane);
        let mut all = self.present.get(crane).into_iter().chain(past.map(|it| &it.1));
        all.find(|it| it.1 <= time).map(|it| it.0.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_names_the_desk_of_that_time_and_not_the_present_one() {
        let (mut history, at) = (History::default(), Time::from_nanos);
        let desk = |name: &str| Controller { desk: name.into(), operator: None };
        history.begin(at(10), "crane", desk("old"));
        history.begin(at(12), "other", desk("far"));
        history.end(at(20), "crane");
        history.end(at(28), "other");
        history.begin(at(30), "crane", desk("new"));
        let found = [5, 15, 25, 35].map(|time| history.at(at(time), "crane"));
        assert_eq!(found, [None, Some(desk("old")), None, Some(desk("new"))]);
    }
}
