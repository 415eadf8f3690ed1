//! The streams that Spark's codecs write. All but zstd's are the framings of Java libraries.

use std::io::{self, BufRead, BufReader, Cursor, ErrorKind, Read};

use twox_hash::XxHash32;

/// lz4-java's largest block. It keeps a damaged length from taking all memory.
const LARGEST_BLOCK: usize = 32 << 20;
const BUFFER: usize = 256 << 10;

/// Spark names the codec in a file's extension. A stream that is cut short ends in `UnexpectedEof`.
pub fn decode<'a>(extension: &str, file: impl Read + 'a) -> io::Result<Box<dyn BufRead + 'a>> {
    let input = BufReader::with_capacity(BUFFER, file);
    let block = match extension {
        "lz4" => lz4,
        "lzf" => lzf,
        "snappy" => snappy,
        "zstd" | "zst" => {
            let decoder = zstd::Decoder::with_buffer(input)?;
            return Ok(Box::new(BufReader::with_capacity(BUFFER, decoder)));
        }
        _ => return Ok(Box::new(input)),
    };
    Ok(Box::new(BufReader::new(Blocks {
        input,
        block,
        ready: Cursor::default(),
    })))
}

struct Blocks<R> {
    input: R,
    block: fn(&mut dyn Read) -> io::Result<Vec<u8>>,
    ready: Cursor<Vec<u8>>,
}

impl<R: BufRead> Read for Blocks<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while self.ready.fill_buf()?.is_empty() && !self.input.fill_buf()?.is_empty() {
            self.ready = Cursor::new((self.block)(&mut self.input)?);
        }
        self.ready.read(buffer)
    }
}

/// A block of lz4-java's `LZ4BlockOutputStream`.
fn lz4(input: &mut dyn Read) -> io::Result<Vec<u8>> {
    const SEED: u32 = 0x9747_b28c;
    if array(input)? != *b"LZ4Block" {
        return Err(damaged("lz4"));
    }
    let [method] = array(input)?;
    let mut number = || array(input).map(u32::from_le_bytes);
    let (packed, length, checksum) = (number()?, number()? as usize, number()?);
    let packed = bytes(input, packed as usize, "lz4")?;
    let block = match method >> 4 {
        1 => Some(packed),
        2 if length <= LARGEST_BLOCK => lz4_flex::block::decompress(&packed, length).ok(),
        _ => None,
    };
    let sound = |block: &Vec<u8>| match length {
        0 => block.is_empty(),
        _ => XxHash32::oneshot(SEED, block) & 0x0fff_ffff == checksum,
    };
    block.filter(sound).ok_or_else(|| damaged("lz4"))
}

/// A chunk of compress-lzf's `LZFOutputStream`.
fn lzf(input: &mut dyn Read) -> io::Result<Vec<u8>> {
    let head = array(input)?;
    let mut number = || array(input).map(|it| usize::from(u16::from_be_bytes(it)));
    match &head {
        b"ZV\0" => number().and_then(|length| bytes(input, length, "lzf")),
        b"ZV\x01" => {
            let (packed, length) = (number()?, number()?);
            let block = lzf::decompress(&bytes(input, packed, "lzf")?, length).ok();
            (block.filter(|block| block.len() == length)).ok_or_else(|| damaged("lzf"))
        }
        _ => Err(damaged("lzf")),
    }
}

/// A chunk of snappy-java's `SnappyOutputStream`, or its header.
fn snappy(input: &mut dyn Read) -> io::Result<Vec<u8>> {
    let head = array(input)?;
    if head == *b"\x82SNA" {
        return array::<12>(input).map(|_| Vec::new());
    }
    let packed = bytes(input, u32::from_be_bytes(head) as usize, "snappy")?;
    let fits = snap::raw::decompress_len(&packed).is_ok_and(|length| length <= LARGEST_BLOCK);
    let block = fits.then(|| snap::raw::Decoder::new().decompress_vec(&packed).ok());
    block.flatten().ok_or_else(|| damaged("snappy"))
}

fn array<const N: usize>(input: &mut dyn Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    input.read_exact(&mut bytes).map(|()| bytes)
}

fn bytes(input: &mut dyn Read, length: usize, codec: &str) -> io::Result<Vec<u8>> {
    if length > LARGEST_BLOCK {
        return Err(damaged(codec));
    }
    let mut bytes = vec![0; length];
    input.read_exact(&mut bytes).map(|()| bytes)
}

fn damaged(codec: &str) -> io::Error {
    let problem = format!("this is damaged, or is not {codec} as Spark writes it");
    io::Error::new(ErrorKind::InvalidData, problem)
}
