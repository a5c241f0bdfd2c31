//! The mistakes that no one file shows. The process that meets one must say so, and what to do.

use std::net::UdpSocket;
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use hawser_daemon::log::Event;

use crate::site::{PATIENCE, Service, Site, eventually, free_ports};

const PATHS: [&str; 3] = ["fibre", "5g", "microwave"];

/// What `hawser init` leaves, and a stranger's files in `other`.
struct Newcomer {
    site: Site,
    port: u16,
}

impl Newcomer {
    fn new() -> Self {
        let (site, port) = (Site::new(), free_ports());
        site.run(&format!("init --port {port}"));
        site.run("init other");
        Self { site, port }
    }

    fn relay(&self, path: &str) -> Service {
        self.site.start(&format!("relay relay-{path}.toml"))
    }

    fn end(&self, role: &str) -> Service {
        self.site.start(&format!("endpoint {role}.toml"))
    }

    fn ends(&self) -> [Service; 2] {
        ["sender", "receiver"].map(|role| self.end(role))
    }

    fn swap_for_a_strangers(&self, file: &str) {
        self.site.write(file, &self.site.read(&format!("other/{file}")));
    }

    /// What `hawser status` says of the sender.
    fn status(&self) -> String {
        self.site.run(&format!("status 127.0.0.1:{}", self.port))
    }
}

/// Waits until it tells of this obstacle on just these paths, in a message that has these words.
#[track_caller]
fn tells(service: &Service, obstacle: &str, paths: &[&str], words: &str) {
    let wanted = |event: &Event| matches!(event, Event::Obstacle(it) if it.obstacle == obstacle && it.paths == paths);
    let Event::Obstacle(advice) = service.wait_for(wanted) else { unreachable!() };
    assert!(advice.message.contains(words), "{}", advice.message);
}

#[test]
fn a_sender_that_is_started_first_says_what_it_waits_for_at_each_step() {
    let newcomer = Newcomer::new();
    let sender = newcomer.end("sender");
    tells(&sender, "no_relay", &PATHS, "the sender of crane, on fibre, 5g, microwave: no relay");
    assert!(newcomer.status().contains("no relay answers"));

    let _relays = ["5g", "microwave"].map(|path| newcomer.relay(path));
    tells(&sender, "no_peer", &PATHS[1..], "the receiver is not there");

    let receiver = newcomer.end("receiver");
    tells(&receiver, "no_relay", &["fibre"], "the receiver of crane, on fibre: ");

    let _fibre = newcomer.relay("fibre");
    receiver.wait_for(|it| matches!(it, Event::ObstacleGone { paths, .. } if *paths == ["fibre"]));
    eventually("nothing is in the way", || !newcomer.status().contains("the sender of"));
}

#[test]
fn a_wrong_key_is_named_at_both_ends() {
    let newcomer = Newcomer::new();
    newcomer.swap_for_a_strangers("keys/sender.key");
    let (_relays, [sender, receiver]) = (PATHS.map(|path| newcomer.relay(path)), newcomer.ends());
    tells(&sender, "no_welcome", &PATHS, "`peer`");
    tells(&receiver, "bad_hello", &PATHS, "fail to verify");
}

#[test]
fn a_wrong_key_on_a_path_with_no_relay_is_among_what_both_ends_suggest() {
    let newcomer = Newcomer::new();
    newcomer.swap_for_a_strangers("keys/sender.key");
    let address = format!("\"127.0.0.1:{}\"", newcomer.port + 2);
    for (role, way) in [("sender", "connect"), ("receiver", "listen")] {
        let relayed = format!("relays = [{address}]\npass =");
        newcomer.site.edit(&format!("{role}.toml"), &relayed, &format!("{way} = {address}\n#"));
    }
    newcomer.ends().iter().for_each(|end| tells(end, "no_contact", &["fibre"], "`peer`"));
}

#[test]
fn a_wrong_pass_is_named_by_the_relay_that_refuses_it() {
    let newcomer = Newcomer::new();
    newcomer.swap_for_a_strangers("keys/sender-5g.pass");
    let (relays, [sender, receiver]) = (PATHS.map(|path| newcomer.relay(path)), newcomer.ends());
    tells(&relays[1], "wrong_pass", &[], "`hawser pass`");
    tells(&sender, "no_relay", &["5g"], "`pass`");
    tells(&receiver, "no_peer", &["5g"], "the sender is not there");
}

#[test]
fn paths_in_a_different_order_are_named_at_both_ends() {
    let newcomer = Newcomer::new();
    let file = newcomer.site.read("receiver.toml");
    let mut tables: Vec<_> = file.split("[[stream.path]]").collect();
    tables.swap(1, 2);
    newcomer.site.write("receiver.toml", &tables.join("[[stream.path]]"));
    let (_relays, [sender, receiver]) = (PATHS.map(|path| newcomer.relay(path)), newcomer.ends());
    tells(&sender, "no_peer", &["fibre", "5g"], "in the same order");
    tells(&receiver, "no_peer", &["5g", "fibre"], "in the same order");
}

#[test]
fn a_draining_relay_is_not_taken_for_a_missing_one() {
    let newcomer = Newcomer::new();
    let _relay = newcomer.relay("fibre");
    newcomer.site.run(&format!("drain 127.0.0.1:{}", newcomer.port + 2));
    tells(&newcomer.end("sender"), "no_room", &["fibre"], "`hawser drain --undo`");
}

#[test]
fn a_deadline_that_is_shorter_than_the_path_is_named_at_both_ends() {
    let newcomer = Newcomer::new();
    let (relay, front) = (newcomer.port + 2, newcomer.port + 5);
    delay(front, relay, Duration::from_millis(70));
    newcomer.site.edit("sender.toml", &format!(":{relay}"), &format!(":{front}"));
    let _relay = newcomer.relay("fibre");
    newcomer.ends().iter().for_each(|end| tells(end, "too_slow", &["fibre"], "Raise `deadline`"));
}

/// Stands before a relay, and holds up what goes to it. It ends when its caller has long gone.
fn delay(front: u16, relay: u16, by: Duration) {
    let socket = UdpSocket::bind(("127.0.0.1", front)).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    let (onward, (line, held)) = (socket.try_clone().unwrap(), mpsc::channel());
    thread::spawn(move || {
        let (mut bytes, mut caller) = ([0; 2_048], None);
        while let Ok((len, from)) = socket.recv_from(&mut bytes) {
            if from.port() != relay {
                caller = Some(from);
                line.send((Instant::now() + by, bytes[..len].to_vec())).unwrap();
            } else if let Some(caller) = caller {
                socket.send_to(&bytes[..len], caller).ok();
            }
        }
    });
    thread::spawn(move || {
        for (due, datagram) in held {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            onward.send_to(&datagram, ("127.0.0.1", relay)).ok();
        }
    });
}
