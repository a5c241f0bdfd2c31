//! The `hawser` program, as an operator meets it.

mod bench;
mod docs;
mod fleet;
mod lab;
mod links;
mod load;
mod mistakes;
mod namespace;
mod network;
mod operations;
mod package;
mod page;
mod pools;
mod quay;
mod reload;
mod setup;
mod site;
mod streams;
mod supervisor;
mod video;
mod watch;
mod wireshark;
