//! Sums to which bursts have added.

use tagflow_protocol::Digest;
use tagflow_store::digest;

use super::*;

fn sum(disk: &mut Disk, opened: &Arc<Opened>) -> Result<Vec<Digest>, Error> {
    let summand = Summand {
        token: 0,
        opened: opened.clone(),
        patience: PATIENCE,
    };
    disk.opener.sum(ticket(0), 0, summand);
    disk.opener.flush();
    disk.answer(0).map(|it| it.info().digests)
}

/// Reads one burst, into datagrams of this size.
fn send(disk: &Disk, stretches: &[Stretch], size: usize) -> bool {
    let mut bytes = vec![0; stretches.iter().map(|it| it.length() as usize).sum()];
    let mut buffers = Vec::from_iter(bytes.chunks_mut(size).map(IoSliceMut::new));
    let read = Cursor::new(disk.roots.clone(), Wait::AsNeeded).read(stretches, &mut buffers);
    read.unwrap_or(false)
}

fn stretch(source: &Opened, part: u32, bytes: std::ops::Range<u64>) -> Stretch<'_> {
    Stretch {
        token: 0,
        source,
        part,
        bytes,
    }
}

#[test]
fn a_sum_is_the_same_whichever_bytes_were_sent_and_however_often() {
    let (mut disk, mut rng) = (Disk::new(), fastrand::Rng::with_seed(1));
    let mut bytes = vec![0; 17_000_000];
    rng.fill(&mut bytes);
    disk.write("in/data", &bytes);
    let bounds = [7, 7, 5_000, 5_001, 400_000, 400_000, 16_999_000, 16_999_000];
    disk.write_index("in/index", &bounds);
    let parts = Vec::from_iter(
        bounds
            .windows(2)
            .map(|it| &bytes[it[0] as usize..it[1] as usize]),
    );
    let digests = Vec::from_iter(parts.iter().map(|part| digest::of(part)));
    for bursts in [0, 3, 300] {
        let (path, index) = (disk.path("in/data"), disk.path("in/index"));
        let opened = Arc::new(disk.open(Source::Partitioned { path, index }, 7).unwrap());
        opened.expect_sum();
        for _ in 0..bursts {
            let stretches = [(); 3].map(|()| {
                let part = rng.usize(..parts.len());
                let start = rng.usize(..=parts[part].len());
                let end = parts[part].len().min(start + rng.usize(..100_000));
                stretch(&opened, part as u32, start as u64..end as u64)
            });
            let stretches = Vec::from_iter(stretches.into_iter().filter(|it| it.length() > 0));
            assert!(send(&disk, &stretches, rng.usize(1_000..10_000)));
        }
        assert_eq!(sum(&mut disk, &opened).unwrap(), digests);
    }
}

#[test]
fn bytes_that_were_sent_are_not_read_again() {
    for (sent, is_summed) in [(9_999, false), (10_000, true)] {
        let mut disk = Disk::new();
        let path = disk.write("in/a", [7; 10_000]);
        let opened = Arc::new(disk.open(disk.whole("in/a"), 2).unwrap());
        opened.expect_sum();
        assert!(send(&disk, &[stretch(&opened, 1, 4_000..sent)], 1_400));
        assert!(send(&disk, &[stretch(&opened, 0, 0..4_000)], 1_400));
        fs::remove_file(path).unwrap();
        let expected = is_summed.then(|| vec![digest::of(&[7; 10_000]); 2]);
        assert_eq!(sum(&mut disk, &opened).ok(), expected);
    }
}

#[test]
fn a_burst_that_was_read_after_a_change_adds_nothing() {
    for mut disk in Disk::each() {
        disk.write("in/a", "first");
        let opened = Arc::new(disk.open(disk.whole("in/a"), 1).unwrap());
        opened.expect_sum();
        disk.write("in/a", "later");
        assert!(!send(&disk, &[stretch(&opened, 0, 0..5)], 5));
        assert_eq!(
            sum(&mut disk, &opened).unwrap_err().code,
            Code::SourceChanged
        );
    }
}
