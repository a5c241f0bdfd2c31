//! Every kind of file that the program reads, as other systems save it.

use std::fs;

use crate::fixture::Fixture;

const INVENTORY: &str = "tokens_expire = 2100-01-01
    centre.north.hosts.a = 17
    pool = [{ name = 'fibre', rate = '10 Mbps', relays = { numbers = 1, address = '127.0.0.1:7400' } }]
    stream = [{ name = 'video', from = 'Crane', port_step = 2, centre_gateway_base = '127.0.0.1:8000', crane_gateway = '127.0.0.1:7300' }]";
const SCENARIO: &str = "about = 'A recorded radio.'
    seed = 1
    seconds = 1
    deadline_ms = 60
    streams = [{ count = 1, traffic = 'steady', pps = 50, bytes = 100 }]
    paths = [{ name = '5g', rate_mbit = 10, near = { delay_ms = 1 }, far = { delay_ms = 1 }, radio = { delays = 'delays' } }]";
const FLEET: &str = "fleet inventory.toml --out out";

/// Each file, and a command that reads it.
const READERS: [(&str, &str); 10] = [
    ("sender.toml", "check sender.toml receiver.toml"),
    ("keys/sender-5g.pass", "check sender.toml receiver.toml"),
    ("keys/sender.key", "keygen --public keys/sender.key"),
    ("relay-5g.toml", "check relay-5g.toml"),
    ("keys/5g.secret", "check relay-5g.toml"),
    ("inventory.toml", FLEET),
    ("out/fleet.key", FLEET),
    ("out/cranes/crane-0017.toml", FLEET),
    ("scenario.toml", "sim --json scenario.toml"),
    ("delays", "sim --json scenario.toml"),
];

#[test]
fn a_file_from_windows_gives_the_same_result_or_names_its_encoding() {
    let fixture = Fixture::new();
    fixture.write("inventory.toml", INVENTORY);
    fixture.write("scenario.toml", SCENARIO);
    fixture.write("delays", "0 1\n500 3\n");
    fixture.run("init");
    fixture.run(FLEET);
    // A report ends with the time that its run took.
    let result = |command| fixture.run(command).split("sim_cpu_us").next().unwrap().to_owned();
    for (file, command) in READERS {
        let (clean, expected) = (fixture.read(file), result(command));
        let marked = format!("\u{feff}{}", clean.replace('\n', "\r\n"));
        let utf_16 = Vec::from_iter(marked.encode_utf16().flat_map(u16::to_le_bytes));
        for bytes in [marked.as_bytes(), &utf_16] {
            fs::write(fixture.path(file), bytes).unwrap();
            assert_eq!(result(command), expected, "{file}");
        }
        for bytes in [&utf_16[2..], &[b"# S\xfcd\n", clean.as_bytes()].concat()] {
            fs::write(fixture.path(file), bytes).unwrap();
            fixture.refuses(command, &[file, "line 1", "save the file as UTF-8"]);
        }
        fs::write(fixture.path(file), clean).unwrap();
    }
}

#[test]
fn an_ambiguous_value_on_the_command_line_is_refused() {
    let fixture = Fixture::new();
    fixture.run("keygen --pool secret");
    let token = "token secret --id 1 --role Initiator --rate";
    fixture.run(&format!("{token} 45Mbps --valid-for 6Months"));
    fixture.refuses(&format!("{token} 45Mbps --valid-for 6m"), &["`min` or `months`"]);
    fixture.refuses(&format!("{token} 5MB/s"), &["bytes"]);
    fixture.refuses("init --port 7,300", &["'7,300'", "--port", "no comma"]);
    fixture.refuses("sim scenario.toml --seconds 5s", &["--seconds", "no unit"]);
    fixture.refuses("status 127.000.000.001:9740", &["leading zeros"]);
    fixture.refuses("init --tunnel --centre 127.1", &["four numbers"]);
}
