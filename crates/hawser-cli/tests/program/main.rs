//! The `hawser` program, as an operator meets it.

mod bench;
mod docs;
mod fleet;
mod lab;
mod setup;
mod site;
mod streams;
