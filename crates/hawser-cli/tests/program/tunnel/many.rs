//! Many cranes on one device. For a larger run:
//!
//!     CRANES=200 cargo test -p hawser-cli --test program tunnel::many

use std::thread;
use std::time::Duration;

use super::{may_make_devices, reaches};
use crate::fixture::Fixture;
use crate::namespace::{run, wire, within};

/// A bridge with no address of its own takes the lowest of its ports'. It would change as the cranes are
/// added, and those that know the old one would reach nothing until their ARP entry expires.
const SWITCH: &str = "
    ip -n centre link add switch address 02:00:00:00:00:01 type bridge
    ip -n centre address add 10.1.255.254/16 dev switch
    ip -n centre link set switch up";

/// A silent path has tried several source ports by then.
const CENTRE_IS_LATE_BY: Duration = Duration::from_secs(5);

#[test]
fn every_crane_answers_although_all_were_started_before_their_centre() {
    let Some(()) = may_make_devices() else { return };
    let cranes: u8 = std::env::var("CRANES").map_or(12, |it| it.parse().unwrap());
    wire(&["centre"], SWITCH);
    let fixture = Fixture::new();
    fixture.run("init --tunnel --centre 10.1.255.254");
    let (crane, centre) = (fixture.read("crane.toml"), fixture.read("centre.toml"));
    let (head, table) = centre.split_at(centre.find("[[peer]]").unwrap());
    let mut centre = head.replace("10.88.0.1/24", "10.88.0.1/16");

    let start_crane = |number: u8| {
        let host = format!("crane-{number}");
        // The ids are in several groups, so the connections are on several of the centre's threads.
        let own = |text: &str| {
            text.replace("id = 1", &format!("id = {}", u32::from(number) * 7))
                .replace("10.88.0.2/24", "10.88.0.2/16")
                .replace("10.88.0.2", &format!("10.88.1.{number}"))
        };
        centre += &own(table).replace("\"crane\"", &format!("'{host}'"));
        fixture.write(&format!("{host}.toml"), &own(&crane));
        wire(&[&host], "");
        run(&format!(
            "ip -n centre link add {host} master switch up type veth peer name uplink netns {host}
            ip -n {host} address add 10.1.1.{number}/16 dev uplink
            ip -n {host} link set uplink up"
        ));
        within(&host, || fixture.start(&format!("endpoint {host}.toml")))
    };
    let _cranes = Vec::from_iter((1..=cranes).map(start_crane));
    thread::sleep(CENTRE_IS_LATE_BY);
    fixture.write("centre.toml", &centre);
    let _centre = within("centre", || fixture.start("endpoint centre.toml"));
    (1..=cranes).for_each(|number| reaches("centre", &format!("10.88.1.{number}")));
}
