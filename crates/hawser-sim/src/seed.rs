//! Gives every random process of a run its own generator, so that none disturbs another.

use fastrand::Rng;

/// A node in a tree of seeds whose root is the scenario's.
#[derive(Clone, Copy, Debug)]
pub struct Seed(pub u64);

impl Seed {
    /// The child with this name.
    pub fn named(self, name: &str) -> Self {
        name.bytes().fold(self, |seed, byte| seed.child(byte.into()))
    }

    /// The child with this number. The mixing is SplitMix64's.
    pub fn child(self, number: u64) -> Self {
        let mix = |x: u64| {
            let x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
            let x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
            x ^ (x >> 31)
        };
        Self(mix(mix(self.0.wrapping_add(0x9e37_79b9_7f4a_7c15)).wrapping_add(number)))
    }

    /// The generator of this node.
    pub fn rng(self) -> Rng {
        Rng::with_seed(self.0)
    }
}
