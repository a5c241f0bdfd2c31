//! Prints what the crane sends.

use hawser::{Endpoint, Event};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let endpoint = Endpoint::open("receiver.toml")?;
    let mut video = endpoint.peer("crane")?.receiver("video")?;
    while let Some(event) = video.recv() {
        match event {
            Event::Message(message) => println!("{}", String::from_utf8_lossy(&message)),
            Event::Lost(numbers) => println!("lost {numbers:?}"),
            other => println!("{other:?}"),
        }
    }
    Ok(())
}
