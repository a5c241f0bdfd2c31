//! `hawser keygen`

use std::path::PathBuf;
use std::process::ExitCode;

use hawser_proto::{PoolSecret, PrivateKey};

use crate::outln;
use crate::secrets::{self, PRIVATE};

/// Write a new private key to a file, and print the public key that the other end needs
#[derive(clap::Args)]
pub struct Args {
    /// Where to keep it; an existing file is never overwritten. In a directory, a key gets the name by which a
    /// fleet's files know it
    file: PathBuf,
    /// Make the secret of a pool of relays instead, and print nothing
    #[arg(long)]
    pool: bool,
    /// Make nothing, and print the public key of the private key that is in the file
    #[arg(long, conflicts_with = "pool")]
    public: bool,
}

pub fn run(Args { file, pool, public }: Args) -> anyhow::Result<ExitCode> {
    if pool {
        let secret = PoolSecret::from_bytes(secrets::random()?);
        secrets::create(&file, &secrets::line(&secret), PRIVATE)?;
    } else if public {
        outln!("{}", secrets::read::<PrivateKey>(&file)?.public())?;
    } else {
        let key = PrivateKey::from_bytes(secrets::random()?);
        let file = if file.is_dir() { file.join(secrets::key_file(key.public())) } else { file };
        secrets::create(&file, &secrets::line(&key), PRIVATE)?;
        outln!("{}", key.public())?;
    }
    Ok(ExitCode::SUCCESS)
}
