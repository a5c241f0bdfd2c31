//! Tests of whole ends.

mod ends;
mod vectors;
