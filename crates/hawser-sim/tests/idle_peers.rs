//! A thread whose idle peers alone take most of its time, with three direct paths each and the default keep-alive.

use hawser_testkit::seeds::{Run, on_seeds};

/// The share that is on time from `from_s` on, of one stream beside 100 idle peers. Their thread stands still from 3 to 4 s.
/// It is so many `times` slower than a real one: at 32 they stand for 400 on half of a slow core.
fn on_time(run: &Run, times: f64, from_s: f64) -> f64 {
    play(run, 100, times, (from_s, 6.5), (1000, 4000))
}

/// The same with so many idle `peers`. The share counts from the first time to the second.
fn play(
    run: &Run,
    peers: u32,
    times: f64,
    (from_s, seconds): (f64, f64),
    stall: (u32, u32),
) -> f64 {
    let (seed, (for_ms, every_ms)) = (run.seed, stall);
    let paths = [8, 25, 40].map(|delay_ms| {
        format!(
            "[[paths]]\nname = 'p{delay_ms}'\nrate_mbit = 45\nrelays = 0
            near = {{ delay_ms = 0.1 }}\nfar = {{ delay_ms = {delay_ms} }}\n"
        )
    });
    let [read_us, packet_us, send_us] = [0.8, 0.6, 2.0].map(|it| it * times);
    let text = format!(
        "about = 'A test.'\nseed = {seed}\nseconds = {seconds:.1}\ndeadline_ms = 60
        [[streams]]\ncount = 1\ntraffic = 'steady'\npps = 100\nbytes = 1000
        [[streams]]\ncount = {peers}\ntraffic = 'steady'\npps = 0.001\nbytes = 64
        {}[expect]\nfrom_s = {from_s:.1}
        [receiver_thread]\nconnections = 1000\nsocket_kib = 1024
        read_us = {read_us:.1}\npacket_us = {packet_us:.1}\nsend_us = {send_us:.1}\nmessage_us = {send_us:.1}
        preempted = {{ for_ms = {for_ms}, every_ms = {every_ms} }}",
        paths.concat()
    );
    let outcome = hawser_sim::run(&text.parse().unwrap_or_else(|error| panic!("{error}")));
    assert_eq!(outcome.report.breaches, 0, "{outcome}");
    outcome.report.on_time
}

/// Awake, they would take several times all of its time.
#[test]
fn idle_peers_let_a_thread_recover_from_a_stall() {
    on_seeds([1], |run| {
        for times in [16.0, 32.0] {
            run.share("on_time", on_time(run, times, 5.5), 1.0);
        }
    });
}

/// It first reads and answers all that they have sent in the stall.
#[test]
fn a_thread_with_many_idle_peers_resumes_within_500_ms_of_a_stall() {
    on_seeds([1], |run| {
        run.share("on_time", on_time(run, 40.0, 4.5), 0.999);
    });
}

/// These stand for 3,200. The stall ends at 8 s, and the two seconds before it are whole.
#[test]
fn a_thread_that_its_idle_peers_nearly_fill_resumes_within_500_ms_of_a_short_stall() {
    on_seeds([1], |run| {
        let [before, soon, later] = [(5.7, 7.7), (8.5, 10.0), (10.5, 11.5)]
            .map(|times| play(run, 50, 64.0, times, (200, 8000)));
        run.share("before", before, 1.0);
        run.share("soon after", soon, 0.999).open_bug("D10");
        run.share("later", later, 1.0);
    });
}

/// They are all awake at first, which takes several times all of its time.
#[test]
fn a_thread_that_its_idle_peers_nearly_fill_delivers_within_2_s_of_their_start() {
    on_seeds([1], |run| {
        let on_time = play(run, 50, 64.0, (2.0, 5.0), (200, 8000));
        run.share("on_time", on_time, 0.999);
    });
}
