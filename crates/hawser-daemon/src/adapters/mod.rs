//! Adapters: the ways in which an application that does not link Hawser reaches its streams.

pub mod udp;
