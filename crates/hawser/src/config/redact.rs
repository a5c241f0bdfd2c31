//! Messages quote the values that they complain of, and a secret pasted under the wrong key is such a value.

const HIDDEN: &str = "<secret>";
/// Base64 of this length is hidden if it ends in `=`.
const SHORTEST_PADDED: usize = 16;
/// Other base64 is hidden if it has so many characters in a row, of which so many are rare in a file's name. That is 58% of
/// random ones, so under one key in 100,000 has fewer.
const WINDOW: usize = 32;
const RARE_IN_WINDOW: usize = 9;

/// Hides whatever looks like a key or a token.
pub(super) fn redact(message: &str) -> String {
    let hide = |piece: &str| {
        let run = piece.trim_end_matches(|it| !is_in_base64(it));
        match &piece[run.len()..] {
            "=" if run.len() >= SHORTEST_PADDED => HIDDEN.to_owned(),
            end if looks_random(run) => format!("{HIDDEN}{end}"),
            _ => piece.to_owned(),
        }
    };
    without_pem_keys(message).split_inclusive(|it| !is_in_base64(it)).map(hide).collect()
}

/// It may have several lines, whose ends a message may show as `\n`.
fn is_in_base64(character: char) -> bool {
    character.is_ascii_alphanumeric() || "+/\r\n\\".contains(character)
}

fn looks_random(run: &str) -> bool {
    let is_rare = |it: &&u8| it.is_ascii_uppercase() || it.is_ascii_digit() || **it == b'+';
    run.as_bytes().windows(WINDOW).any(|it| it.iter().filter(is_rare).count() >= RARE_IN_WINDOW)
}

/// Hides all between a private key's markers, however it is indented or wrapped.
fn without_pem_keys(message: &str) -> String {
    const DASHES: &str = "-----";
    let mut pieces = Vec::from_iter(message.split(DASHES));
    for body in 1..pieces.len() - 1 {
        if pieces[body - 1].starts_with("BEGIN ") && pieces[body - 1].ends_with("PRIVATE KEY") {
            pieces[body] = HIDDEN;
        }
    }
    pieces.join(DASHES)
}
