//! A crane's task, which answers each command on its own stream.

use hawser::tokio::{Receiver, Sender};
use hawser::{Endpoint, Event, config::EndpointSettings};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut endpoint = Endpoint::open(EndpointSettings::load("crane.toml")?)?;
    let mut commands = Receiver::new(endpoint.receiver("commands")?)?;
    let mut answers = Sender::new(endpoint.sender("answers")?)?;
    answers.wait_for_epoch().await?;
    while let Some(event) = commands.recv().await {
        match event {
            Event::Message(command) => println!("answered: {:?}", answers.send(&command)),
            other => println!("{other:?}"),
        }
    }
    Ok(())
}
