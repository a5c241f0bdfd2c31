//! A console's number can go to another console while an event waits.

use super::*;

#[test]
fn a_controller_has_the_name_that_it_had_when_it_took_the_crane() {
    for is_linked in [true, false] {
        let (fixture, address) = (Fixture::in_memory(), reserve_address());
        let [crane_key, north, south, west] = ["crane", "north", "south", "west"].map(|name| {
            let key = fixture.run(&format!("keygen {name}.key"));
            (name, format!("public_key = '{}'", key.trim()))
        });
        let write = |name: &str, second: Option<&(&str, String)>| {
            let listed = [&north].into_iter().chain(second);
            let listed = listed.map(|(name, key)| format!("{{ name = '{name}', {key} }}"));
            let consoles = Vec::from_iter(listed).join(", ");
            let (role, more, list, way) = match name {
                "crane" => ("responder", "state_directory = 'state'", "receive", "listen"),
                _ => ("initiator", &*crane_key.1, "send", "connect"),
            };
            let text = format!(
                "key = {{ file = '{name}.key' }}
                [[peer]]
                name = 'peer'
                role = '{role}'
                id = 17
                {more}
                consoles = [{consoles}]
                {list} = [{{ name = 'commands', ring = true }}]
                path = [{{ name = 'fibre', rate = '20Mbit/s', {way} = '{address}' }}]"
            );
            fixture.write(&format!("{name}.toml"), &text);
        };
        write("crane", Some(&south));
        let service = (!is_linked).then(|| fixture.start("endpoint crane.toml"));
        let crane = match is_linked {
            true => Endpoint::open(fixture.path("crane.toml")),
            false => Endpoint::attach(fixture.runtime_directory().join("crane.sock")),
        };
        let crane = crane.unwrap();
        let mut receiver = crane.peers()[0].receiver("commands").unwrap();
        for second in [Some(&south), None, Some(&west)] {
            write("crane", second);
            match &service {
                Some(service) => _ = service.reload().unwrap(),
                None => _ = crane.reload().unwrap(),
            }
            let Some((name, _)) = second else { continue };
            write(name, second);
            let console = fixture.start(&format!("endpoint {name}.toml"));
            let take = format!("take peer --pid {}", console.pid());
            eventually("it has the crane", || {
                fixture.command(&take).output().unwrap().status.success()
            });
        }
        let mut names = Vec::new();
        while names.len() < 2 {
            if let Event::Controller { console, .. } = next(&mut receiver) {
                names.extend(console);
            }
        }
        assert_eq!(names, ["south", "west"], "linked: {is_linked}");
    }
}
