//! Counts of one path's data packets, by the byte that names their stream.

/// Each count is modulo 2¹⁶, and lasts for the session. So it needs no care when a byte passes to another stream.
#[derive(Debug)]
pub struct CountsByStream([u16; 256]);

impl Default for CountsByStream {
    fn default() -> Self {
        Self([0; 256])
    }
}

impl CountsByStream {
    pub fn add(&mut self, stream: u8) {
        self.0[usize::from(stream)] = self.get(stream).wrapping_add(1);
    }

    pub fn get(&self, stream: u8) -> u16 {
        self.0[usize::from(stream)]
    }
}
