//! `load send|receive ring|library PLACE BYTES COUNT`: one application of `scripts/time-interfaces`.
//! A sender sends COUNT messages each millisecond, for ever. A receiver ends after COUNT.

use std::time::{Duration, Instant};

use hawser::{Endpoint, Event};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = Vec::from_iter(std::env::args());
    let [_, role, interface, place, bytes, count] = &arguments[..] else {
        return Err("give five arguments".into());
    };
    let (message, count) = (vec![0; bytes.parse()?], count.parse()?);
    let endpoint =
        if interface == "ring" { Endpoint::attach(place) } else { Endpoint::open(place) }?;
    if role == "receive" {
        let mut receiver = endpoint.peer("peer")?.receiver("load")?;
        let events = std::iter::from_fn(|| receiver.recv());
        events.filter(|it| matches!(it, Event::Message(_))).take(count).for_each(drop);
        return Ok(());
    }
    let (sender, mut due) = (endpoint.peer("peer")?.sender("load")?, Instant::now());
    loop {
        std::thread::sleep(due - Instant::now());
        (0..count).for_each(|_| _ = sender.send(&message));
        due += Duration::from_millis(1);
    }
}
