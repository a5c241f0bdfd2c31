//! Applications that send only when a test asks them to. `load` has those that never stop.

use std::net::UdpSocket;
use std::time::{Duration, Instant};

use hawser_testkit::{Author, TIMEOUT};

/// The programs at both ends of a stream.
pub struct Applications {
    pub input: UdpSocket,
    output: UdpSocket,
    pub author: Author,
    pub sent: u64,
}

impl Applications {
    pub fn new(input_port: u16, output_port: u16) -> Self {
        let input = UdpSocket::bind("127.0.0.1:0").unwrap();
        input.connect(("127.0.0.1", input_port)).unwrap();
        let output = UdpSocket::bind(("127.0.0.1", output_port)).unwrap();
        output.set_read_timeout(Some(Duration::from_millis(20))).unwrap();
        Self { input, output, author: Author::new(), sent: 0 }
    }

    /// New programs on the same sockets. Another test's child can hold a copy of one, so its port cannot be bound again.
    pub fn restarted(self) -> Self {
        while self.output.recv(&mut [0]).is_ok() {}
        Self { author: Author::new(), sent: 0, ..self }
    }

    pub fn message_len(index: u64) -> usize {
        Author::HEADER + fastrand::Rng::with_seed(index).usize(..3_000)
    }

    fn message(&self, index: u64) -> Vec<u8> {
        self.author.message(index, Self::message_len(index))
    }

    /// Sends messages until `count` datagrams have come out. A busy machine may lose some.
    pub fn exchange(&mut self, count: usize) -> Vec<Vec<u8>> {
        let (mut received, mut buffer) = (Vec::new(), [0; 4_096]);
        let give_up = Instant::now() + TIMEOUT;
        while received.len() < count {
            assert!(Instant::now() < give_up, "only {} came out", received.len());
            self.input.send(&self.message(self.sent)).unwrap();
            self.sent += 1;
            received.extend(self.output.recv(&mut buffer).map(|len| buffer[..len].to_vec()));
        }
        received
    }

    pub fn assert_messages_come_through(&mut self) {
        let received = self.exchange(100);
        let index = |message: &Vec<u8>| self.author.verify(message, Self::message_len).unwrap();
        let indices = Vec::from_iter(received.iter().map(index));
        assert!(indices.is_sorted_by(|a, b| a < b), "{indices:?}");
    }
}
