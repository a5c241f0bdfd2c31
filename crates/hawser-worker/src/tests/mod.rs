//! Tests of whole ends.

mod closing;
mod ends;
mod port;
mod rerouting;
mod vectors;
