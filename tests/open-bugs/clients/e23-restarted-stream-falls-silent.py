#!/usr/bin/env python3
"""A Rust program reads `peer.events()` on a ring, and restarts a receive stream. Its messages must go on.

It builds that program with cargo, which takes a minute. --control: the same program links the library.
"""

import os
import shutil
import subprocess
from pathlib import Path

from rig import CONTROL, PROJECT, Service, attached, main, need, stream, write

SOURCE = """
use std::time::{Duration, Instant};
fn main() -> Result<(), Box<dyn std::error::Error>> {
    let endpoint = hawser::Endpoint::%s?;
    let peer = endpoint.peer("far")?;
    let mut events = peer.events()?;
    let mut count = || {
        let (began, mut count) = (Instant::now(), 0);
        while began.elapsed() < Duration::from_secs(2) {
            count += matches!(events.recv_timeout(Duration::from_millis(50)), Ok((_, hawser::Event::Message(_)))) as u32;
        }
        count
    };
    let before = count();
    let _stream = peer.stream("commands")?.restart()?;
    Ok(println!("{before} {}", count()))
}
"""


def play():
    os.makedirs("client/src")
    Path("client/src/main.rs").write_text(SOURCE % ('open("crane.toml")' if CONTROL else 'attach("crane.sock")'))
    Path("client/Cargo.toml").write_text(
        f'[package]\nname = "client"\nedition = "2024"\n[dependencies]\nhawser.path = "{PROJECT}/crates/hawser"\n[workspace]\n'
    )
    shutil.copy(PROJECT / "Cargo.lock", "client")

    def cargo(verb):
        return subprocess.check_output(
            ["cargo", verb, "--quiet", "--offline", "--manifest-path", "client/Cargo.toml"], text=True
        )

    cargo("build")
    write("crane", "north", receive=[stream("commands", "500ms")])
    write("north", "crane", send=[stream("commands", "500ms")])
    Service("north")
    CONTROL or Service("crane")
    attached("north", "background(send, far.sender('commands'), 3000, 100)")
    before, after = map(int, cargo("run").split())
    need(before > 50, "too little came")
    print(f"{before} messages in 2 s before the restart, and {after} in 2 s after it")
    return after == 0


main(play, 900)
