//! AEGIS-128X4 (RFC 10032), with tags of 128 bits.
//!
//! On large datagrams it takes under half of AES-GCM's time: `journal/sealing.md`.

use aegis::aegis128x4::{Aegis128X4, Aegis128X4Mac};

use super::envelope::TAG_BYTES;

fn nonce(counter: u64) -> [u8; 16] {
    u128::from(counter).to_le_bytes()
}

/// The tag is a MAC of the plaintext, and is the nonce of the key stream, as in SIV. So a datagram's number
/// may repeat, as it does on a machine that resumes from a snapshot of its memory.
pub(super) struct Cipher {
    key: [u8; 16],
    mac_key: [u8; 16],
}

impl Cipher {
    pub fn new(keys: &[u8; 32]) -> Self {
        let (halves, _) = keys.as_chunks();
        let (key, mac_key) = (halves[0], halves[1]);
        Self { key, mac_key }
    }

    /// Every `head` must have the same length.
    fn mac(&self, counter: u64, head: &[u8], plain: &[u8]) -> Aegis128X4Mac<TAG_BYTES> {
        let mut mac = Aegis128X4Mac::new_with_nonce(&self.mac_key, &nonce(counter));
        mac.update(plain);
        mac.update(head);
        mac
    }

    fn apply_stream(&self, tag: &[u8; TAG_BYTES], text: &mut [u8]) {
        Aegis128X4::<TAG_BYTES>::new(&self.key, tag).stream_xor_in_place(text);
    }

    /// Encrypts `bytes`, up to the room for the tag at their end.
    pub fn seal(&self, counter: u64, head: &[u8], bytes: &mut [u8]) {
        let (text, tag) = bytes.split_last_chunk_mut().expect("it has room for a tag");
        *tag = self.mac(counter, head, text).finalize();
        self.apply_stream(tag, text);
    }

    /// Decrypts `bytes[from..]`, which end in their tag, to the start of `bytes`. Returns whether
    /// they are authentic.
    pub fn open(&self, counter: u64, head: &[u8], bytes: &mut [u8], from: usize) -> bool {
        let Some((text, &tag)) = bytes[from..].split_last_chunk() else {
            return false;
        };
        let length = text.len();
        bytes.copy_within(from..from + length, 0);
        let text = &mut bytes[..length];
        self.apply_stream(&tag, text);
        self.mac(counter, head, text).verify(&tag).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cipher() -> Cipher {
        Cipher::new(&std::array::from_fn(|at| 7 + at as u8 / 16))
    }

    #[test]
    fn it_opens_what_was_sealed_and_nothing_else() {
        let cipher = cipher();
        let body = Vec::from_iter(0..=255);
        let mut sealed = [&[0; 5], &body[..], &[0; TAG_BYTES]].concat();
        cipher.seal(9, b"head", &mut sealed[5..]);
        let open = |counter, head: &[u8], mut bytes: Vec<u8>| {
            (cipher.open(counter, head, &mut bytes, 5)).then(|| bytes[..body.len()].to_vec())
        };
        assert_eq!(open(9, b"head", sealed.clone()).as_ref(), Some(&body));
        assert_eq!(open(8, b"head", sealed.clone()), None);
        assert_eq!(open(9, b"heap", sealed.clone()), None);
        assert_eq!(open(9, b"head", sealed[..20].to_vec()), None);
        for at in 5..sealed.len() {
            let mut damaged = sealed.clone();
            damaged[at] ^= 1;
            assert_eq!(open(9, b"head", damaged), None);
        }
    }

    /// The library has other code for long texts, which refuses an output that overlaps its input.
    #[test]
    fn long_texts_open_however_little_they_move() {
        let cipher = cipher();
        for (length, from) in [(1_440, 16), (8_928, 16), (8_928, 9_000), (65_000, 1)] {
            let body = Vec::from_iter((0..length).map(|at| (at % 251) as u8));
            let mut bytes = [&vec![0; from], &body[..], &[0; TAG_BYTES]].concat();
            cipher.seal(9, b"head", &mut bytes[from..]);
            assert!(cipher.open(9, b"head", &mut bytes, from));
            assert!(bytes[..length] == body);
        }
    }

    #[test]
    fn sealed_bytes_stay_the_same() {
        let mut sealed = [&b"body"[..], &[0; TAG_BYTES]].concat();
        cipher().seal(0x0102, b"head", &mut sealed);
        assert_eq!(
            hex::encode(sealed),
            "5aec0afb35d17276f450d8f814a870b5defce2f7"
        );
    }
}
