//! Reads one JSON job a line, and prints one JSON answer a line. `jobs/` has examples.

use anyhow::Context;
use hawser_model::{Effort, Goal, Rule, World, ladder, measure, search, yardstick};
use serde::Deserialize;
use serde_json::{Value, json};

#[derive(Deserialize)]
#[serde(deny_unknown_fields, rename_all = "snake_case")]
enum Job {
    Measure {
        world: World,
        rule: Rule,
        seconds: f64,
        #[serde(default)]
        exhaustive: bool,
        seed: u64,
    },
    Search {
        family: Value,
        goal: Goal,
        seed: u64,
    },
    Ladder {
        world: World,
        extra: f64,
    },
    ReedSolomon {
        world: World,
        wire_ratio: f64,
        seed: u64,
    },
    Foresight {
        world: World,
        seconds: f64,
        seed: u64,
    },
}

fn main() -> anyhow::Result<()> {
    for (line, number) in std::io::stdin().lines().zip(1..) {
        let job = serde_json::from_str(&line?).with_context(|| format!("job {number}"))?;
        let answer = match job {
            Job::Measure { world, rule, seconds, exhaustive, seed } => {
                json!(measure(&world, &rule, Effort { seconds, exhaustive }, seed))
            }
            Job::Search { family, goal, seed } => json!(search(&family, &goal, seed)?),
            Job::Ladder { world, extra } => json!(ladder(&world, extra)),
            Job::ReedSolomon { world, wire_ratio, seed } => {
                json!(yardstick::reed_solomon(&world, wire_ratio, seed))
            }
            Job::Foresight { world, seconds, seed } => {
                json!({ "missed": yardstick::foresight(&world, seconds, seed) })
            }
        };
        println!("{answer}");
    }
    Ok(())
}
