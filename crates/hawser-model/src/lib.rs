//! A coefficients-only model of one coded stream: how many messages miss their deadline under a
//! given schedule, and for how many bytes?
//!
//! A [`World`] is the traffic and the paths; a [`Rule`] is what the sender puts on each path.
//! [`measure`] plays one against the other, [`search`] finds the best rule of a family,
//! [`ladder`] is the best that it found, and [`yardstick`] has the schedules to compare that with.
//! There are no payloads and no feedback, so a sender's datagrams are worked out once and meet
//! hundreds of loss patterns. Times are in milliseconds throughout.
//!
//! ```
//! use hawser_model::{Effort, Loss, World, measure, yardstick};
//!
//! let world = World::radios(Loss::fades(0.05, 10.0));
//! let copies = measure(&world, &yardstick::copies(&world), Effort::seconds(2000.0), 1);
//! // Two paths that are each down 5% of the time are down together 0.25% of it.
//! assert!((0.002..0.003).contains(&copies.missed));
//! ```

mod decode;
mod field;
mod ladder;
mod lane;
mod loss;
mod measure;
mod rule;
mod search;
mod traffic;
mod transmit;
mod world;
pub mod yardstick;

pub use ladder::ladder;
pub use loss::Loss;
pub use measure::{Effort, Outcome, measure};
pub use rule::{Lane, PathRule, Recoding, Rule, Shape, Sizes, Tap};
pub use search::{Goal, search};
pub use traffic::Traffic;
pub use world::{Path, World};
