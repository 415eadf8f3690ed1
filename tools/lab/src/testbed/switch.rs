//! A switch's port on a [`Wire`](super::Wire): a queue that can give ECN marks. Many kernels have
//! none of their own.

use std::ops::Range;
use std::time::Duration;

use tagflow_fabric::model::Link;

/// Where things are in an Ethernet frame that holds an IPv4 packet with no options.
const ETHER_TYPE: Range<usize> = 12..14;
const IP_HEADER: Range<usize> = 14..34;
const CLASS: usize = 15;
const PROTOCOL: usize = 23;
const CHECKSUM: Range<usize> = 24..26;

const IPV4: [u8; 2] = [0x08, 0x00];
const UDP: u8 = 17;
const ECN_BITS: u8 = 0b11;

#[derive(Clone, Copy, Debug)]
pub struct Queue {
    pub gbps: f64,
    pub bytes: u64,
    /// A packet that asks for marks gets one if it finds this many bytes waiting.
    pub marks_from: Option<u64>,
}

/// Counts of packets.
#[derive(Clone, Copy, Debug)]
pub struct Seen {
    pub dropped: u64,
    pub marked: u64,
    pub udp_by_dscp: [u64; 64],
}

impl Default for Seen {
    fn default() -> Self {
        Self {
            dropped: 0,
            marked: 0,
            udp_by_dscp: [0; 64],
        }
    }
}

/// One direction.
#[derive(Default)]
pub struct Port(Option<Link>);

impl Port {
    /// How long a frame waits, unless it is dropped. The first queue that is given stays.
    pub fn admit(
        &mut self,
        now: Duration,
        queue: Option<Queue>,
        frame: &mut [u8],
        seen: &mut Seen,
    ) -> Option<Duration> {
        let is_ip = frame.len() >= IP_HEADER.end && frame[ETHER_TYPE] == IPV4;
        if is_ip && frame[PROTOCOL] == UDP {
            seen.udp_by_dscp[usize::from(frame[CLASS] >> 2)] += 1;
        }
        let Some(queue) = queue else {
            return Some(Duration::ZERO);
        };
        let link = (self.0).get_or_insert_with(|| Link::new(queue.gbps * 1e9, queue.bytes));
        let now = now.as_nanos() as u64;
        let waiting = link.depth_bytes(now);
        let Some(end) = link.admit(now, frame.len() as u64) else {
            seen.dropped += 1;
            return None;
        };
        let is_long = queue.marks_from.is_some_and(|bytes| waiting >= bytes);
        if is_long && is_ip && frame[CLASS] & ECN_BITS != 0 {
            mark(frame);
            seen.marked += 1;
        }
        Some(Duration::from_nanos(end - now))
    }
}

fn mark(frame: &mut [u8]) {
    frame[CLASS] |= ECN_BITS;
    frame[CHECKSUM].fill(0);
    let (words, _) = frame[IP_HEADER].as_chunks();
    let words = words.iter().map(|&word| u16::from_be_bytes(word));
    let sum = words.fold(0u16, |sum, word| {
        let (sum, carry) = sum.overflowing_add(word);
        sum + u16::from(carry)
    });
    frame[CHECKSUM].copy_from_slice(&(!sum).to_be_bytes());
}

#[cfg(test)]
mod tests {
    use super::*;

    fn frame(class: u8) -> Vec<u8> {
        let mut frame = vec![0; 1_000];
        frame[ETHER_TYPE].copy_from_slice(&IPV4);
        frame[IP_HEADER].copy_from_slice(&[
            0x45, class, 0, 0x73, 0, 0, 0x40, 0, 0x40, UDP, 0, 0, 192, 168, 0, 1, 192, 168, 0, 199,
        ]);
        frame
    }

    #[test]
    fn a_long_queue_marks_what_asks_for_it_and_a_full_one_drops() {
        let queue = Some(Queue {
            gbps: 1.0,
            bytes: 3_000,
            marks_from: Some(1_000),
        });
        let (mut port, mut seen) = (Port::default(), Seen::default());
        let mut frames = [0b10, 0b10, 46 << 2, 0b10].map(frame);
        let waits = (frames.each_mut()).map(|it| port.admit(Duration::ZERO, queue, it, &mut seen));
        let micros = waits.map(|wait| wait.map(|wait| wait.as_micros()));
        assert_eq!(micros, [Some(8), Some(16), Some(24), None]);
        assert_eq!(
            frames.each_ref().map(|it| it[CLASS] & ECN_BITS),
            [2, 3, 0, 2]
        );
        assert_eq!(frames[1][CHECKSUM], [0xb8, 0x5e]);
        assert_eq!((seen.marked, seen.dropped, seen.udp_by_dscp[46]), (1, 1, 1));
    }
}
