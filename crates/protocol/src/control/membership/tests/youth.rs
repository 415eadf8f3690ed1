//! Searches every order of the root's first two writes and of wiped disks, for a boot that begins after
//! the second epoch and is shown to be young. It models the rules of `founding.rs`, and does not run them.

use std::collections::HashSet;

use crate::control::register::Keepers;

#[derive(Clone, Copy, PartialEq, Debug)]
enum Flaw {
    QuorumForgets,
    QuorumChoosesFirstWrite,
    EveryYoungVoterVouches,
}

/// Each field is a set of voters.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct State {
    touched: u8,
    with_entry: u8,
    /// A term counts a vote that its voter has since forgotten.
    first_votes: u8,
    entry_votes: u8,
    wiped: u8,
    /// The voters whose present boots may vouch. Each asks whenever that would help it.
    entitled: u8,
}

fn finds_false_youth(size: u8, flaw: Option<Flaw>) -> bool {
    let hosts = (0..size.into()).collect();
    let (voters, all) = (Keepers { hosts, size }, (1u8 << size) - 1);
    let count = |set: u8| (set & all).count_ones() as usize;
    let (quorum, has) = (voters.quorum(), |it| flaw == Some(it));
    let first_quorum = if has(Flaw::QuorumChoosesFirstWrite) {
        quorum
    } else {
        size.into()
    };
    let (mut seen, mut open) = (HashSet::new(), vec![State::default()]);
    while let Some(mut state) = open.pop() {
        // A wiped voter's answer may be counted long after it has accepted a write again.
        let finds_untouched = count(!state.touched | state.wiped) >= quorum;
        let is_young =
            finds_untouched || count(state.entitled & !state.with_entry) >= voters.witnesses();
        if is_young && count(state.entry_votes) >= quorum {
            return true;
        } else if finds_untouched || (is_young && has(Flaw::EveryYoungVoterVouches)) {
            state.entitled = all;
        }
        if !seen.insert(state.clone()) {
            continue;
        }
        for voter in (0..size).map(|it| 1 << it) {
            let touched = state.touched | voter;
            open.push(State {
                touched,
                first_votes: state.first_votes | voter,
                ..state
            });
            if count(state.first_votes) >= first_quorum {
                open.push(State {
                    touched,
                    with_entry: state.with_entry | voter,
                    entry_votes: state.entry_votes | voter,
                    ..state
                });
            }
            if count(state.wiped | voter) < quorum || has(Flaw::QuorumForgets) {
                open.push(State {
                    touched: state.touched & !voter,
                    with_entry: state.with_entry & !voter,
                    entitled: state.entitled & !voter,
                    wiped: state.wiped | voter,
                    ..state
                });
            }
        }
    }
    false
}

#[test]
fn no_boot_after_the_second_epoch_is_young_unless_a_safeguard_is_removed() {
    use Flaw::*;
    for size in [3, 4, 6] {
        assert!(!finds_false_youth(size, None), "{size} voters");
        for flaw in [
            QuorumForgets,
            QuorumChoosesFirstWrite,
            EveryYoungVoterVouches,
        ] {
            assert!(
                finds_false_youth(size, Some(flaw)),
                "{size} voters, {flaw:?}"
            );
        }
    }
}
