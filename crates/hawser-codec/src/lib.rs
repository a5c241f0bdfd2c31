//! Sliding-window random linear network coding over GF(256).
//!
//! An [`Encoder`] mixes the symbols in its window into repairs. A [`Recoder`] mixes what a relay
//! has forwarded, sources and repairs alike, without decoding. Both write an [`Equation`], which
//! names its symbols by number and so is true wherever and whenever it arrives. A [`Decoder`]
//! yields each missing symbol as soon as the equations determine it.
//!
//! Symbols may differ in length. A mix is as long as its longest symbol, and the others count as
//! padded with zeros. This crate knows nothing of time, paths or keys: the caller says when to
//! forget, and whether a solved symbol is authentic. `docs/coding.md` specifies the bytes.
//!
//! ```
//! use hawser_codec::{Added, Decoder, Encoder, Equation, Origins};
//!
//! let mut encoder = Encoder::new(0, 1200);
//! for word in ["raise", "the", "hook"] {
//!     encoder.push(word.len(), |symbol| symbol.copy_from_slice(word.as_bytes()));
//! }
//! let mut repair = Vec::new();
//! encoder.write_repair(7, &[encoder.window()], &mut repair);
//!
//! // The second symbol is lost on the way.
//! let mut decoder = Decoder::new(0, 1200);
//! decoder.add_source(0, encoder.symbol(0));
//! decoder.add_source(2, encoder.symbol(2));
//! let equation = Equation::parse(&repair, decoder.window().end)?;
//! assert_eq!(decoder.add_equation(&equation, Origins(1)), Added::Innovative);
//!
//! // A real check opens the symbol's seal. This one just finds where the padding starts.
//! decoder.solve(|_, padded| padded.iter().position(|&byte| byte == 0)).unwrap();
//! assert_eq!(decoder.symbol(1), Some(&b"the"[..]));
//! # Ok::<(), hawser_codec::Malformed>(())
//! ```

mod bits;
mod decoder;
mod encoder;
mod equation;
pub mod field;
mod names;
mod recoder;
mod slot;
mod work;

pub use decoder::{Added, Decoder, Origins};
pub use encoder::Encoder;
pub use equation::{Equation, Malformed, coefficient, max_header_len};
pub use names::widen;
pub use recoder::Recoder;
pub use work::Work;

/// The most symbols from the oldest to the newest of any window or mix.
pub const MAX_SPAN: u64 = 16_384;

/// The most symbols that the seeded part of an equation may name, and likewise the listed part.
pub const MAX_NAMED: usize = 1024;

/// The most unsolved equations that a decoder holds.
pub const MAX_ROWS: usize = 512;
