//! Cuts the frames of one append into requests. Each costs a device about as much as 400 kB do, so a request
//! may span frames (`journal/order-at-a-disk.md`).

use smallvec::SmallVec;

use crate::disk::BLOCK;

/// Bytes that lie end to end in the file.
pub type Runs<'a> = SmallVec<[&'a [u8]; 4]>;

/// The fewest parts of about equal size, and of at most `part_bytes` in whole blocks. Each frame ends with a mark, and the next
/// takes that one's place.
pub fn cut<'a>(
    frames: impl Iterator<Item = &'a [u8]>,
    mark_bytes: usize,
    part_bytes: usize,
) -> impl Iterator<Item = Runs<'a>> {
    let mut left = Runs::from_iter(frames);
    left.reverse();
    for frame in left.iter_mut().skip(1) {
        *frame = &frame[..frame.len() - mark_bytes];
    }
    let bytes: usize = left.iter().map(|it| it.len()).sum();
    let even = (bytes.div_ceil(bytes.div_ceil(part_bytes))).next_multiple_of(BLOCK);
    std::iter::from_fn(move || {
        let (mut runs, mut room) = (Runs::new(), even);
        while room > 0
            && let Some(frame) = left.pop()
        {
            let (run, rest) = frame.split_at(frame.len().min(room));
            left.extend((!rest.is_empty()).then_some(rest));
            runs.push(run);
            room -= run.len();
        }
        (!runs.is_empty()).then_some(runs)
    })
}

#[cfg(test)]
#[test]
fn parts_span_frames_and_keep_only_the_last_mark() {
    let frame = |blocks: &[u8]| Vec::from_iter(blocks.iter().flat_map(|&it| [it; BLOCK]));
    let frames = [frame(&[1, 2, 3, 0]), frame(&[4, 0]), frame(&[5, 6, 0])];
    let parts = |mark_bytes, part_bytes| {
        let blocks = |runs: Runs| Vec::from_iter(runs.concat().into_iter().step_by(BLOCK));
        Vec::from_iter(cut(frames.iter().map(|it| &it[..]), mark_bytes, part_bytes).map(blocks))
    };
    assert_eq!(parts(BLOCK, usize::MAX), [[1, 2, 3, 4, 5, 6, 0]]);
    assert_eq!(parts(BLOCK, 6 * BLOCK), [&[1, 2, 3, 4][..], &[5, 6, 0]]);
    assert_eq!(parts(0, 4 * BLOCK), [[1, 2, 3], [0, 4, 0], [5, 6, 0]]);
}
