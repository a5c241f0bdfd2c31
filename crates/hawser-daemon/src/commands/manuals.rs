//! `hawser manuals`

use std::fs;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap_complete::Shell;

/// Where each shell looks for completions, within a `share` directory.
const COMPLETIONS: [(Shell, &str, &str); 3] = [
    (Shell::Bash, "bash-completion/completions", "hawser"),
    (Shell::Fish, "fish/vendor_completions.d", "hawser.fish"),
    (Shell::Zsh, "zsh/vendor-completions", "_hawser"),
];

/// Write the man pages, and completions for bash, fish and zsh
#[derive(clap::Args)]
pub struct Args {
    /// Where such things are kept, such as /usr/share or ~/.local/share
    share: PathBuf,
}

pub fn run(Args { share }: Args, program: &clap::Command) -> anyhow::Result<ExitCode> {
    let write = || -> std::io::Result<()> {
        let pages = share.join("man/man1");
        fs::create_dir_all(&pages)?;
        clap_mangen::generate_to(program.clone(), pages)?;
        for (shell, folder, name) in COMPLETIONS {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut program.clone(), "hawser", &mut script);
            fs::create_dir_all(share.join(folder))?;
            fs::write(share.join(folder).join(name), script)?;
        }
        Ok(())
    };
    write().with_context(|| format!("cannot write in {}", share.display()))?;
    Ok(ExitCode::SUCCESS)
}
