//! A centre at which one thread receives a whole group of connections.

use hawser_sim::scenario::ThreadKeys;

use super::*;

/// One group of connections, which is the least that a busy centre has on a thread.
pub const CRANES: usize = 32;

/// Each connection sends the brief's stream, and some `commands` a second. The relay `liar` is honest so far.
pub fn centre(setup: Setup, liar: usize, commands: u64) -> Rig {
    let mut setup = setup.streams(CRANES, 2_000).also(Direction::Forward, Priority::High);
    setup.scenario.receiver_thread.get_or_insert_default().connections = CRANES;
    let mut rig = setup.build();
    rig.traffic[CRANES..].fill(Traffic { per_second: commands, lengths: 64..=64 });
    rig.relays[liar].compromise();
    rig.open()
}

impl Setup {
    /// A unit of counted work takes the receiving thread so many nanoseconds.
    pub fn work_ns(mut self, work_ns: f64) -> Self {
        self.scenario.receiver_thread = Some(ThreadKeys { work_ns, ..ThreadKeys::default() });
        self
    }
}

/// Plays four seconds, of over 64,000 messages each, and demands 99.9% of them.
#[track_caller]
pub fn expect_the_promise_for_all(rig: &mut Rig) {
    let on_time = on_time_for_all(rig);
    assert!(on_time >= 0.999, "only {on_time} are on time");
}

/// Plays the same, and returns that share.
pub fn on_time_for_all(rig: &mut Rig) -> f64 {
    let lost = [(); 4].map(|()| {
        let before: u64 = rig.losses().iter().sum();
        rig.run(SECOND);
        rig.losses().iter().sum::<u64>() - before
    });
    println!("lost in each second: {lost:?}");
    1.0 - lost.iter().sum::<u64>() as f64 / (4.0 * 64_000.0)
}
