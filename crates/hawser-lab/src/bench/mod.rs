//! What one part costs by itself. `docs/performance.md` has the figures.

pub mod codec;
pub mod neighbours;
pub mod overload;
pub mod relay;
