//! `hawser token`

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use hawser::config::text::Text;
use hawser_proto::{ConnectionId, Console, PoolSecret, Rate, Role, TokenClaims};

use crate::secrets::{self, PRIVATE};

/// Issue the token that admits one end of one connection to a pool of relays
///
/// A token is a secret of the end that it is for. The relays need not be told of it.
#[derive(clap::Args)]
pub struct Args {
    /// The file with the pool's secret, from `hawser keygen --pool`
    secret_file: PathBuf,
    /// The connection's id
    #[arg(long)]
    id: u32,
    /// Which end: initiator or responder
    #[arg(long, value_parser = Role::parse)]
    role: Role,
    /// Which of the crane's `consoles` an initiator is, by its number
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u8).range(..i64::from(Console::COUNT)))]
    console: u8,
    /// The most that a relay takes from that end or sends to it, such as 45Mbit/s
    #[arg(long, value_parser = Rate::parse)]
    rate: Rate,
    /// How long it is valid for, such as 90days
    #[arg(long, default_value = "1year", value_parser = super::values::lifetime)]
    valid_for: Duration,
    /// Write it to this new file, which only you can read, instead of printing it
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

pub fn run(
    Args { secret_file, id, role, console, rate, valid_for, out }: Args,
) -> anyhow::Result<ExitCode> {
    anyhow::ensure!(
        console == 0 || role == Role::Initiator,
        "a console is an initiator; remove --console"
    );
    let claims = TokenClaims {
        console: Console::new(console).expect("its range was checked"),
        connection: ConnectionId(id),
        role,
        rate,
        expires: secrets::expiry(valid_for),
        drive: None,
    };
    let token = secrets::line(&secrets::read::<PoolSecret>(&secret_file)?.issue(claims));
    match out {
        Some(file) => secrets::create(&file, &token, PRIVATE)?,
        None => crate::output::print(token)?,
    }
    Ok(ExitCode::SUCCESS)
}
