//! Sends each line of standard input to the console.

use std::time::Duration;

use hawser::Endpoint;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let endpoint = Endpoint::open("sender.toml")?;
    let video = endpoint.peer("console")?.sender("video")?;
    video.wait_for_epoch(Duration::from_secs(10))?;
    for line in std::io::stdin().lines() {
        video.send(line?.as_bytes())?;
    }
    Ok(())
}
