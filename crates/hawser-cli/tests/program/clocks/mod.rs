//! Clocks: what the files claim about them, and what happens when they are stepped.

mod claims;
mod gap;
mod long_cut;
mod marks;
mod step;
