//! The file that one connection's flows are appended to.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Mutex;

use anyhow::{Result, ensure};

use crate::pool::Pool;

const CHECK_BYTES: u64 = 1 << 20;

pub struct Log {
    file: File,
    /// What stands before each flow.
    header_bytes: u64,
    /// Each flow since the last check: its offset in the source, and its length.
    flows: Mutex<Vec<(u64, u64)>>,
}

impl Log {
    pub fn create(path: &Path, header_bytes: u64) -> io::Result<Self> {
        let mut options = File::options();
        Ok(Self {
            file: options
                .read(true)
                .append(true)
                .create_new(true)
                .open(path)?,
            header_bytes,
            flows: Mutex::default(),
        })
    }

    pub fn append(&self, bytes: &[u8]) -> io::Result<()> {
        (&self.file).write_all(bytes)
    }

    pub fn note(&self, offset: u64, length: u64) {
        let mut flows = self.flows.lock().expect("no holder panics");
        flows.push((offset, length));
    }

    pub fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    /// Compares the file with the source, empties it, and returns the number of bytes that its flows had.
    pub fn check(&self, pool: Pool) -> Result<u64> {
        let (mut buffer, mut position, mut bytes) = (vec![0; CHECK_BYTES as usize], 0, 0);
        for (offset, length) in self.flows.lock().expect("no holder panics").drain(..) {
            position += self.header_bytes;
            for done in (0..length).step_by(CHECK_BYTES as usize) {
                let piece = &mut buffer[..(length - done).min(CHECK_BYTES) as usize];
                self.file.read_exact_at(piece, position + done)?;
                let wrong = pool.mismatches(offset + done, piece);
                ensure!(wrong == 0, "TCP saved wrong bytes");
            }
            (position, bytes) = (position + length, bytes + length);
        }
        self.file.set_len(0)?;
        Ok(bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_check_finds_one_wrong_bit_and_a_short_flow() {
        let (dir, pool) = (tempfile::tempdir().unwrap(), Pool { seed: 3 });
        pool.write(&dir.path().join("pool"), 0).unwrap();
        let source = std::fs::read(dir.path().join("pool")).unwrap();
        let check = |name: &str, second: &[u8]| {
            let log = Log::create(&dir.path().join(name), 0).unwrap();
            log.append(&source[900..1000]).unwrap();
            log.note(900, 100);
            log.append(second).unwrap();
            log.note(5, 3_000_000);
            log.check(pool).ok()
        };
        let mut second = source[5..3_000_005].to_vec();
        assert_eq!(check("right", &second), Some(3_000_100));
        assert_eq!(check("short", &second[..2_999_999]), None);
        second[2_999_999] ^= 1;
        assert_eq!(check("wrong", &second), None);
    }
}
