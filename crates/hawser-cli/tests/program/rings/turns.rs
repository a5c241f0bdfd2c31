//! A busy worker's turn is long, so a program with many streams must not wait for a turn for each.

use std::os::fd::{AsFd, OwnedFd};

use hawser::config::EndpointSettings;
use hawser::ring::socket::{self, MOST_AT_ONCE, Reply, Request};
use hawser::runtime::EndpointControl;
use hawser_daemon::gateway::Gateway;
use rustix::net::SocketAddrUnix;

use super::*;

const PEERS: usize = 20;
const STREAMS: usize = PEERS * 8;

fn without_the_worker(control: &EndpointControl, work: impl FnOnce()) {
    let ((hold, held), (end, ended)) = (mpsc::channel(), mpsc::channel());
    let wait = move || {
        hold.send(()).unwrap();
        ended.recv_timeout(TIMEOUT).ok();
        false
    };
    thread::scope(|scope| {
        scope.spawn(|| control.restart_stream("p1", "s0", wait).unwrap());
        held.recv().unwrap();
        work();
        end.send(()).expect("the request has waited for the worker");
    });
}

/// Passes a program's requests on until it has all its streams. Returns how many were allowed a turn.
fn count_turns(program: &OwnedFd, service: &OwnedFd, control: &EndpointControl) -> usize {
    let (mut turns, mut missing) = (0, STREAMS);
    while missing > 0 {
        let (request, files) = socket::recv::<Request>(program).unwrap();
        let mut pass_on = || {
            socket::send(service, &request, &Vec::from_iter(files.iter().map(AsFd::as_fd)))
                .unwrap();
            loop {
                let (reply, files) = socket::recv::<Reply>(service).unwrap();
                socket::send(program, &reply, &Vec::from_iter(files.iter().map(AsFd::as_fd)))
                    .unwrap();
                match reply {
                    Reply::Peer(_) => {}
                    Reply::Attached => break missing -= 1,
                    _ => break,
                }
            }
        };
        if let Request::Prepare { .. } = request {
            turns += 1;
            pass_on();
        } else {
            without_the_worker(control, pass_on);
        }
    }
    turns
}

#[test]
fn many_streams_come_and_return_in_a_few_turns_of_their_worker() {
    let fixture = Fixture::in_memory();
    let stream = |it: usize| format!("[[peer.receive]]\nname = 's{it}'\nring = true\n");
    let streams = Vec::from_iter((0..STREAMS / PEERS).map(stream));
    let entry = |id| peer(CONSOLE, &format!("p{id}"), id, reserve_address(), &streams);
    let [front, back] = ["front.sock", "back.sock"].map(|it| fixture.path(it));
    let peers = String::from_iter((1..=PEERS as u32).map(entry));
    write_end(&fixture, "many.toml", CONSOLE, &format!("threads = 1\nsocket = {back:?}\n{peers}"));

    let listener = socket::open().unwrap();
    rustix::net::bind(&listener, &SocketAddrUnix::new(&front).unwrap()).unwrap();
    rustix::net::listen(&listener, 16).unwrap();
    let mut program = None;
    for _ in 0..2 {
        let settings = EndpointSettings::load(fixture.path("many.toml")).unwrap();
        let (gateway, service) =
            (Gateway::start(settings, std::io::sink()).unwrap(), socket::open().unwrap());
        rustix::net::connect(&service, &SocketAddrUnix::new(&back).unwrap()).unwrap();
        let front = front.clone();
        program.get_or_insert_with(|| {
            thread::spawn(move || {
                let endpoint = Endpoint::attach(front).unwrap();
                (endpoint.events().unwrap(), endpoint)
            })
        });
        let connection =
            rustix::net::accept_with(&listener, rustix::net::SocketFlags::CLOEXEC).unwrap();
        let turns = count_turns(&connection, &service, &gateway.control());
        assert_eq!(turns, STREAMS.div_ceil(MOST_AT_ONCE));
    }
    program.unwrap().join().unwrap();
}
