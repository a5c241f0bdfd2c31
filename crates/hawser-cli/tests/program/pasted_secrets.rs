//! No error shows a secret that was pasted where it does not belong.

use hawser_proto::PrivateKey;

use crate::fixture::Fixture;

#[test]
fn a_secret_in_place_of_a_files_name_is_hidden_in_any_form_and_a_name_is_not() {
    let fixture = Fixture::new();
    let error_with = |name: &str| {
        let peer = "name = 'crane', role = 'initiator', id = 1, path = [{ name = 'a', connect = '127.0.0.1:9' }]";
        let other = PrivateKey::from_bytes([0; 32]).public();
        fixture.write(
            "end.toml",
            &format!("key.file = {name:?}\npeer = [{{ {peer}, public_key = '{other}' }}]"),
        );
        let error = fixture.command("check end.toml").output().unwrap().stderr;
        String::from_utf8(error).unwrap()
    };
    for byte in 1..=8 {
        // It looks as random as a private one.
        let padded = PrivateKey::from_bytes([byte; 32]).public().to_string();
        let (key, piece) = (padded.trim_end_matches('='), &padded[..8]);
        let pem =
            format!("-----BEGIN PRIVATE KEY-----\n  {key}\n  {piece}\n-----END PRIVATE KEY-----");
        for text in
            [&padded, key, &format!("/etc/hawser/{key}"), &format!("{key}\r\n{piece}"), &pem]
        {
            let error = error_with(text);
            assert!(error.contains("name a readable file") && !error.contains(piece), "{error}");
        }
    }
    for name in [
        "/etc/hawser/secrets/centres/north/console.key",
        "/home/Ann/Port/cranes/crane0017/keys/own",
    ] {
        assert!(error_with(name).contains(name), "{name}");
    }
}
