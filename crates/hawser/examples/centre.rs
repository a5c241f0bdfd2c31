//! A centre's task, which answers the status of any number of cranes from one queue of events.

use hawser::{Endpoint, Event};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let endpoint = Endpoint::open("centre.toml")?;
    let mut events = endpoint.events()?;
    while let Some((stream, event)) = events.recv_async().await {
        match event {
            Event::Message(status) if stream.name() == "status" => {
                let sent = stream.peer().sender("commands")?.send(b"go on");
                println!("{stream}: {status:?}, {:?} old; answered: {sent:?}", status.age());
            }
            other => println!("{stream}: {other:?}"),
        }
    }
    Ok(())
}
