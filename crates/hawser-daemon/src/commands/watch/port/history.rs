//! Asks a port's machines for their histories.

use std::ops::Range;

use anyhow::ensure;
use jiff::{SignedDuration, Timestamp};

use super::moves::Hosts;
use super::timeline::{self, CLOSE, Happening, Length, Role, Said};
use super::{Answer, Machine, Port, silent};
use crate::incidents::{Excerpt, Record};

/// A machine's clock may be off by so much, or its lines are in the wrong order.
const CLOCK_ERROR: SignedDuration = SignedDuration::from_millis(100);

pub struct Timeline {
    /// Oldest first.
    pub happenings: Vec<Happening>,
    /// For one crane and a time that has an end: the longest incident, with its trace.
    pub longest: Option<Record>,
    /// What it may lack, or have in the wrong order.
    pub doubts: Vec<String>,
}

impl Port {
    /// Of one crane, or of all. The cranes themselves are asked only for the first, since they are behind radios.
    pub fn timeline(
        &self,
        crane: Option<&Machine>,
        times: &Range<Timestamp>,
    ) -> anyhow::Result<Timeline> {
        // What explains a line may be a little before or after it.
        let (from, until) =
            (times.start.as_second() - CLOSE.as_secs(), times.end.as_second() + CLOSE.as_secs());
        let traces = crane.is_some() && times.end < Timestamp::MAX;
        let own = format!("/history?from={from}&until={until}&traces={traces}");
        let others = crane.map_or(own.clone(), |it| format!("{own}&crane={}", it.lasting_name()));
        let pages = self.hosts.iter().chain(&self.desks).map(|it| (it, &*others));
        let asked = Timestamp::now();
        let answers = self.ask(crane.map(|it| (it, &*own)).into_iter().chain(pages))?;
        ensure!(
            answers.iter().any(|it| it.1.is_ok()),
            "no machine answers: {}",
            silent(&answers).join("; ")
        );
        let mut timeline = self.merge(crane, &answers, times);
        timeline.doubts.extend(clock_doubt(&answers, asked..Timestamp::now()));
        Ok(timeline)
    }

    /// The crane's answer comes first, and then the hosts'.
    pub(super) fn merge(
        &self,
        crane: Option<&Machine>,
        answers: &[Answer<Excerpt>],
        times: &Range<Timestamp>,
    ) -> Timeline {
        let roles =
            crane.map(|_| Role::Crane).into_iter().chain(self.hosts.iter().map(|_| Role::Host));
        let mut said = Vec::new();
        for ((machine, answer), role) in
            answers.iter().zip(roles.chain(std::iter::repeat(Role::Desk)))
        {
            said.extend(answer.iter().flat_map(|it| &it.entries).filter_map(|entry| {
                entry.times().map(|(began, ended)| Said { machine, role, began, ended, entry })
            }));
        }
        said.sort_by(|one, other| one.entry.time.cmp(&other.entry.time));
        let unheard = answers.iter().filter(|it| it.1.is_err()).map(|it| &*it.0.name);
        let hosts = Hosts::new(&self.hosts, &said, unheard.collect());
        let mut happenings = match crane {
            Some(crane) => timeline::of_crane(crane, &said, &hosts),
            None => timeline::of_port(&self.cranes, &said, &hosts),
        };
        happenings.retain(|it| {
            let lasts_into = match it.length {
                Length::None => times.start <= it.began,
                Length::Millis(ms) => times.start.duration_since(it.began).as_millis() <= ms.into(),
                Length::Open => true,
            };
            lasts_into && it.began < times.end
        });
        let then = said.iter().filter(|it| it.began < times.end && times.start <= it.ended);
        let longest =
            then.filter_map(|it| it.entry.record.as_deref()).max_by_key(|it| it.incident.gap_ms);
        let cut_short = answers.iter().find(|it| it.1.as_ref().is_ok_and(|it| it.is_cut_short));
        let mut doubts = silent(answers);
        doubts.extend(
            cut_short.map(|it| format!("{} has left out its oldest lines; give --at", it.0.name)),
        );
        let of_hosts = &answers[usize::from(crane.is_some())..][..self.hosts.len()];
        doubts.extend(name_doubt(crane.map_or(&self.cranes, std::slice::from_ref), of_hosts));
        Timeline { happenings, longest: longest.cloned(), doubts }
    }
}

/// Names a crane that a host and the targets call differently.
fn name_doubt(cranes: &[Machine], hosts: &[Answer<Excerpt>]) -> Option<String> {
    hosts.iter().find_map(|(host, answer)| {
        let names = &answer.as_ref().ok()?.names;
        cranes.iter().find_map(|crane| {
            let (number, listed) = (crane.lasting_name(), &crane.name);
            let own = names.get(number).filter(|it| *it != listed)?.escape_debug();
            Some(format!(
                "{} has last called {number} `{own}`, and --fleet calls it `{listed}`",
                host.name
            ))
        })
    })
}

/// Names the machine whose clock is furthest from all the times at which it can have answered.
fn clock_doubt(answers: &[Answer<Excerpt>], asked: Range<Timestamp>) -> Option<String> {
    let errors = answers.iter().filter_map(|(machine, answer)| {
        let now: Timestamp = answer.as_ref().ok()?.now.parse().ok()?;
        Some((
            now.duration_since(now.clamp(asked.start, asked.end.max(asked.start))).abs(),
            &machine.name,
        ))
    });
    let (error, name) = errors.max().filter(|it| it.0 > CLOCK_ERROR)?;
    Some(format!(
        "the clock of {name} is at least {} ms from this machine's, and so are its lines",
        error.as_millis()
    ))
}
