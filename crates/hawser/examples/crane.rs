//! Sends each line of standard input to the console.

use std::time::Duration;

use hawser::{Endpoint, config::EndpointSettings};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut endpoint = Endpoint::open(EndpointSettings::load("sender.toml")?)?;
    let video = endpoint.sender("console", "video")?;
    video.wait_for_epoch(Duration::from_secs(10))?;
    for line in std::io::stdin().lines() {
        video.send(line?.as_bytes())?;
    }
    Ok(())
}
