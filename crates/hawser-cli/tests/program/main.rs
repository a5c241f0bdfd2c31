//! The `hawser` program, as an operator meets it.

mod docs;
mod fleet;
mod lab;
mod setup;
mod site;
mod streams;
