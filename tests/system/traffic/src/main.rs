//! Plays and judges one case whose traffic is too fast for Python. `tests/system/run` starts it,
//! in namespaces of its own, and reads its lines. Their fields are separated by tabs.

mod cases;
mod clients;
mod falsify;
mod holdups;
mod judge;
mod limits;
mod network;
mod phases;
mod plan;
mod record;
mod run;
mod site;
#[allow(unsafe_code)]
mod sys;

use std::path::Path;
use std::process::ExitCode;
use std::{env, fs};

use judge::{Finding, Judge};
use plan::Case;

fn play(case: &Case, hawser: &Path, dir: &Path) {
    let record = run::play(case, hawser, dir, &sys::allowed_cores());
    let judge = Judge::new(case, &record);
    println!("{}\t{}", judge.delivered(), judge.timing().1);
    let lies = falsify::findings(case, &record);
    for Finding { promise, verdict, is_timed, text, .. } in judge.findings.iter().chain(&lies) {
        println!("P{promise}\t{verdict:?}\t{is_timed}\t{text}");
    }
    fs::write(dir.join("details.txt"), judge.details()).unwrap();
}

fn main() -> ExitCode {
    let arguments: Vec<String> = env::args().skip(1).collect();
    match arguments.iter().map(String::as_str).collect::<Vec<_>>()[..] {
        ["list"] => {
            for Case { name, seed, ms, large, about, .. } in cases::all(None) {
                println!("{name}\t{seed}\t{}\t{large}\t{about}", ms / 1000);
            }
        }
        ["play", name, seed, cores @ ("own" | "shared"), hawser, dir] => {
            if cores == "own" {
                sys::own_the_cores();
            }
            let cases = cases::all(Some(seed.parse().expect("a seed is a number")));
            let case = cases.iter().find(|case| case.name == name).expect("there is such a case");
            play(case, hawser.as_ref(), dir.as_ref());
        }
        _ => {
            eprintln!("usage: hawser-traffic list | play CASE SEED own|shared HAWSER DIRECTORY");
            return ExitCode::FAILURE;
        }
    }
    ExitCode::SUCCESS
}
