//! AEGIS-128X4 (RFC 10032), with tags of 128 bits.
//!
//! On large datagrams it takes under half of AES-GCM's time: `journal/sealing.md`.

use aegis::aegis128x4::{Aegis128X4, Aegis128X4Mac};

use super::envelope::TAG_BYTES;

unsafe extern "C" {
    /// What the crate's own calls use. They decrypt to another place only through a new vector, or through a
    /// state whose wiping takes half as long as a datagram does.
    fn aegis128x4_decrypt_detached(
        plain: *mut u8,
        text: *const u8,
        text_bytes: usize,
        tag: *const u8,
        tag_bytes: usize,
        head: *const u8,
        head_bytes: usize,
        nonce: *const u8,
        key: *const u8,
    ) -> std::ffi::c_int;
}

fn nonce(counter: u64) -> [u8; 16] {
    u128::from(counter).to_le_bytes()
}

/// How a session's datagrams are sealed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// The datagram's number is its nonce. 0.5.0 knows no other.
    Counted,
    /// The tag is a MAC of the plaintext, and is the nonce of the key stream, as in SIV. So a number may
    /// repeat, as it does on a machine that resumes from a snapshot of its memory.
    Synthetic,
}

pub(super) struct Cipher {
    mode: Mode,
    key: [u8; 16],
    mac_key: [u8; 16],
}

impl Cipher {
    pub fn new(mode: Mode, keys: &[u8; 32]) -> Self {
        let (halves, _) = keys.as_chunks();
        let (key, mac_key) = (halves[0], halves[1]);
        Self { mode, key, mac_key }
    }

    fn for_datagram(&self, counter: u64) -> Aegis128X4<TAG_BYTES> {
        Aegis128X4::new(&self.key, &nonce(counter))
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
        match self.mode {
            Mode::Counted => *tag = self.for_datagram(counter).encrypt_in_place(text, head),
            Mode::Synthetic => {
                *tag = self.mac(counter, head, text).finalize();
                self.apply_stream(tag, text);
            }
        }
    }

    /// Decrypts `bytes[from..]`, which end in their tag, to the start of `bytes`. Returns whether
    /// they are authentic.
    pub fn open(&self, counter: u64, head: &[u8], bytes: &mut [u8], from: usize) -> bool {
        if self.mode == Mode::Counted {
            return self.open_counted(counter, head, bytes, from);
        }
        let Some((text, &tag)) = bytes[from..].split_last_chunk() else {
            return false;
        };
        let length = text.len();
        bytes.copy_within(from..from + length, 0);
        let text = &mut bytes[..length];
        self.apply_stream(&tag, text);
        self.mac(counter, head, text).verify(&tag).is_ok()
    }

    /// If the two places overlap, that takes a copy more.
    fn open_counted(&self, counter: u64, head: &[u8], bytes: &mut [u8], from: usize) -> bool {
        let (room, sealed) = bytes.split_at_mut(from);
        let Some((text, tag)) = sealed.split_last_chunk_mut() else {
            return false;
        };
        let (cipher, end) = (self.for_datagram(counter), from + text.len());
        if room.len() >= text.len() {
            let (nonce, tag) = (nonce(counter), <[u8; TAG_BYTES]>::as_slice(tag));
            // SAFETY: making `cipher` has initialised the library. Each place is borrowed at its full length.
            return 0
                == unsafe {
                    aegis128x4_decrypt_detached(
                        room.as_mut_ptr(),
                        text.as_ptr(),
                        text.len(),
                        tag.as_ptr(),
                        tag.len(),
                        head.as_ptr(),
                        head.len(),
                        nonce.as_ptr(),
                        self.key.as_ptr(),
                    )
                };
        }
        let is_authentic = cipher.decrypt_in_place(text, tag, head).is_ok();
        if is_authentic {
            bytes.copy_within(from..end, 0);
        }
        is_authentic
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ciphers() -> [Cipher; 2] {
        let keys = std::array::from_fn(|at| 7 + at as u8 / 16);
        [Mode::Counted, Mode::Synthetic].map(|mode| Cipher::new(mode, &keys))
    }

    #[test]
    fn it_opens_what_was_sealed_and_nothing_else() {
        for cipher in ciphers() {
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
    }

    /// The library has other code for long texts, which refuses an output that overlaps its input.
    #[test]
    fn long_texts_open_however_little_they_move() {
        for cipher in ciphers() {
            for (length, from) in [(1_440, 16), (8_928, 16), (8_928, 9_000), (65_000, 1)] {
                let body = Vec::from_iter((0..length).map(|at| (at % 251) as u8));
                let mut bytes = [&vec![0; from], &body[..], &[0; TAG_BYTES]].concat();
                cipher.seal(9, b"head", &mut bytes[from..]);
                assert!(cipher.open(9, b"head", &mut bytes, from));
                assert!(bytes[..length] == body);
            }
        }
    }

    #[test]
    fn sealed_bytes_stay_the_same() {
        let sealed = ciphers().map(|cipher| {
            let mut sealed = [&b"body"[..], &[0; TAG_BYTES]].concat();
            cipher.seal(0x0102, b"head", &mut sealed);
            hex::encode(sealed)
        });
        assert_eq!(
            sealed,
            [
                "60e9d8b3d8b8312a25a433f6447b377cff885ea4",
                "5aec0afb35d17276f450d8f814a870b5defce2f7"
            ]
        );
    }
}
