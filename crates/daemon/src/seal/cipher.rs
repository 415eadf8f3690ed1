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

    /// Fills `out` with `body` and `trailer`, encrypted, and then the tag.
    pub fn seal(&self, counter: u64, head: &[u8], body: &[u8], trailer: &[u8], out: &mut [u8]) {
        let sealed = match self {
            Self::Aws(key) => {
                let (text, tail) = out.split_at_mut(body.len());
                let nonce = aws::Nonce::assume_unique_for_key(nonce(counter));
                let head = aws::Aad::from(head);
                (key.seal_out_of_place_scatter(nonce, head, body, text, trailer, tail)).is_ok()
            }
            Self::Ring(key) => {
                let (text, tail) = out.split_at_mut(out.len() - TAG_BYTES);
                text[..body.len()].copy_from_slice(body);
                text[body.len()..].copy_from_slice(trailer);
                let nonce = ring::Nonce::assume_unique_for_key(nonce(counter));
                let tag = key.seal_in_place_separate_tag(nonce, ring::Aad::from(head), text);
                tag.map(|tag| tail.copy_from_slice(tag.as_ref())).is_ok()
            }
        };
        assert!(sealed, "the buffers have matching lengths");
    }

    /// Decrypts `sealed`, which ends in its tag, into `plain`. Returns whether it is authentic.
    pub fn open(&self, counter: u64, head: &[u8], sealed: &[u8], plain: &mut [u8]) -> bool {
        let Some((text, tag)) = sealed.split_last_chunk::<TAG_BYTES>() else {
            return false;
        };
        match self {
            Self::Aws(key) => {
                let nonce = aws::Nonce::assume_unique_for_key(nonce(counter));
                (key.open_separate_gather(nonce, aws::Aad::from(head), text, tag, plain)).is_ok()
            }
            Self::Ring(key) => {
                plain.copy_from_slice(text);
                let nonce = ring::Nonce::assume_unique_for_key(nonce(counter));
                let (head, tag) = (ring::Aad::from(head), ring::Tag::from(*tag));
                (key.open_in_place_separate_tag(nonce, head, tag, plain, 0..)).is_ok()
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
            let (mut sealed, mut plain) = (vec![0; 1_003 + TAG_BYTES], vec![0; 1_003]);
            sealer.seal(9, b"head", &body, b"end", &mut sealed);
            assert!(opener.open(9, b"head", &sealed, &mut plain));
            assert_eq!(plain, [&body[..], b"end"].concat());
            assert!(!opener.open(8, b"head", &sealed, &mut plain));
            assert!(!opener.open(9, b"heap", &sealed, &mut plain));
            sealed[500] ^= 1;
            assert!(!opener.open(9, b"head", &sealed, &mut plain));
        }
    }
}
