//! What an answer to a read says that it is of. No checksum covers a request, and the bytes of
//! another flow come under their own checksum, so a client compares this with what it asked for.

use crc_fast::{CrcAlgorithm::Crc32Iscsi, checksum};

use crate::{CoflowId, FlowId, PartitionRequest};

pub const HEADER: &str = "tagflow-subject";

pub fn of_flow(id: CoflowId, FlowId { batch, index }: FlowId, offset: u64) -> String {
    format!("{id} {batch} {index} {offset}")
}

/// Each frame names its own flow.
pub fn of_flows(id: CoflowId) -> String {
    id.to_string()
}

pub fn of_partitions(id: CoflowId, request: &PartitionRequest) -> String {
    let PartitionRequest {
        first, end, skip, ..
    } = request;
    let batches = request.batches.as_ref().map_or("all".into(), |batches| {
        let bytes = Vec::from_iter(batches.iter().flat_map(|it| it.to_be_bytes()));
        checksum(Crc32Iscsi, &bytes).to_string()
    });
    format!("{id} {first} {end} {skip} {batches}")
}
