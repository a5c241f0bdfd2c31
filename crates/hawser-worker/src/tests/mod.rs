//! Tests of whole ends.

mod ends;
mod moving;
mod vectors;
