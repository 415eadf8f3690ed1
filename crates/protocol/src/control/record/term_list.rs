//! Encodes a list of flows with a digest each. A wide stage sends such lists to its steward and to all its keepers
//! between its last byte and its answer, so an entry takes only a byte or two beside its digest.

use minicbor::data::Type;
use minicbor::decode::Error;
use minicbor::encode::Write;
use minicbor::{Decode, Decoder, Encode, Encoder};

use crate::codec::Written;
use crate::table::Key;
use crate::{Digest, FlowId};

/// The most that a flow's step from the one before takes.
const STEP_BYTES: usize = 10;

/// Such a list as a value of its own.
#[derive(Encode, Decode)]
#[cbor(transparent)]
pub struct TermList(#[cbor(n(0), with = "self")] pub Vec<(FlowId, Digest)>);

pub fn encode<C, W: Write>(list: &[(FlowId, Digest)], e: &mut Encoder<W>, _: &mut C) -> Written<W> {
    let (mut bytes, mut before) = (Vec::with_capacity(18 * list.len()), 0);
    for (flow, digest) in list {
        let step = (flow.number().wrapping_sub(before)).cast_signed();
        let mut room = [0; STEP_BYTES];
        bytes.extend_from_slice(postcard::to_slice(&step, &mut room).expect("any number fits"));
        bytes.extend_from_slice(&digest.0);
        before = flow.number();
    }
    e.bytes(&bytes)?.ok()
}

pub fn decode<C>(d: &mut Decoder, _: &mut C) -> Result<Vec<(FlowId, Digest)>, Error> {
    // Disk formats up to 5 have an array of pairs.
    if d.datatype()? != Type::Bytes {
        return d.decode();
    }
    let (mut rest, mut number) = (d.bytes()?, 0u64);
    let mut list = Vec::with_capacity(rest.len() / (1 + size_of::<Digest>()));
    let cut_short = || Error::message("a list of terms is cut short");
    while !rest.is_empty() {
        let (step, after) = postcard::take_from_bytes(rest).map_err(|_| cut_short())?;
        let (digest, after) = after.split_first_chunk().ok_or_else(cut_short)?;
        (rest, number) = (after, number.wrapping_add_signed(step));
        let (batch, index) = ((number >> 32) as u32, number as u32);
        list.push((FlowId { batch, index }, Digest(*digest)));
    }
    Ok(list)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::codec;

    #[test]
    fn a_list_comes_back_from_its_own_encoding_and_from_that_of_earlier_formats() {
        let mut rng = fastrand::Rng::with_seed(1);
        for length in 0..50 {
            let mut number = || rng.u32(..) >> rng.u32(..32);
            let flows = std::iter::repeat_with(|| FlowId {
                batch: number(),
                index: number(),
            });
            let list = Vec::from_iter(flows.zip((0..length).map(Digest::from)));
            for bytes in [codec::encode(&TermList(list.clone())), codec::encode(&list)] {
                assert_eq!(codec::decode::<TermList>(&bytes).unwrap().0, list);
            }
        }
    }

    #[test]
    fn a_flow_near_the_one_before_takes_one_byte_beside_its_digest() {
        let flows = (0..1_000).map(|n| {
            (
                FlowId {
                    batch: 0,
                    index: 7 * n,
                },
                Digest::default(),
            )
        });
        assert_eq!(codec::encode(&TermList(flows.collect())).len(), 3 + 17_000);
    }
}
