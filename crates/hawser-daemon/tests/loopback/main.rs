//! The services on real sockets. A busy machine may cost messages, so these tests demand only that
//! nothing is wrong or unaccounted for, and that messages do get through.

mod gateway;
mod library;
mod relay;
mod reloads;
mod tasks;
mod test_network;
