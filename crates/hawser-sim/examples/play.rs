//! Plays one file or one random network, for an ablation: `play FILE|NETWORK SEED [SHARE]`.
use hawser_sim::report::Limit;
use hawser_sim::scenario::{Overrides, Scenario};

fn main() {
    let args = Vec::from_iter(std::env::args());
    let mut scenario = match args[1].parse() {
        Ok(network) => hawser_sim::swarm::draw_network(network),
        Err(_) => Scenario::load(args[1].as_ref()).unwrap(),
    };
    if args[2] == "show" {
        return println!("{scenario}");
    }
    scenario.seed = args[2].parse().unwrap_or(scenario.seed);
    if let Some(share) = args.get(3).map(|it| it.parse::<f64>().unwrap()).filter(|&it| it < 1.0) {
        let world = scenario.coupled_streams();
        let streams = ((scenario.stream_count() as f64 * share) as usize / world).max(1) * world;
        let streams = Some(streams.min(scenario.stream_count()));
        scenario =
            scenario.clone().with(Overrides { streams, ..Default::default() }).unwrap_or(scenario);
    }
    let off = std::env::var("OFF").unwrap_or_default();
    if let Some(policy) = off.split(',').find_map(|it| it.parse().ok()) {
        scenario.transport.policy = Some(policy);
    }
    let report = hawser_sim::run(&scenario).report;
    let demands = report.demands.iter().map(|it| match it.limit {
        Limit::Least(limit) => (&it.key, it.value, limit, true),
        Limit::Most(limit) => (&it.key, it.value, limit, false),
    });
    let timeline = std::env::var("TIMELINE").ok().map(|_| &report.timeline);
    println!(
        "{}",
        serde_json::json!({
            "sent": report.sent, "missed": report.missed, "wire": report.wire_ratio, "air": report.air_ratio,
            "breaches": report.breaches, "share": report.rate_share, "tcp": report.tcp_share, "p999": report.p999_ms,
            "paths": Vec::from_iter(report.paths.iter().map(|it| it.air_ratio)), "timeline": timeline,
            "demands": Vec::from_iter(demands), "hits": hawser_proto::knob::hits(),
        })
    );
}
