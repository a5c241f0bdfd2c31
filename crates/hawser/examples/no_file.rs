//! A crane that states its settings in code, and starts one more stream while it runs.

use std::time::Duration;

use hawser::config::{
    EndpointSettings, PathBuilder, PeerBuilder, Priority, Rate, Role, StreamBuilder,
};
use hawser::{Endpoint, TimeDelta};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let key = std::fs::read_to_string("crane.key")?.parse()?;
    let public_key = std::fs::read_to_string("centre.public")?.parse()?;
    let centre = PeerBuilder::new("centre", Role::Initiator, 17, key, public_key)
        .path(PathBuilder::connect("fibre", Rate(45_000_000), "10.1.0.1:7417"))
        .stream(StreamBuilder::send("video").deadline(TimeDelta::from_millis(80)))
        .stream(StreamBuilder::receive("commands"))
        .build()?;
    let mut endpoint =
        Endpoint::open(EndpointSettings { peers: vec![centre], ..Default::default() })?;

    endpoint
        .add_stream("centre", StreamBuilder::send("status").priority(Priority::High).build()?)?;
    let status = endpoint.sender("centre", "status")?;
    status.wait_for_epoch(Duration::from_secs(10))?;
    status.send(b"ready")?;
    Ok(())
}
