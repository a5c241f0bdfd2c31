# ARM64: cross-built, and tested in an emulator

**The problem.** Crane computers are often ARM boards. `scripts/package` could pack only for the host that it ran on, only the codec had run on ARM, and some boards,
such as the Raspberry Pi 4, have no AES instructions.

**What there is.** `scripts/cargo-arm64` runs any cargo command for ARM64, with `qemu-aarch64` as the runner, and `scripts/package arm64` uses it. It takes rustup's
target if that is installed. Otherwise it takes Debian's `rustc-web` and builds the standard library from source, which needs `RUSTC_BOOTSTRAP`. Only the second way has been run.

**What has run**, at dd7f280:

- The package builds in 4 minutes. Its program ran in the emulator, to write the manual pages. It has not been installed on an ARM host.
- All the tests of `hawser-codec` and `hawser-proto` pass: `scripts/cargo-arm64 test --release -p hawser-codec -p hawser-proto`. They include the specification's test vectors.
- The tests on real sockets have not run on ARM. `.ci/run` does none of this, because it would take most of its time.

**Nothing has been timed**: not the NEON kernels, the cryptography or the system calls. An emulator's times say nothing. It can count instructions, though
(`-singlestep -d exec`, as a Cortex-A72). `OPENSSL_armcap=1` turns the AES instructions off.

| instructions | with AES and PMULL | with NEON only |
| --- | --- | --- |
| seal 1,200 bytes with AES-128-GCM | 4,100 | 34,300 |
| a tag of 1,200 bytes (GMAC) | 1,550 | 12,100 |
| seal 100 bytes | 1,200 | 4,500 |
| a tag of 100 bytes; of 256 (SipHash, up to that length) | 525; 1,040 | the same |
| seal 1,200 bytes with ChaCha20-Poly1305, which Hawser does not use | 9,100 | 9,100 |

So without the instructions the cryptography of full packets costs about **eight times as much**, and that of small ones about twice as much. A crane that sends 2,000 messages of 1,200 bytes a second seals each once, and
gives each of about three packets two tags. That is 215 million instructions a second in place of 27 million. At one instruction a cycle and 1.5 GHz, which is
a guess, it is 14% of one core in place of 2%. A crane can afford that. A centre or a relay should have the instructions.

**Not done: a second cipher.** ChaCha20-Poly1305 would save such a crane about three quarters of a seal's cost. But its centre and its relays would have to use it too, where it takes twice
as many instructions as AES-GCM, and the handshake would need a negotiation.
