//! Finding the best rule of a family, by the cross-entropy method.
//!
//! A family is a [`Rule`] in JSON in which any number may be a range, such as `"0.2..0.9"`. Ranges
//! that bear the same name, such as `"late=0.2..0.9"`, take the same value.

use anyhow::Context;
use fastrand::Rng;
use rayon::prelude::*;
use serde::Deserialize;
use serde_json::Value;

use crate::{Effort, Rule, World, measure};

const POPULATION: usize = 70;
const ELITE: usize = 16;
/// How much of the sampling distribution each generation replaces.
const LEARNING: f64 = 0.25;
/// What a unit of wire ratio over the limit costs in the logarithm of misses: a few times the
/// frontier's own slope.
const FINE: f64 = 5.0;

/// What the best rule is best at.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Goal {
    /// The worlds, each with the weight of its misses. The first sets the cost.
    pub worlds: Vec<(World, f64)>,
    /// The most wire ratio, of all paths together.
    pub wire_ratio: f64,
    /// The most of each path, where that is limited too.
    #[serde(default)]
    pub path_ratios: Vec<f64>,
    /// How much of the stream each candidate plays in each world.
    pub seconds: f64,
    /// As in [`Effort`].
    #[serde(default)]
    pub exhaustive: bool,
    /// How many rounds of candidates to try.
    pub generations: usize,
}

/// Returns the family's best rule. Each generation meets losses of its own, shared by its
/// candidates, so that they are ranked fairly and nothing is fitted to one seed.
///
/// # Errors
/// If the family does not describe rules.
pub fn search(family: &Value, goal: &Goal, seed: u64) -> anyhow::Result<Rule> {
    let mut names = Vec::new();
    fill(&mut family.clone(), &mut names, &[]);
    let rule_at = |point: &[f64]| {
        let mut rule = family.clone();
        fill(&mut rule, &mut Vec::new(), point);
        serde_json::from_value::<Rule>(rule).context("the family does not describe a rule")
    };
    let mut rng = Rng::with_seed(seed);
    let mut centre = vec![0.5; names.len()];
    // Candidates are the centre plus a random blend of these, which follows slanting valleys.
    let along = |axis| (0..names.len()).map(|i| if i == axis { 0.3 } else { 0.0 }).collect();
    let mut steps: Vec<Vec<f64>> = (0..names.len()).map(along).collect();
    for _ in 0..goal.generations {
        let mut draw = || {
            let mut point = centre.clone();
            steps.iter().for_each(|step| add_scaled(&mut point, normal(&mut rng), step));
            point.into_iter().map(|x| x.clamp(0.0, 1.0)).collect()
        };
        let points: Vec<Vec<f64>> = (0..POPULATION).map(|_| draw()).collect();
        let losses = rng.u64(..);
        let mut ranked = (points.into_par_iter())
            .map(|point| Ok((goal.score(&rule_at(&point)?, losses), point)))
            .collect::<anyhow::Result<Vec<_>>>()?;
        ranked.sort_by(|a, b| a.0.total_cmp(&b.0));
        steps.iter_mut().flatten().for_each(|x| *x *= (1.0 - LEARNING).sqrt());
        let before = centre.clone();
        for (_, point) in &ranked[..ELITE] {
            let step: Vec<_> = point.iter().zip(&before).map(|(to, from)| to - from).collect();
            add_scaled(&mut centre, 1.0 / ELITE as f64, &step);
            steps.push(step.iter().map(|x| x * (LEARNING / ELITE as f64).sqrt()).collect());
        }
    }
    rule_at(&centre)
}

impl Goal {
    /// Lower is better.
    pub(crate) fn score(&self, rule: &Rule, seed: u64) -> f64 {
        let effort = Effort { seconds: self.seconds, exhaustive: self.exhaustive };
        let (mut missed, mut cost) = (1e-7, None);
        for (world, weight) in &self.worlds {
            let outcome = measure(world, rule, effort, seed);
            missed += weight * outcome.missed.max(0.0);
            cost.get_or_insert_with(|| {
                let over = |(ratio, limit): (&f64, &f64)| (ratio - limit).max(0.0);
                let paths: f64 = outcome.path_ratios.iter().zip(&self.path_ratios).map(over).sum();
                let all = over((&outcome.wire_ratio, &self.wire_ratio));
                FINE * (all + paths)
            });
        }
        missed.ln() + cost.unwrap_or(0.0)
    }
}

/// Replaces each range by its value at `point`, whose axes are listed in `names` as they are met.
fn fill(value: &mut Value, names: &mut Vec<Option<String>>, point: &[f64]) {
    match value {
        Value::Array(items) => items.iter_mut().for_each(|item| fill(item, names, point)),
        Value::Object(map) => map.values_mut().for_each(|item| fill(item, names, point)),
        Value::String(text) => {
            let Some((name, from, to)) = parse_range(text) else { return };
            let axis =
                names.iter().position(|n| name.is_some() && *n == name).unwrap_or_else(|| {
                    names.push(name);
                    names.len() - 1
                });
            let exact = from + (to - from) * point.get(axis).unwrap_or(&0.0);
            *value = ((exact * 1000.0).round() / 1000.0).into();
        }
        _ => {}
    }
}

fn parse_range(text: &str) -> Option<(Option<String>, f64, f64)> {
    let (name, range) = text.split_once('=').map_or((None, text), |(n, r)| (Some(n.into()), r));
    let (from, to) = range.split_once("..")?;
    Some((name, from.parse().ok()?, to.parse().ok()?))
}

fn add_scaled(point: &mut [f64], scale: f64, step: &[f64]) {
    point.iter_mut().zip(step).for_each(|(x, step)| *x += scale * step);
}

fn normal(rng: &mut Rng) -> f64 {
    (-2.0 * (1.0 - rng.f64()).ln()).sqrt() * (std::f64::consts::TAU * rng.f64()).cos()
}
