//! A thread whose idle peers alone take most of its time, with three direct paths each and the default keep-alive.

use hawser_testkit::known_bug;

/// The share that is on time from `from_s` on, of one stream beside 100 idle peers. Their thread stands still from 3 to 4 s.
/// It is so many `times` slower than a real one: at 32 they stand for 400 on half of a slow core.
fn on_time(times: f64, from_s: f64) -> f64 {
    let paths = [8, 25, 40].map(|delay_ms| {
        format!(
            "[[paths]]\nname = 'p{delay_ms}'\nrate_mbit = 45\nrelays = 0
            near = {{ delay_ms = 0.1 }}\nfar = {{ delay_ms = {delay_ms} }}\n"
        )
    });
    let [read_us, packet_us, send_us] = [0.8, 0.6, 2.0].map(|it| it * times);
    let text = format!(
        "about = 'A test.'\nseed = 1\nseconds = 6.5\ndeadline_ms = 60
        [[streams]]\ncount = 1\ntraffic = 'steady'\npps = 100\nbytes = 1000
        [[streams]]\ncount = 100\ntraffic = 'steady'\npps = 0.001\nbytes = 64
        {}[expect]\nfrom_s = {from_s:.1}
        [receiver_thread]\nconnections = 1000\nsocket_kib = 1024
        read_us = {read_us:.1}\npacket_us = {packet_us:.1}\nsend_us = {send_us:.1}\nmessage_us = {send_us:.1}
        preempted = {{ for_ms = 1000, every_ms = 4000 }}",
        paths.concat()
    );
    let outcome = hawser_sim::run(&text.parse().unwrap_or_else(|error| panic!("{error}")));
    assert_eq!(outcome.report.breaches, 0, "{outcome}");
    outcome.report.on_time
}

/// Awake, they would take several times all of its time.
#[test]
fn idle_peers_let_a_thread_recover_from_a_stall() {
    assert_eq!([16.0, 32.0].map(|times| on_time(times, 5.5)), [1.0, 1.0]);
}

/// It first reads and answers all that they have sent in the stall.
#[test]
fn a_thread_with_many_idle_peers_resumes_within_500_ms_of_a_stall() {
    let on_time = on_time(40.0, 4.5);
    known_bug("D10", "are missed", || assert!(on_time >= 0.999, "messages are missed"));
}
