use std::num::NonZeroU16;

use serde::Deserialize;

use super::*;

#[derive(Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Sample {
    name: String,
    count: Option<NonZeroU16>,
    share: f64,
    on: bool,
    side: Option<Side>,
    pair: Option<(u8, u8)>,
    list: Vec<String>,
    peer: Vec<Sample>,
    inner: Option<Box<Sample>>,
}

#[derive(Debug, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Side {
    Crane,
    Centre,
}

fn sample(text: &str) -> Result<Sample, Mistake> {
    Document::parse(text)?.read()
}

fn utf_16(text: &str, bytes: fn(u16) -> [u8; 2]) -> Vec<u8> {
    text.encode_utf16().flat_map(bytes).collect()
}

#[test]
fn a_byte_order_mark_names_the_encoding_and_none_is_guessed() {
    let marked = "\u{feff}a\nSüd \u{fffd}";
    for bytes in [marked.into(), utf_16(marked, u16::to_le_bytes), utf_16(marked, u16::to_be_bytes)]
    {
        assert_eq!(*file::decode(&bytes).unwrap(), "a\nSüd \u{fffd}");
    }
    for (bytes, line) in [(&b"a\nS\xfcd"[..], 2), (b"a\0\n\0", 1), (b"\xff\xfe\0\0a\0\0\0", 1)] {
        let error = file::decode(bytes).unwrap_err().to_string();
        assert!(
            error.starts_with(&format!("line {line} ")) && error.ends_with("as UTF-8"),
            "{error}"
        );
    }
}

#[test]
fn a_file_with_no_end_is_refused() {
    assert!(read("/dev/zero".as_ref()).unwrap_err().to_string().contains("over 256 MiB"));
}

#[test]
fn what_has_one_meaning_gives_the_same_as_a_clean_file() {
    for (typed, clean) in [
        ("name = ' a\u{a0}\u{200b}'", "name = 'a'"),
        ("name = 17", "name = '17'"),
        ("name = 2030-01-31", "name = '2030-01-31'"),
        ("count = '1400'\nshare = '0.5'\non = 'True'", "count = 1400\nshare = 0.5\non = true"),
        ("side = 'Crane '", "side = 'crane'"),
        ("list = 'a'", "list = ['a']"),
        ("[peer]\nname = 'a'", "[[peer]]\nname = 'a'"),
    ] {
        assert_eq!(sample(typed).unwrap(), sample(clean).unwrap());
    }
}

#[test]
fn anything_else_is_refused_with_its_line_and_its_cause() {
    for (typed, cause) in [
        ("name\u{a0}= 'a'", "U+00A0"),
        ("\u{feff}name = 'a'", "invisible"),
        ("name = “a”", "typographic quote"),
        ("name = \"a”", "typographic quote"),
        ("share = −1", "U+2212"),
        ("name = 60ms # Süd", "in quotes"),
        ("name = 10.0.0.1:7300", "in quotes"),
        ("name = 1-250", "in quotes"),
        ("name = crane", "in quotes"),
        ("on = True", "lower case"),
        ("count = 1,400", "no comma"),
        ("count = 017", "leading zeros"),
        ("name = \"keys\\crane.key\"", "single quotes"),
        ("name = \"C:\\Users\"", "single quotes"),
        ("// remark", "starts with #"),
        ("count = 1 ; remark", "starts with #"),
        ("count = 1\ron = true\r", "CRLF"),
        ("[inner]", "double brackets"),
        ("count = 0", "count: expected a whole number from 1 to 65535, not 0"),
        ("count = 1.400", "whole number"),
        ("count = 99999999999999999999", "too large"),
        ("share = '0,5'", "expected a number, not \"0,5\""),
        ("on = 1", "expected true or false"),
        ("side = 'ship'", "expected one of \"crane\", \"centre\", not `ship`"),
        ("side = 1", "expected one of"),
        ("name = ['a']", "expected text in quotes, not a list"),
        ("pair = [1]", "expected a list of 2"),
        ("pair = [1, 2, 3]", "expected a list of 2"),
        ("peer = 'a'", "expected a table"),
        ("[[inner.inner]]", "single brackets"),
        ("nmae = 'a'", "`name`"),
    ] {
        let error = sample(&format!("[inner]\n{typed}\n")).expect_err(typed).to_string();
        assert!(error.starts_with("line 2: ") && error.contains(cause), "{typed}: {error}");
    }
}

#[test]
fn keys_that_a_shell_appends_to_utf_16_do_not_vanish_in_its_last_comment() {
    for order in [u16::to_le_bytes, u16::to_be_bytes] {
        let file = utf_16("\u{feff}a = 1\n# 上海港 「佛山工程」 北京起重机 Süd 中", order);
        assert!(file::decode(&file).is_ok());
        for more in [
            "id=12\n",
            "\nrevoked = [17]\n",
            "\r\n[centre]\r\nb = 1 ",
            "b = [\n  1,\n]\n\n",
            "b = 'Süd'\n\n",
        ] {
            let error = file::decode(&[&file, more.as_bytes()].concat()).unwrap_err().to_string();
            assert!(error.starts_with("line 2 ") && error.contains("UTF-16"), "{error}");
        }
    }
}
