//! The half of a data nonce that no snapshot of a machine can repeat.
//!
//! Any generator whose state is in memory would repeat itself, the kernel's too. So salts come from the processor.
//! **A salt is drawn only once all that it will seal is in place.** A snapshot that has the salt then has those bytes
//! too, and can only seal the same datagrams again.

use super::envelope::SALT_BYTES;

pub(super) type Salt = [u8; SALT_BYTES];

/// `None` if the processor has no generator, or that has failed. Some that are broken report success, with all ones.
pub(super) fn draw() -> Option<Salt> {
    let bits = generate().filter(|bits| ![0, u64::MAX].contains(bits));
    bits.map(u64::to_le_bytes)
}

#[cfg(target_arch = "x86_64")]
fn generate() -> Option<u64> {
    let mut bits = 0;
    // SAFETY: the processor has the instruction.
    let is_drawn = is_x86_feature_detected!("rdrand")
        && unsafe { std::arch::x86_64::_rdrand64_step(&mut bits) } == 1;
    is_drawn.then_some(bits)
}

#[cfg(target_arch = "aarch64")]
fn generate() -> Option<u64> {
    std::arch::is_aarch64_feature_detected!("rand").then(|| {
        let bits: u64;
        // SAFETY: the processor has this register, RNDR. It reads as 0 on a failure.
        unsafe { std::arch::asm!("mrs {}, s3_3_c2_c4_0", out(reg) bits, options(nostack)) };
        bits
    })
}

#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
fn generate() -> Option<u64> {
    None
}
