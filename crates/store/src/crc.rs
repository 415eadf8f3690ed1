//! Joins CRC-32C checksums, so that a flow's comes from its extents' and not from its bytes.
//!
//! `crc_fast::checksum_combine` builds matrices at each call, and is too slow to run for every
//! extent.

/// Reflected, so the top bit is the constant term.
const POLYNOMIAL: u32 = 0x82f6_3b78;
const ONE: u32 = 1 << 31;

/// `SHIFTS[i][n]` moves a checksum past `n << 8 * i` bytes.
static SHIFTS: [[u32; 256]; 4] = {
    let (mut shifts, mut step, mut i) = ([[ONE; 256]; 4], ONE >> 8, 0);
    while i < 4 {
        let mut n = 1;
        while n < 256 {
            shifts[i][n] = multiply(shifts[i][n - 1], step);
            n += 1;
        }
        step = multiply(shifts[i][255], step);
        i += 1;
    }
    shifts
};

const fn multiply(mut a: u32, mut b: u32) -> u32 {
    let mut product = 0;
    while a != 0 {
        product ^= b * (a >> 31);
        a <<= 1;
        b = (b >> 1) ^ (POLYNOMIAL * (b & 1));
    }
    product
}

/// The checksum of two runs of bytes, one after the other.
pub fn join(first: u32, second: u32, second_bytes: u32) -> u32 {
    if first == 0 {
        return second;
    }
    let steps = second_bytes.to_le_bytes().into_iter().zip(&SHIFTS);
    let shift = |crc, (n, shifts): (u8, &[u32; 256])| multiply(shifts[usize::from(n)], crc);
    steps.fold(first, shift) ^ second
}

#[cfg(test)]
mod tests {
    use crc_fast::{CrcAlgorithm, checksum_combine};

    #[test]
    fn joining_agrees_with_the_library() {
        let mut rng = fastrand::Rng::with_seed(1);
        for bits in 0..32 {
            let (a, b, length) = (rng.u32(..), rng.u32(..), rng.u32(..) >> bits | 1);
            let expected =
                checksum_combine(CrcAlgorithm::Crc32Iscsi, a.into(), b.into(), length.into());
            assert_eq!(super::join(a, b, length), expected as u32, "{length}");
        }
    }
}
