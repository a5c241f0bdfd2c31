//! The `hawser` program, as an operator meets it.

mod bench;
mod docs;
mod fleet;
mod lab;
mod links;
mod mistakes;
mod network;
mod operations;
mod package;
mod page;
mod pools;
mod reload;
mod setup;
mod streams;
mod supervisor;
mod support;
mod video;
mod watch;
mod wireshark;

use support::{load, namespace, quay, site};
