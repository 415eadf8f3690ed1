mod cluster;
mod golden;
mod network;
mod rules;
mod wanted;
mod youth;

use super::*;
use crate::HostId;

const TOKEN: Token = Token {
    id: 7,
    secret: [7; 32],
    expires_ms: None,
    admits_voters: true,
    revoked: false,
};

/// The first epoch of so many hosts in each rack.
fn found(racks: &[u32]) -> Chain {
    let names = racks.iter().enumerate();
    let names = names.flat_map(|(rack, &size)| std::iter::repeat_n(rack, size as usize));
    let machine = |(host, rack): (HostId, usize)| {
        let rack = Some(format!("r{rack}"));
        (host, Machine::imagined(host, rack))
    };
    Chain::found((0..).zip(names).map(machine))
}

fn admit(serial: u32, stable: bool) -> Proposal {
    Proposal::Admit {
        machine: Machine::imagined(serial, None),
        stable,
        token: TOKEN.id,
    }
}

/// Judges a proposal of a host that has seen `seen`, and makes an epoch of it if it changes anything.
fn decide_as_of(chain: &mut Chain, proposal: &Proposal, seen: Epoch) -> Result<bool, String> {
    let change = chain
        .judge(proposal, seen, 1_000)
        .map_err(|it| it.message)?;
    let changes = Vec::from_iter(change);
    let is_news = !changes.is_empty();
    if is_news {
        let (parent, id) = (chain.tip(), chain.epoch());
        chain.apply(&Entry {
            parent,
            id,
            changes,
        });
    }
    Ok(is_news)
}

fn decide(chain: &mut Chain, change: Change) -> Result<bool, String> {
    decide_as_of(chain, &Proposal::Change(change), chain.epoch())
}

/// Records that the group has moved to the voters that it should have.
fn record_move(chain: &mut Chain, group: GroupId) {
    let voters = Voters {
        inherits: false,
        addresses: 0,
        generation: chain.voters(group).unwrap().generation + 1,
        epoch: chain.epoch(),
        hosts: chain.wanted(group),
    };
    decide(chain, Change::Moved { group, voters }).unwrap();
}
