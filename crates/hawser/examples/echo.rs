//! A crane's task, which answers each command on another stream of the same connection.

use hawser::tokio::{Receiver, Sender};
use hawser::{Endpoint, Event, config::EndpointSettings};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut endpoint = Endpoint::open(EndpointSettings::load("crane.toml")?)?;
    let mut commands = Receiver::new(endpoint.receiver("centre", "commands")?)?;
    let mut answers = Sender::new(endpoint.sender("centre", "answers")?)?;
    answers.wait_for_epoch().await?;
    while let Some(event) = commands.recv().await {
        match event {
            Event::Message(command) => println!("answered: {:?}", answers.send(&command)),
            other => println!("{other:?}"),
        }
    }
    Ok(())
}
