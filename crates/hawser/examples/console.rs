//! Sends each line of standard input to the crane.

use std::time::Duration;

use hawser::{Endpoint, config::EndpointSettings};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut endpoint = Endpoint::open(EndpointSettings::load("sender.toml")?)?;
    let crane = endpoint.sender("crane")?;
    crane.wait_for_epoch(Duration::from_secs(10))?;
    for line in std::io::stdin().lines() {
        crane.send(line?.as_bytes())?;
    }
    Ok(())
}
