//! Sends a list of [`Feed`]s. A wide stage has one for each flow, and most of those differ from the one
//! before only in their place in a file.

use minicbor::decode::Error;
use minicbor::encode::Write;
use minicbor::{Decoder, Encoder};
use serde::{Deserialize, Serialize};

use super::Feed;
use crate::codec::Written;
use crate::control::positional;

#[derive(Serialize, Deserialize)]
enum Item<F> {
    Whole(F),
    /// Like the one before, but for its first flow and its one extent's place.
    Further {
        step: u32,
        offset: u64,
        length: u64,
    },
}

fn item<'a>(before: Option<&Feed>, feed: &'a Feed) -> Item<&'a Feed> {
    let further = || {
        let (before, extent) = (before?, feed.source.lone_extent()?);
        let (step, length) = (feed.first.checked_sub(before.first)?, extent.length?);
        let is_alike = before.source.is_like(&feed.source) && before.late == feed.late;
        (is_alike && feed.bytes == Some(length)).then_some(Item::Further {
            step,
            offset: extent.offset,
            length,
        })
    };
    further().unwrap_or(Item::Whole(feed))
}

pub fn encode<C, W: Write>(feeds: &[Feed], e: &mut Encoder<W>, ctx: &mut C) -> Written<W> {
    let before = [None].into_iter().chain(feeds.iter().map(Some));
    let items = Vec::from_iter(before.zip(feeds).map(|(before, feed)| item(before, feed)));
    positional::field::encode(&items, e, ctx)
}

pub fn decode<C>(d: &mut Decoder, ctx: &mut C) -> Result<Vec<Feed>, Error> {
    let items: Vec<Item<Feed>> = positional::field::decode(d, ctx)?;
    let mut feeds = Vec::with_capacity(items.len());
    for item in items {
        let feed = expand(feeds.last(), item);
        feeds.push(feed.ok_or_else(|| Error::message("a feed follows none of its kind"))?);
    }
    Ok(feeds)
}

fn expand(before: Option<&Feed>, item: Item<Feed>) -> Option<Feed> {
    match item {
        Item::Whole(feed) => Some(feed),
        Item::Further {
            step,
            offset,
            length,
        } => {
            // Checked before the copy, so that a few bytes cannot stand for a long source.
            let mut feed = before
                .filter(|it| it.source.lone_extent().is_some())?
                .clone();
            let extent = feed.source.extents_mut()?.first_mut()?;
            (extent.offset, extent.length) = (offset, Some(length));
            (feed.first, feed.bytes) = (feed.first.checked_add(step)?, Some(length));
            Some(feed)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Sends, Targets};
    use super::*;
    use crate::codec;
    use crate::manifest::{Extent, Source};

    fn feed(first: u32, path: &str, offset: u64) -> Feed {
        let (path, length, crc32c) = (path.into(), Some(36_000), None);
        let extent = Extent {
            path,
            offset,
            length,
        };
        let extents = [extent].into();
        Feed {
            first,
            source: Source::Extents { extents, crc32c },
            late: false,
            bytes: length,
        }
    }

    /// Also checks that they come back the same.
    fn encoded_bytes(feeds: Vec<Feed>) -> usize {
        let (hosts, loads) = Default::default();
        let targets = Targets { hosts, loads }.into();
        let sends = Sends { targets, feeds };
        let bytes = codec::encode(&sends);
        assert_eq!(codec::decode::<Sends>(&bytes).unwrap().feeds, sends.feeds);
        bytes.len()
    }

    #[test]
    fn a_further_flow_of_a_file_takes_ten_bytes() {
        let bytes = [200, 201].map(|count| {
            let feeds = (0..count).map(|n| feed(3 * n, "/a/long/path/of/a/file", 1 << 29));
            encoded_bytes(feeds.collect())
        });
        assert_eq!(bytes[1] - bytes[0], 10);
    }

    #[test]
    fn feeds_that_differ_in_any_other_way_keep_their_differences() {
        let mut rng = fastrand::Rng::with_seed(1);
        let feeds = (0..5_000).map(|n| {
            let mut feed = feed(n, "/a", rng.u64(..));
            let Source::Extents { extents, crc32c } = &mut feed.source else {
                unreachable!()
            };
            let (user, key) = (rng.u32(..2), [rng.u8(..2); 16]);
            match rng.u8(..14) {
                0 => extents[0].path = "/b".into(),
                1 => extents[0].length = None,
                2 => extents.push(extents[0].clone()),
                3 => extents.clear(),
                4 => *crc32c = Some(rng.u32(..2)),
                5 => feed.late = true,
                6 => feed.bytes = rng.bool().then_some(1),
                7 => feed.first = rng.u32(..),
                8 => feed.source = feed.source.marked_final(true),
                9 | 10 => {
                    feed.source = Source::AsUser {
                        user,
                        source: feed.source.into(),
                    }
                }
                11 => {
                    feed.source = Source::AsReader {
                        key,
                        source: feed.source.into(),
                    }
                }
                _ => {}
            }
            feed
        });
        encoded_bytes(feeds.collect());
    }
}
