//! Replays what fuzzing kept: `fuzz/corpus` for its coverage, and `fuzz/found` for having once failed.

use std::path::Path;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;

/// Each file has one input on each line, in base64.
fn replay(name: &str, target: fn(&[u8])) {
    let fuzz = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../fuzz");
    let read = |folder| std::fs::read_to_string(fuzz.join(folder).join(format!("{name}.txt")));
    let inputs =
        read("corpus").expect("every target has a corpus") + &read("found").unwrap_or_default();
    assert!(!inputs.is_empty());
    target(&[]);
    for line in inputs.lines() {
        let input = BASE64.decode(line).expect(line);
        assert!(std::panic::catch_unwind(|| target(&input)).is_ok(), "{name} fails on {line}");
    }
}

macro_rules! corpora {
    ($($target:ident),*) => {$(
        #[test]
        fn $target() {
            replay(stringify!($target), hawser_fuzz::$target);
        }
    )*};
}

corpora!(config, consoles, decoder, liar, parsers, peer, receipts, relay, ring);
