//! AES-128-GCM, from whichever library has code for this processor's widest AES instructions.
//!
//! AWS-LC has it for AVX-512. It has none for 256-bit VAES, as in Zen 3, where ring takes half the
//! time. The two give the same bytes. See `journal/sealing.md`.

use aws_lc_rs::aead as aws;
use ring::aead as ring;

use super::envelope::TAG_BYTES;

pub(super) enum Cipher {
    Aws(aws::LessSafeKey),
    Ring(Box<ring::LessSafeKey>),
}

fn has_only_256_bit_aes() -> bool {
    #[cfg(target_arch = "x86_64")]
    return is_x86_feature_detected!("vaes") && !is_x86_feature_detected!("avx512f");
    #[cfg(not(target_arch = "x86_64"))]
    false
}

impl Cipher {
    pub fn new(key: &[u8; 16]) -> Self {
        Self::with(key, has_only_256_bit_aes())
    }

    fn with(key: &[u8; 16], use_ring: bool) -> Self {
        let cipher = match use_ring {
            true => ring::UnboundKey::new(&ring::AES_128_GCM, key)
                .ok()
                .map(|key| Self::Ring(Box::new(ring::LessSafeKey::new(key)))),
            false => aws::UnboundKey::new(&aws::AES_128_GCM, key)
                .ok()
                .map(|key| Self::Aws(aws::LessSafeKey::new(key))),
        };
        cipher.expect("the key has the algorithm's length")
    }

    /// Encrypts `bytes`, up to the room for the tag at their end.
    pub fn seal(&self, counter: u64, head: &[u8], bytes: &mut [u8]) {
        let (text, tail) = bytes.split_at_mut(bytes.len() - TAG_BYTES);
        let sealed = match self {
            Self::Aws(key) => {
                let nonce = aws::Nonce::assume_unique_for_key(nonce(counter));
                let tag = key.seal_in_place_separate_tag(nonce, aws::Aad::from(head), text);
                tag.map(|tag| tail.copy_from_slice(tag.as_ref())).is_ok()
            }
            Self::Ring(key) => {
                let nonce = ring::Nonce::assume_unique_for_key(nonce(counter));
                let tag = key.seal_in_place_separate_tag(nonce, ring::Aad::from(head), text);
                tag.map(|tag| tail.copy_from_slice(tag.as_ref())).is_ok()
            }
        };
        assert!(sealed, "a datagram is not too long to seal");
    }

    /// Decrypts `bytes[from..]`, which end in their tag, to the start of `bytes`. Returns whether
    /// they are authentic.
    pub fn open(&self, counter: u64, head: &[u8], bytes: &mut [u8], from: usize) -> bool {
        match self {
            Self::Aws(key) => {
                let nonce = aws::Nonce::assume_unique_for_key(nonce(counter));
                (key.open_within(nonce, aws::Aad::from(head), bytes, from..)).is_ok()
            }
            Self::Ring(key) => {
                let nonce = ring::Nonce::assume_unique_for_key(nonce(counter));
                (key.open_within(nonce, ring::Aad::from(head), bytes, from..)).is_ok()
            }
        }
    }
}

fn nonce(counter: u64) -> [u8; 12] {
    let mut bytes = [0; 12];
    bytes[4..].copy_from_slice(&counter.to_be_bytes());
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_library_opens_what_the_other_seals_and_nothing_else() {
        let body = Vec::from_iter((0..1_000).map(|n| n as u8));
        for use_ring in [false, true] {
            let [sealer, opener] = [use_ring, !use_ring].map(|ring| Cipher::with(&[7; 16], ring));
            let mut sealed = [&[0; 5], &body[..], b"end", &[0; TAG_BYTES]].concat();
            sealer.seal(9, b"head", &mut sealed[5..]);
            let open = |counter, head: &[u8], mut bytes: Vec<u8>| {
                (opener.open(counter, head, &mut bytes, 5)).then(|| bytes[..1_003].to_vec())
            };
            assert_eq!(
                open(9, b"head", sealed.clone()),
                Some([&body[..], b"end"].concat())
            );
            assert_eq!(open(8, b"head", sealed.clone()), None);
            assert_eq!(open(9, b"heap", sealed.clone()), None);
            sealed[500] ^= 1;
            assert_eq!(open(9, b"head", sealed), None);
        }
    }
}
