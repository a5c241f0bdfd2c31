//! A client's right counts for what a desk does at any host.

use hawser_testkit::eventually;

use super::desks::{Terminal, write_files};

const STANDBY: u16 = 9748;
const FILE: &str = "fleet/centres/south/south-1.toml";

#[test]
fn a_client_that_may_change_only_watchers_ends_no_drive_at_a_host_that_lists_the_desk_as_one() {
    let Some(terminal) = Terminal::start() else { return };
    let fixture = &terminal.port.0;
    let south = "centre.south.standby.south-1 = '7'\ncentre.north";
    fixture.edit("inventory.toml", "centre.north", south);
    write_files(&terminal.port);
    let api = format!(
        "[api]\nlisten = '127.0.0.1:{STANDBY}'\ncertificate = '../../../host.crt'
        key = '../../../host.key'\nclient_ca = '../../../ca.crt'
        clients = [{{ name = 'stranger', may = ['watch'] }}]"
    );
    let file = fixture.read(FILE).replace("switched = \"desk\"", "switched = 'watcher'");
    fixture.write(FILE, &format!("{file}\n{api}"));
    for service in [&terminal.host, &terminal.crane, &terminal.desks[0]] {
        service.reload().unwrap();
    }
    let _standby = fixture.start(&format!("endpoint {FILE}"));
    terminal.assign(1, "control");
    eventually("the standby knows that the desk drives", || {
        let outcome = terminal.port.outcome("stranger", STANDBY, "DELETE /v1/desks/desk-0001", "");
        assert_ne!(outcome, "ok");
        outcome == "forbidden"
    });
    assert_eq!(terminal.modes(), "control - -");
}
