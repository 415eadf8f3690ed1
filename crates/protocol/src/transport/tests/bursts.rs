//! How credit is cut into bursts.

use super::*;

/// The bursts of a lone flow, in its order. Their lengths and its own are counted in usual bursts.
fn bursts_of(gbps: u64, length: u32) -> Vec<u32> {
    let config = Config::new(Policy::FifoTiers, gbps * 10 * RATE, 8972);
    let (usual, mut net) = (config.burst_bytes, Net::with(config, 2, 1));
    net.start(&[1], &[0], (length * usual).into());
    net.run_until(SECOND);
    net.assert_each_byte_stored_once();
    let (_, mut pieces) = net.stored.pop_first().unwrap();
    pieces.sort_unstable();
    Vec::from_iter(pieces.iter().map(|&(_, bytes)| bytes.div_ceil(usual)))
}

#[test]
fn a_bulk_flow_goes_in_long_bursts_but_for_its_last_grant() {
    assert_eq!(bursts_of(25, 36), [&[3; 10][..], &[1; 6]].concat());
}

#[test]
fn a_short_coflow_has_no_long_burst() {
    assert_eq!(bursts_of(25, 18), [1; 18]);
}

#[test]
fn no_burst_is_long_where_it_would_pass_a_quantum_or_keep_a_thread_too_long() {
    for gbps in [10, 100] {
        assert_eq!(bursts_of(gbps, 100), [1; 100]);
    }
}
