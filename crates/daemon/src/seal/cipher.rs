//! The two ciphers of one direction of a session, each used as its RFC specifies.
//!
//! A machine that resumes from a snapshot of its memory repeats its datagrams' numbers. Messages are sealed with
//! AES-128-GCM-SIV (RFC 8452), which allows that and keeps them short. Data is sealed with AEGIS-128X4 (RFC 10032),
//! which takes a ninth of the time, so its nonces also have a [salt](super::salt). See `journal/sealing.md`.

use aegis::aegis128x4::Aegis128X4;
use aws_lc_rs::aead::{AES_128_GCM_SIV, Aad, LessSafeKey, Nonce, UnboundKey};

use super::envelope::{HEADER_BYTES, SALT_BYTES, TAG_BYTES};
use super::salt::Salt;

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

type Head = [u8; HEADER_BYTES];
type Tag = [u8; TAG_BYTES];

pub(super) struct Cipher {
    data_key: [u8; 16],
    message_key: LessSafeKey,
}

/// The last four bytes of a message's nonce are zero.
fn message_nonce(counter: u64, last: u32) -> Nonce {
    let bits = (u128::from(last) << 64 | u128::from(counter)).to_le_bytes();
    Nonce::assume_unique_for_key(*bits.first_chunk().expect("it is longer"))
}

fn data_nonce(counter: u64, salt: Salt) -> [u8; 16] {
    (u128::from(u64::from_le_bytes(salt)) << 64 | u128::from(counter)).to_le_bytes()
}

/// A datagram's header, what follows that, and its tag.
fn parts(datagram: &mut [u8]) -> Option<(&Head, &mut [u8], &mut Tag)> {
    let (head, rest) = datagram.split_first_chunk_mut()?;
    let (body, tag) = rest.split_last_chunk_mut()?;
    Some((head, body, tag))
}

impl Cipher {
    pub fn new(keys: &[u8; 32]) -> Self {
        let (halves, _) = keys.as_chunks::<16>();
        let message_key = UnboundKey::new(&AES_128_GCM_SIV, &halves[1]);
        Self {
            data_key: halves[0],
            message_key: LessSafeKey::new(message_key.expect("the key has its length")),
        }
    }

    fn siv(&self, nonce: Nonce, clear: &[u8], text: &mut [u8]) -> Tag {
        let tag = (self.message_key).seal_in_place_separate_tag(nonce, Aad::from(clear), text);
        Tag::try_from(tag.expect("the text is short").as_ref()).expect("a tag has its length")
    }

    /// Seals a datagram that has its header and its body, and room for the tag.
    pub fn seal_message(&self, counter: u64, datagram: &mut [u8]) {
        let (head, text, tag) = parts(datagram).expect("it has an envelope");
        *tag = self.siv(message_nonce(counter, 0), head, text);
    }

    /// A salt that differs whenever the load does, for a processor with no generator. It is half the tag of an
    /// empty message that has the load as its associated data. The size keeps its nonce apart from any real message's.
    pub fn salt_of(&self, first: u64, size: usize, load: &[u8]) -> Salt {
        let tag = self.siv(message_nonce(first, size as u32), load, &mut []);
        *tag.first_chunk().expect("it is longer")
    }

    /// Seals a datagram that has its header and its body, and room for the salt and the tag.
    pub fn seal_data(&self, counter: u64, salt: Salt, datagram: &mut [u8]) {
        let (head, body, tag) = parts(datagram).expect("it has an envelope");
        let (text, own_salt) = body.split_last_chunk_mut().expect("it has a salt");
        *own_salt = salt;
        let cipher = Aegis128X4::new(&self.data_key, &data_nonce(counter, salt));
        *tag = cipher.encrypt_in_place(text, head);
    }

    /// Decrypts the datagram in `bytes[from..]` to the start of `bytes`. Returns the plaintext's length, if it is authentic.
    pub fn open_message(&self, counter: u64, bytes: &mut [u8], from: usize) -> Option<usize> {
        let (head, sealed) = bytes[from..].split_first_chunk_mut::<HEADER_BYTES>()?;
        let opened =
            (self.message_key).open_in_place(message_nonce(counter, 0), Aad::from(head), sealed);
        Some(move_down(opened.ok()?.len(), bytes, from))
    }

    /// The same for data. That takes one pass if the plaintext fits before the datagram.
    pub fn open_data(&self, counter: u64, bytes: &mut [u8], from: usize) -> Option<usize> {
        let (room, datagram) = bytes.split_at_mut(from);
        let (head, body, tag) = parts(datagram)?;
        let (text, &mut salt) = body.split_last_chunk_mut::<SALT_BYTES>()?;
        let (nonce, length) = (data_nonce(counter, salt), text.len());
        let cipher = Aegis128X4::<TAG_BYTES>::new(&self.data_key, &nonce);
        if room.len() < length {
            cipher.decrypt_in_place(text, tag, head).ok()?;
            return Some(move_down(length, bytes, from));
        }
        // SAFETY: making `cipher` has initialised the library. Each place is borrowed at its full length.
        let outcome = unsafe {
            aegis128x4_decrypt_detached(
                room.as_mut_ptr(),
                text.as_ptr(),
                length,
                tag.as_ptr(),
                TAG_BYTES,
                head.as_ptr(),
                HEADER_BYTES,
                nonce.as_ptr(),
                self.data_key.as_ptr(),
            )
        };
        (outcome == 0).then_some(length)
    }
}

/// Moves the text of the datagram at `from` to the start.
fn move_down(length: usize, bytes: &mut [u8], from: usize) -> usize {
    bytes.copy_within(from + HEADER_BYTES..from + HEADER_BYTES + length, 0);
    length
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEAD: &Head = b"fourteen bytes";
    const SALT: Salt = *b"the salt";

    fn cipher() -> Cipher {
        Cipher::new(&std::array::from_fn(|at| 7 + at as u8 / 16))
    }

    /// Datagram 9, after `room` bytes.
    fn sealed(is_data: bool, room: usize, body: &[u8]) -> Vec<u8> {
        let end = vec![0; TAG_BYTES + usize::from(is_data) * SALT_BYTES];
        let mut bytes = [&vec![0; room], &HEAD[..], body, &end].concat();
        match is_data {
            true => cipher().seal_data(9, SALT, &mut bytes[room..]),
            false => cipher().seal_message(9, &mut bytes[room..]),
        }
        bytes
    }

    fn open(is_data: bool, counter: u64, room: usize, mut bytes: Vec<u8>) -> Option<Vec<u8>> {
        let length = match is_data {
            true => cipher().open_data(counter, &mut bytes, room),
            false => cipher().open_message(counter, &mut bytes, room),
        };
        Some(bytes[..length?].to_vec())
    }

    #[test]
    fn it_opens_what_was_sealed_and_nothing_else() {
        let body = Vec::from_iter(0..=255);
        for (is_data, room) in [(false, 5), (true, 5), (true, 256)] {
            let sealed = sealed(is_data, room, &body);
            let opened = open(is_data, 9, room, sealed.clone());
            assert_eq!(opened.as_ref(), Some(&body));
            assert_eq!(open(is_data, 8, room, sealed.clone()), None);
            assert_eq!(open(!is_data, 9, room, sealed.clone()), None);
            for at in room..sealed.len() {
                assert_eq!(open(is_data, 9, room, sealed[..at].to_vec()), None);
                let mut damaged = sealed.clone();
                damaged[at] ^= 1;
                assert_eq!(open(is_data, 9, room, damaged), None);
            }
        }
    }

    /// The library has other code for long texts, which refuses an output that overlaps its input.
    #[test]
    fn long_texts_open_however_little_they_move() {
        let moves = [0, 16, 8_927, 8_928, 9_000].map(|room| (8_928, room));
        for (length, room) in [(1_440, 16), (65_000, 1)].into_iter().chain(moves) {
            let body = Vec::from_iter((0..length).map(|at| (at % 251) as u8));
            assert!(open(true, 9, room, sealed(true, room, &body)) == Some(body));
        }
    }

    #[test]
    fn a_loads_own_salt_depends_on_all_of_it() {
        let mut load = vec![0; 3_000];
        let mut salts = std::collections::BTreeSet::from(
            [(9, 1_000), (9, 1_500), (8, 1_000)].map(|it| cipher().salt_of(it.0, it.1, &load)),
        );
        for at in 0..load.len() {
            load[at] ^= 1;
            salts.insert(cipher().salt_of(9, 1_000, &load));
        }
        assert_eq!(salts.len(), 3 + load.len());
    }

    #[test]
    fn sealed_bytes_stay_the_same() {
        let sealed = [false, true].map(|it| hex::encode(&sealed(it, 0, b"body")[HEADER_BYTES..]));
        assert_eq!(
            sealed,
            [
                "6065cf961a591c0dadb178ba793b8831658dc896",
                "0f3013f77468652073616c7444bfb70402972d752a78c856f109b1d2"
            ]
        );
    }
}
