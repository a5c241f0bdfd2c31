//! What is shown of some processes: themselves, their paths, and one row for each crane, each worst first.
//! If there is only one connection, its streams follow.

use std::collections::BTreeSet;
use std::fmt::Display;

use hawser_proto::MAX_PATHS;

use super::Answer;
use super::peers::{self, Joined};
use super::table::{Cell, Table, Tone};
use crate::diagnosis::Fault;
use crate::monitor::{
    EndpointStatus, PathState, PathStatus, PathSummary, PeerStatus, RelayStatus, Service, Status,
    StreamStatus,
};

/// The place of the peers among the [`tables`].
pub const PEERS: usize = 2;

pub fn tables(answers: &[Answer]) -> [Table; 4] {
    let endpoints: Vec<_> = endpoints(answers).collect();
    let all_paths =
        endpoints.iter().flat_map(|&(pid, it)| it.paths.iter().map(move |path| (pid, path)));
    [processes(answers), paths(all_paths), peers(&endpoints), streams(&endpoints)]
}

/// The second of the [`tables`] in half the rows: each path in its worse direction, or else its busier.
pub fn brief_paths(answers: &[Answer]) -> Table {
    let rank = |it: &&PathSummary| (it.states.keys().max().copied(), it.figures.bits_per_s as u64);
    let of_each = endpoints(answers).flat_map(|(pid, endpoint)| {
        let pairs = endpoint.paths.chunk_by(|one, other| one.name == other.name);
        pairs.filter_map(move |pair| Some((pid, pair.iter().max_by_key(rank)?)))
    });
    paths(of_each)
}

/// What to do about each fault. These are sentences, and too long for a table.
pub fn diagnoses(answers: &[Answer]) -> impl Iterator<Item = String> {
    endpoints(answers).flat_map(|(pid, endpoint)| {
        let messages =
            endpoint.diagnoses.iter().map(|it| it.message.replace(char::is_control, " "));
        messages.map(move |message| format!("{pid}: {message}"))
    })
}

/// See [`peers::wanted_ids`].
pub fn wanted_ids(answers: &[Answer]) -> Vec<u32> {
    peers::wanted_ids(&Vec::from_iter(endpoints(answers)))
}

fn endpoints(answers: &[Answer]) -> impl Iterator<Item = (u32, &EndpointStatus)> {
    answers.iter().flat_map(|(_, status)| status).filter_map(|status| match &status.service {
        Service::Endpoint(endpoint) => Some((status.pid, &**endpoint)),
        Service::Relay(_) => None,
    })
}

fn processes(answers: &[Answer]) -> Table {
    let row = |(target, answer): &Answer| match answer {
        Ok(status) => {
            let metrics = target.pid().map_or(target.to_string(), |_| status.metrics.to_string());
            process(status, metrics)
        }
        Err(error) => {
            let (pid, metrics) = (target.pid(), target.pid().is_none().then_some(target));
            let unknown = [maybe(pid), plain("-"), plain("-"), maybe(metrics), plain("-")];
            unknown.into_iter().chain([Cell::new(error, Tone::Bad)]).collect()
        }
    };
    let headings = [">PID", "KIND", ">UP", "METRICS", ">DROPPED", "STATE"];
    Table::new(headings, worst_first(answers.iter().map(row)))
}

fn process(status: &Status, metrics: String) -> Vec<Cell> {
    let (kind, state) = match &status.service {
        Service::Endpoint(endpoint) => ("endpoint", endpoint_state(endpoint)),
        Service::Relay(relay) => ("relay", relay_state(relay)),
    };
    let dropped = amount(status.datagrams_dropped.values().sum::<u64>() as f64);
    let up = match status.uptime_s {
        seconds @ ..120 => format!("{seconds}s"),
        seconds @ ..7_200 => format!("{}m", seconds / 60),
        seconds @ ..172_800 => format!("{}h", seconds / 3_600),
        seconds => format!("{}d", seconds / 86_400),
    };
    vec![plain(status.pid), plain(kind), plain(up), plain(metrics), plain(dropped), state]
}

fn endpoint_state(endpoint: &EndpointStatus) -> Cell {
    let streams = endpoint.senders + endpoint.receivers;
    let mut text =
        format!("{}, {}", counted(endpoint.connections, "peer"), counted(streams, "stream"));
    if endpoint.draining {
        text += ", draining";
    } else if endpoint.standing_by > 0 {
        text += &format!(", standby for {}", endpoint.standing_by);
    }
    for (&trouble, count) in &endpoint.troubles {
        text += &format!(", {count} {}", words(trouble.name()));
    }
    let at_best = if endpoint.draining { Tone::Doubtful } else { Tone::Good };
    Cell::new(text, endpoint.troubles.keys().next().map_or(at_best, |&worst| tone(worst)))
}

fn relay_state(relay: &RelayStatus) -> Cell {
    let (verb, tone) = match relay.draining {
        true => ("draining", Tone::Doubtful),
        false => ("carrying", Tone::Good),
    };
    let (count, listen, rate) = (relay.active_connections, relay.listen, amount(relay.bits_per_s));
    Cell::new(format!("{verb} {count}, {rate}bit/s, on {listen}"), tone)
}

fn paths<'a>(paths: impl Iterator<Item = (u32, &'a PathSummary)>) -> Table {
    let row = |pid, PathSummary { name, direction, interfaces, sources, states, figures }: &PathSummary| {
        let active = states.get(&PathState::Active).copied().unwrap_or(0);
        let all: usize = states.values().sum();
        let tone = match active {
            0 => Tone::Bad,
            _ if active < all => Tone::Doubtful,
            _ => Tone::Good,
        };
        vec![
            plain(pid),
            plain(name),
            plain(direction),
            Cell::new(format!("{active}/{all}"), tone),
            maybe(figures.loss.map(|loss| percent(loss, 1))),
            maybe(figures.burst.map(|burst| format!("{burst:.1}"))),
            maybe(figures.delay_ms.map(millis)),
            plain(amount(figures.bits_per_s)),
            maybe(figures.useful_share.map(|share| percent(share, 0))),
            maybe(figures.late_share.map(|share| percent(share, 0))),
            first_of(interfaces),
            first_of(sources),
        ]
    };
    let rows = paths.map(|(pid, path)| row(pid, path));
    let headings =
        ">PID PATH DIRECTION >ACTIVE >LOSS >BURST >DELAY >BIT/S >USEFUL >LATE INTERFACE SOURCE";
    Table::new(headings.split(' '), worst_first(rows))
}

fn peers(endpoints: &[(u32, &EndpointStatus)]) -> Table {
    let peers = peers::join(endpoints);
    // A column for each name of a path.
    let mut columns = Vec::new();
    for path in peers.iter().flat_map(|it| &it.peer.paths) {
        if columns.len() < MAX_PATHS && !columns.contains(&&*path.name) {
            columns.push(&*path.name);
        }
    }
    let rows = peers.iter().map(|it| peer_row(it, &columns)).collect();
    let headings = "PEER STATE >MISSED >GAPS".split(' ').chain(columns);
    let mut table = Table::new(headings.chain(">MSG/S >P99 >CLOCK >PID CONTROL".split(' ')), rows);
    // Each of the other cranes is counted at the process that does not stand by for it. All hosts have the same desks.
    let unlisted = |it: &EndpointStatus| {
        let listed = it.peers.iter().filter(|peer| !peer.standing_by && !peer.of_desk).count();
        it.connections.saturating_sub(it.standing_by + it.desk_connections + listed)
    };
    let desks = endpoints.iter().map(|(_, it)| it.desk_connections).max().unwrap_or(0);
    table.whole += endpoints.iter().map(|(_, it)| unlisted(it)).sum::<usize>()
        + desks.saturating_sub(peers.iter().filter(|it| it.peer.of_desk).count());
    table.whole = endpoints.iter().map(|(_, it)| it.connections).fold(table.whole, usize::max);
    table
}

fn each_peer<'a>(
    endpoints: &[(u32, &'a EndpointStatus)],
) -> impl Iterator<Item = (u32, &'a PeerStatus)> {
    endpoints.iter().flat_map(|&(pid, it)| it.peers.iter().map(move |peer| (pid, peer)))
}

fn peer_state(joined: &Joined) -> Cell {
    let peer = joined.peer;
    let is_on_all = |trouble| peer.streams.iter().all(|it| it.troubles.contains(&trouble));
    let (mut text, mut worst) = match joined.worst() {
        Some((_, trouble @ Fault::DeskGetsNothing)) if peer.standing_by => {
            (format!("standby, {}", words(trouble.name())), tone(trouble))
        }
        _ if peer.standing_by && joined.is_draining => ("drained".into(), Tone::Doubtful),
        _ if peer.standing_by => ("standby".into(), Tone::Good),
        _ if !peer.link_up => ("down".into(), Tone::Bad),
        Some((StreamStatus { name, .. }, trouble)) => {
            let which = if is_on_all(trouble) { String::new() } else { format!("{name}: ") };
            let idle = if peer.idle { "idle, " } else { "" };
            (format!("{idle}{which}{}", words(trouble.name())), tone(trouble))
        }
        None => (if peer.idle { "idle" } else { "ok" }.into(), Tone::Good),
    };
    if peer.is_connected() && joined.is_unheard_elsewhere() {
        text += ", unheard at another host";
        worst = worst.min(Tone::Doubtful);
    }
    Cell::new(text, worst)
}

fn peer_row(joined @ &Joined { pid, peer, .. }: &Joined, columns: &[&str]) -> Vec<Cell> {
    let streams = || peer.streams.iter();
    let (state, missed) = (peer_state(joined), percent(joined.miss_ratio(), 2));
    let mut row = vec![plain(&peer.name), state, plain(missed), plain(peer.incidents)];
    let named = |name| peer.paths.iter().find(|path| path.name == name);
    let health = |&name| named(name).filter(|_| !peer.standing_by).map_or(plain("-"), path_health);
    row.extend(columns.iter().map(health));
    row.extend([
        plain(amount(streams().fold(0.0, |sum, it| sum + it.messages_per_s))),
        maybe(streams().filter_map(|it| it.delay_p99_ms).reduce(f64::max).map(millis)),
        maybe(peer.clock_uncertainty_ms.map(millis)),
        plain(pid),
        maybe(peer.controller.as_ref().map(|name| format!("held by {name}"))),
    ]);
    row
}

fn streams(endpoints: &[(u32, &EndpointStatus)]) -> Table {
    let ids = BTreeSet::from_iter(each_peer(endpoints).map(|(_, peer)| peer.id));
    let peers = each_peer(endpoints).filter(|(_, peer)| ids.len() == 1 && !peer.standing_by);
    let rows = peers.flat_map(|(pid, peer)| peer.streams.iter().map(move |it| stream_row(pid, it)));
    let headings = ">PID STREAM DIRECTION STATE >MSG/S >TARGET >MISSED >P99";
    Table::new(headings.split(' '), worst_first(rows))
}

fn stream_row(pid: u32, stream: &StreamStatus) -> Vec<Cell> {
    let state = match stream.troubles.first() {
        Some(&worst) => Cell::new(words(worst.name()), tone(worst)),
        None => Cell::new("ok", Tone::Good),
    };
    vec![
        plain(pid),
        plain(&stream.name),
        plain(stream.direction),
        state,
        plain(amount(stream.messages_per_s)),
        maybe(stream.target_bits_per_s.map(|rate| amount(rate as f64))),
        plain(percent(stream.miss_ratio, 2)),
        maybe(stream.delay_p99_ms.map(millis)),
    ]
}

/// The worse of the two directions' states, or else the higher loss and the longer delay.
fn path_health(PathStatus { send, receive, .. }: &PathStatus) -> Cell {
    /// The promise covers paths with at most this loss rate.
    const PROMISED_LOSS: f64 = 0.05;
    let state = send.state.max(receive.state);
    if state != PathState::Active {
        return Cell::new(state.name(), Tone::Bad);
    }
    let both = [&send.figures, &receive.figures].into_iter();
    let loss = both.clone().filter_map(|it| it.loss).fold(0.0, f64::max);
    let delay = both.filter_map(|it| it.delay_ms).reduce(f64::max).map(millis).unwrap_or_default();
    let tone = if loss > PROMISED_LOSS { Tone::Doubtful } else { Tone::Good };
    Cell::new(format!("{} {delay}", percent(loss, 1)), tone)
}

fn worst_first(rows: impl Iterator<Item = Vec<Cell>>) -> Vec<Vec<Cell>> {
    let mut rows: Vec<_> = rows.collect();
    rows.sort_by_key(|row| row.iter().map(|cell| cell.tone).min());
    rows
}

fn tone(trouble: Fault) -> Tone {
    if trouble <= Fault::DeadlineMissed { Tone::Bad } else { Tone::Doubtful }
}

pub fn plain(text: impl Display) -> Cell {
    Cell::new(text, Tone::Plain)
}

pub fn maybe(text: Option<impl Display>) -> Cell {
    text.map_or(plain("-"), plain)
}

fn first_of(values: &BTreeSet<impl Display + Ord>) -> Cell {
    let more = if values.len() > 1 { ",..." } else { "" };
    maybe(values.first().map(|first| format!("{first}{more}")))
}

pub fn counted(count: usize, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

fn words(name: &str) -> String {
    name.replace('_', " ")
}

/// Formats a percentage. A value above zero is never shown as zero.
pub fn percent(share: f64, decimals: usize) -> String {
    let least = 0.1_f64.powi(decimals as i32);
    match share * 100.0 {
        0.0 => "0%".to_owned(),
        percent if percent < least => format!("<{least:.decimals$}%"),
        percent => format!("{percent:.decimals$}%"),
    }
}

fn millis(millis: f64) -> String {
    format!("{millis:.0}ms")
}

fn amount(count: f64) -> String {
    match count {
        ..1e4 => format!("{count:.0}"),
        ..1e6 => format!("{:.0}k", count / 1e3),
        ..1e9 => format!("{:.1}M", count / 1e6),
        _ => format!("{:.1}G", count / 1e9),
    }
}

#[cfg(test)]
mod tests {
    use super::super::table::stack;
    use super::*;

    #[test]
    fn a_crane_that_two_centres_know_has_one_row_and_is_counted_once() {
        let statuses = serde_json::from_str::<Vec<Status>>(include_str!("snapshot/harbour.json"));
        let centre = statuses.unwrap().into_iter().find_map(|it| match it.service {
            Service::Endpoint(centre) => {
                Some(EndpointStatus { connections: 30, standing_by: 10, ..*centre })
            }
            Service::Relay(_) => None,
        });
        let north = centre.unwrap();
        let mut south = EndpointStatus { standing_by: 20, ..north.clone() };
        south.peers.iter_mut().for_each(|peer| peer.standing_by = true);
        let lines = stack(&[peers(&[(777, &south), (888, &north)])], usize::MAX);
        let lines = Vec::from_iter(lines.iter().map(ToString::to_string));
        assert!(lines[1..4].iter().all(|row| row.contains("888")), "{lines:#?}");
        assert_eq!(lines[4..], ["and 27 more"]);
    }

    type Change = fn(&mut PeerStatus);

    /// A host whose peers are copies of a healthy one, with these names and changes.
    fn host(peers: &[(&str, Change)]) -> EndpointStatus {
        let statuses = serde_json::from_str::<Vec<Status>>(include_str!("snapshot/harbour.json"));
        let answers = statuses.unwrap().into_iter().map(|it| ("a:1".parse().unwrap(), Ok(it)));
        let answers = Vec::from_iter(answers);
        let mut healthy = endpoints(&answers).next().unwrap().1.peers[0].clone();
        (healthy.link_up, healthy.idle) = (true, false);
        healthy.streams.iter_mut().for_each(|it| (it.troubles, it.miss_ratio) = (vec![], 0.0));
        let peer = |&(name, change): &(&str, Change)| {
            let mut peer = PeerStatus { name: name.into(), ..healthy.clone() };
            change(&mut peer);
            peer
        };
        let peers = Vec::from_iter(peers.iter().map(peer));
        let standing_by = peers.iter().filter(|it| it.standing_by).count();
        EndpointStatus { connections: peers.len(), standing_by, peers, ..EndpointStatus::default() }
    }

    fn rows(north: &EndpointStatus, south: &EndpointStatus) -> Vec<String> {
        let lines = stack(&[peers(&[(777, north), (888, south)])], usize::MAX);
        let words = |it: String| Vec::from_iter(it.split_whitespace()).join(" ");
        lines[1..].iter().map(|it| words(it.to_string())).collect()
    }

    fn trouble(peer: &mut PeerStatus, fault: Fault) {
        peer.streams.iter_mut().for_each(|it| (it.troubles, it.miss_ratio) = (vec![fault], 0.25));
    }

    fn former_controller(peer: &mut PeerStatus) {
        (peer.standing_by, peer.link_up) = (true, false);
        trouble(peer, Fault::DeadlineMissed);
    }

    fn unheard(peer: &mut PeerStatus) {
        peer.link_up = false;
        trouble(peer, Fault::Down);
    }

    #[test]
    fn a_cranes_row_is_its_controllers_with_what_the_other_hosts_add() {
        let controller = host(&[("crane", |_| ())]);
        for (other, start) in [
            (former_controller as Change, "deadline missed 25.00% "),
            (unheard, "crane ok, unheard at another host 0% "),
        ] {
            let [row] = &rows(&host(&[("crane", other)]), &controller)[..] else { panic!() };
            assert!(row.contains(start) && row.contains(" 888 "), "{row}");
        }
    }

    #[test]
    fn a_crane_that_only_a_standby_lists_is_asked_for_at_the_hosts_that_have_left_some_out() {
        let standby = host(&[("crane", former_controller)]);
        let mut other = host(&[("other", |it| it.id = 99)]);
        assert!(peers::wanted_ids(&[(777, &standby), (888, &other)]).is_empty());
        other.connections = 30;
        assert_eq!(peers::wanted_ids(&[(777, &standby), (888, &other)]), [standby.peers[0].id]);
    }

    #[test]
    fn a_desk_has_one_row_and_comes_before_a_sound_crane_only_if_it_is_in_use_and_in_trouble() {
        let mut north = host(&[
            ("desk-well", |_| ()),
            ("desk-off", |it| {
                unheard(it);
                it.streams.iter_mut().for_each(|it| it.unused = true);
            }),
            ("desk-cut", unheard),
            ("crane", |_| ()),
        ]);
        north.desk_connections = 3;
        north.peers[..3].iter_mut().for_each(|it| it.of_desk = true);
        let mut south = north.clone();
        south.peers[..3].iter_mut().for_each(|it| it.id += 1 << 16);
        let rows = rows(&north, &south);
        let names = rows.iter().filter_map(|it| it.split(' ').next());
        assert_eq!(Vec::from_iter(names), ["desk-cut", "crane", "desk-off", "desk-well"]);
    }
}
