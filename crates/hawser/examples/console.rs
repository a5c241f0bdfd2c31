//! Prints what the crane sends.

use hawser::{Endpoint, Event, config::EndpointSettings};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut endpoint = Endpoint::open(EndpointSettings::load("receiver.toml")?)?;
    let mut video = endpoint.receiver("crane", "video")?;
    while let Some(event) = video.recv() {
        match event {
            Event::Message(message) => println!("{}", String::from_utf8_lossy(&message)),
            Event::Lost(numbers) => println!("lost {numbers:?}"),
            other => println!("{other:?}"),
        }
    }
    Ok(())
}
