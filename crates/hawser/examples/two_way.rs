//! Both ends of a connection in one program, with no file: commands go to the crane, and answers come back.

use std::time::Duration;

use hawser::{Endpoint, Event, PathBuilder, PeerBuilder, Role, StreamBuilder};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    // Each end has its own private key, and the other end's public key.
    let (crane_key, console_key) = (hawser::generate_key()?, hawser::generate_key()?);

    // The ends have the same id (17), different roles, and streams of the same names.
    let crane = Endpoint::new()?;
    let to_console = crane.add_peer(
        PeerBuilder::new("console", Role::Responder, 17, &crane_key, console_key.public())
            .path(PathBuilder::listen("direct", "127.0.0.1:7317"))
            .stream(StreamBuilder::receive("commands"))
            .stream(StreamBuilder::send("answers")),
    )?;
    let console = Endpoint::new()?;
    let to_crane = console.add_peer(
        PeerBuilder::new("crane", Role::Initiator, 17, &console_key, crane_key.public())
            .path(PathBuilder::connect("direct", "127.0.0.1:7317"))
            .stream(StreamBuilder::send("commands"))
            .stream(StreamBuilder::receive("answers")),
    )?;

    // A send fails until the two ends have met.
    let (commands, answers) = (to_crane.sender("commands")?, to_console.sender("answers")?);
    commands.wait_for_epoch(Duration::from_secs(10))?;
    answers.wait_for_epoch(Duration::from_secs(10))?;

    // The crane answers each command, until its endpoint shuts down.
    let mut at_crane = to_console.receiver("commands")?;
    std::thread::spawn(move || {
        while let Some(event) = at_crane.recv() {
            if let Event::Message(command) = event {
                let answer = format!("done: {}", String::from_utf8_lossy(&command));
                answers.send(answer.as_bytes()).ok();
            }
        }
    });

    let mut at_console = to_crane.receiver("answers")?;
    for command in ["hoist", "slew", "stop"] {
        commands.send(command.as_bytes())?;
        // Messages come in line with other events, such as the start of the epoch.
        while let Ok(event) = at_console.recv_timeout(Duration::from_secs(1)) {
            match event {
                Event::Message(answer) => println!("{}", String::from_utf8_lossy(&answer)),
                Event::Lost(numbers) => println!("answers {numbers:?} were lost"),
                _ => continue,
            }
            break;
        }
    }
    Ok(())
}
