//! Lets a test program stand between the kernel and the sockets that carry trunks.

use std::fmt::Debug;
use std::io;
use std::os::fd::AsFd;
use std::sync::OnceLock;

use crate::{Inbox, Options};

/// Holds back what one socket reads. Its descriptor is polled in place of the socket's.
pub trait DelayLine: AsFd + Debug + Send + Sync {
    /// Takes the batch that the socket has just read, and puts in its place the datagrams that are due.
    fn exchange(&mut self, inbox: &mut Inbox) -> io::Result<()>;
}

type Factory = Box<dyn Fn() -> io::Result<Box<dyn DelayLine>> + Send + Sync>;

static FACTORY: OnceLock<Factory> = OnceLock::new();

/// Gives a delay line to each socket for trunks that this process opens from now on. Only the first call counts.
pub fn set_delay_lines(make: impl Fn() -> io::Result<Box<dyn DelayLine>> + Send + Sync + 'static) {
    FACTORY.get_or_init(|| Box::new(make));
}

pub(crate) fn for_socket(options: &Options) -> io::Result<Option<Box<dyn DelayLine>>> {
    FACTORY.get().filter(|_| options.probes_mtu).map(|make| make()).transpose()
}
