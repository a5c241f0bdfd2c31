//! What the receiver of a forwarded stream is told.

use super::*;

const WAY: TimeDelta = TimeDelta::from_millis(8);

impl Ends {
    fn forwarding() -> Self {
        let entropy = [[3; 32], [4; 32]].map(Entropy::new);
        let mut ends =
            Self { delay: |_, _| Some(WAY), ..Self::unconnected(1, 1, DEADLINE, entropy) };
        ends.run(2_000, false);
        ends.renew(7);
        ends
    }

    /// One round trip must do, also on an idle connection.
    fn renew(&mut self, origin: u16) {
        self.ends[0].renew(self.now, self.streams[0], origin);
        self.run(20, false);
        let sent = self.ends[0].stats().senders[0].epoch;
        assert_eq!(
            (sent.map(Epoch::origin), sent),
            (Some(origin), self.ends[1].stats().receivers[0].epoch)
        );
    }

    /// Sends for 300 ms, and returns the corrections that begin at about `since` or before.
    fn tell(&mut self, upstream: Upstream, since: Time) -> Vec<Correction> {
        self.told.clear();
        self.ends[0].set_upstream(self.now, self.streams[0], upstream);
        self.run(300, true);
        self.corrections(since)
    }

    fn checked_until(&self) -> Time {
        let epoch = self.ends[1].stats().receivers[0].epoch.unwrap();
        self.ends[1].checked(self.now, epoch).unwrap().until
    }

    fn corrections(&self, since: Time) -> Vec<Correction> {
        let all = self
            .told
            .iter()
            .filter_map(|it| if let Event::Corrected(it) = it { Some(*it) } else { None });
        all.filter(|it| it.since <= since).inspect(|it| assert!(it.since > since - TICK)).collect()
    }
}

#[test]
fn what_the_forwarder_has_not_checked_is_named_at_the_end_and_nothing_earlier() {
    let mut ends = Ends::forwarding();
    ends.run(500, true);
    let since = ends.now;
    assert_eq!(
        ends.tell(Upstream { unchecked_since: Some(since), ..Upstream::default() }, since),
        []
    );
    ends.renew(8);
    let [correction] = ends.corrections(since)[..] else { panic!("{:?}", ends.told) };
    assert!(correction.by > DEADLINE && correction.until >= ends.now);
}

#[test]
fn it_is_also_named_if_the_forwarder_dies_and_the_epoch_never_ends() {
    let mut ends = Ends::forwarding();
    ends.run(500, true);
    let since = ends.now;
    ends.tell(Upstream { unchecked_since: Some(since), ..Upstream::default() }, since);
    ends.delay = |_, _| None;
    ends.run(1_200, false);
    assert!(matches!(ends.corrections(since)[..], [it] if it.by > DEADLINE), "{:?}", ends.told);
}

#[test]
fn a_correction_is_passed_on_once_and_also_if_its_own_frames_were_lost() {
    let mut ends = Ends::forwarding();
    ends.run(500, true);
    let since = ends.now;
    ends.tell(Upstream { unchecked_since: Some(since), ..Upstream::default() }, since);
    // It has the sum of two corrections, and only the second one's time.
    let (corrected_by, corrected_since) = (TICK * 2, ends.now);
    let upstream =
        Upstream { corrected_by, corrected_since, unchecked_since: Some(ends.now), is_down: false };
    let [correction] = ends.tell(upstream, since)[..] else { panic!("{:?}", ends.told) };
    assert_eq!(correction.by, corrected_by);
    assert!(correction.until >= corrected_since + DEADLINE);
}

/// The forwarder gives up on a first sender that has died. Each frame rounds the same time anew.
#[test]
fn a_correction_of_what_the_forwarder_has_not_checked_names_nothing_that_is_checked_here() {
    for micros in (0..1_000).step_by(250) {
        let mut ends = Ends::forwarding();
        ends.run(500, true);
        let since = ends.now - TimeDelta::from_micros(micros);
        let mut upstream = Upstream { unchecked_since: Some(since), ..Upstream::default() };
        ends.tell(upstream, since);
        let checked = ends.checked_until();
        ends.now += TimeDelta::from_micros(400);
        (upstream.corrected_by, upstream.corrected_since) = (DEADLINE, since);
        upstream.unchecked_since = Some(ends.now);
        let [correction] = ends.tell(upstream, since)[..] else { panic!("{:?}", ends.told) };
        assert!(correction.since >= checked, "{micros}: {correction:?} before {checked:?}");
    }
}

#[test]
fn what_is_checked_stays_so_when_the_bound_of_the_forwarders_clock_falls() {
    let mut ends = Ends::forwarding();
    ends.run(500, true);
    let since = ends.now;
    ends.tell(Upstream { unchecked_since: Some(since), ..Upstream::default() }, since);
    let checked = ends.checked_until();
    ends.delay = |_, _| Some(WAY * 2);
    ends.run(3_000, true);
    let later = since + TimeDelta::from_millis(3);
    ends.tell(Upstream { unchecked_since: Some(later), ..Upstream::default() }, since);
    assert!(ends.checked_until() >= checked);
}

#[test]
fn the_link_is_down_while_the_forwarder_does_not_hear_the_first_sender() {
    let mut ends = Ends::forwarding();
    for (is_down, event) in [(true, ConnectionEvent::LinkDown), (false, ConnectionEvent::LinkUp)] {
        ends.run(5_000, false);
        ends.told.clear();
        ends.ends[0].set_upstream(
            ends.now,
            ends.streams[0],
            Upstream { is_down, ..Upstream::default() },
        );
        ends.run(12, false);
        assert_eq!(ends.told, [Event::Connection(event)]);
    }
}

#[test]
fn a_number_that_was_passed_over_is_kept_until_its_deadline_and_is_then_a_loss() {
    let mut ends = Ends::forwarding();
    ends.run(500, true);
    ends.run(100, false);
    let (stream, sent_at, before) = (ends.streams[0], ends.now, ends.delivered);
    ends.ends[0].pass_over(sent_at, stream, 2, sent_at);
    ends.run(1, true);
    ends.run(30, false);
    assert_eq!(ends.delivered, before);
    // Only the first of these is awaited.
    for back in [3, 3, 1, 4, 9_999] {
        ends.ends[0].send_passed_over(ends.now, stream, back, sent_at, b"up");
    }
    ends.run(12, false);
    assert_eq!(ends.delivered, before + 1);
    ends.run(100, false);
    assert_eq!(ends.delivered, before + 2);
    assert_eq!(ends.ends[1].stats().receivers[0].lost, 1);
    assert_eq!(ends.ends[0].stats().senders[0].lost_upstream, 1);
}

#[test]
fn numbers_that_the_forwarder_gives_up_are_losses_before_their_deadline_and_later_ones_are_kept() {
    let mut ends = Ends::forwarding();
    ends.run(500, true);
    ends.run(100, false);
    let (stream, sent_at, before) = (ends.streams[0], ends.now, ends.delivered);
    ends.ends[0].pass_over(sent_at, stream, 5, sent_at);
    ends.ends[0].give_up_passed_over(sent_at, stream, 2);
    ends.run(25, false);
    assert_eq!(ends.ends[1].stats().receivers[0].lost, 3);
    assert_eq!(ends.ends[0].stats().senders[0].lost_upstream, 3);
    (1..=5).for_each(|back| ends.ends[0].send_passed_over(ends.now, stream, back, sent_at, b"up"));
    ends.run(12, false);
    assert_eq!(ends.delivered, before + 2);
}

#[test]
fn a_new_epoch_begins_with_the_true_state_of_its_link() {
    let mut ends = Ends::forwarding();
    let [down, up] = [ConnectionEvent::LinkDown, ConnectionEvent::LinkUp].map(Event::Connection);
    for (is_down, news) in [(true, &down), (true, &down), (false, &up), (false, &up)] {
        ends.run(100, false);
        ends.told.clear();
        ends.ends[0].renew(ends.now, ends.streams[0], 7);
        let upstream = Upstream { is_down, ..Upstream::default() };
        ends.ends[0].set_upstream(ends.now, ends.streams[0], upstream);
        ends.run(12, false);
        let told = ends.told.iter().filter(|it| [&down, &up].contains(it));
        assert!(told.eq([news]), "{is_down}: {:?}", ends.told);
    }
}

#[test]
fn a_correction_ends_with_the_messages_that_it_is_for_however_long_the_deadline() {
    let mut ends = Ends::with_deadline(1, 1, TimeDelta::from_secs(10));
    ends.renew(7);
    ends.run(500, true);
    let (since, corrected_by) = (ends.now, TimeDelta::from_secs(120));
    ends.tell(Upstream { unchecked_since: Some(since), ..Upstream::default() }, since);
    let upstream = Upstream { corrected_by, corrected_since: since, ..Upstream::default() };
    assert!(
        matches!(ends.tell(upstream, since)[..], [it] if it.by == corrected_by),
        "{:?}",
        ends.told
    );
}
