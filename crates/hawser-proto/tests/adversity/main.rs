//! The promises under failing relays, bad clocks and attack, in virtual time.
//!
//! Every test plays a scene in a [`harbour::Harbour`], which checks each delivery as it happens: a
//! wrong, repeated, reordered or late message fails the test whatever else it was looking at.
//! `-- --nocapture` prints the figures that the journal quotes.

mod clocks;
mod harbour;
mod liars;
mod outsiders;
mod pools;
mod relays;
mod rivals;
mod shapes;
