//! Arithmetic modulo 251. Random rows are dependent about as often as over GF(256), and the
//! compiler can vectorise it unaided.

/// The number of elements.
pub const ORDER: u16 = 251;

const INVERSES: [u16; ORDER as usize] = {
    let mut table = [1; ORDER as usize];
    let mut a = 2;
    while a < ORDER {
        table[a as usize] = (ORDER - ORDER / a) * table[(ORDER % a) as usize] % ORDER;
        a += 1;
    }
    table
};

/// One symbol's part in an equation.
#[derive(Clone, Copy)]
pub struct Term {
    pub number: u32,
    pub coefficient: u16,
}

/// The inverse of a non-zero element.
pub fn inverse(a: u16) -> u16 {
    INVERSES[usize::from(a)]
}

/// `sum + a * b`, which cannot overflow sixteen bits.
pub fn mul_add(sum: u16, a: u16, b: u16) -> u16 {
    (sum + a * b) % ORDER
}
