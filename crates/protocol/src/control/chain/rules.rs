//! What hosts may ask of the chain, and what the root's steward makes of it.
//!
//! A proposal may arrive late or twice. So each names the epoch that its host had seen, one that
//! would change nothing succeeds, and one that a later entry has overtaken is refused.

use minicbor::{Decode, Encode};

use super::state::MAX_TOKENS;
use super::{Chain, Change, Epoch, GroupId, Machine, Seat, Standing, Token, TokenId, Voters};
use crate::HostId;
use crate::control::register::Keepers;
use crate::request::{Code, Error, SEE_RECOVERY};

const MAX_RACK_BYTES: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(flat)]
pub enum Proposal {
    /// Changes nothing. Its answer names an epoch that was the latest after it was made.
    #[n(0)]
    Confirm,
    /// Asks for the next free number.
    #[n(1)]
    Admit {
        #[n(0)]
        machine: Machine,
        #[n(1)]
        stable: bool,
        #[n(2)]
        token: TokenId,
    },
    /// An operator's or a host's own word.
    #[n(2)]
    Change(#[n(0)] Change),
    /// Declares a host destroyed, even if some group has then lost a quorum.
    #[n(4)]
    GiveUp(#[n(0)] HostId),
}

impl Proposal {
    /// The host whose silence it rests on. A proposer that is cut off finds every host silent.
    pub(in crate::control) fn suspect(&self) -> Option<HostId> {
        match *self {
            Self::Change(Change::Evict(host)) => Some(host),
            _ => None,
        }
    }
}

impl Token {
    /// Refuses a machine that this token does not admit at that time.
    pub fn check(&self, stable: bool, wall_ms: u64) -> Result<(), Error> {
        let fault = if self.revoked {
            "has been revoked. Make another with `tagflow token create`"
        } else if self.expires_ms.is_some_and(|at| at <= wall_ms) {
            "has expired. Make another with `tagflow token create`"
        } else if stable && !self.admits_voters {
            "admits only transient hosts. Set `transient = true`, or make another with \
             `tagflow token create --stable`"
        } else {
            return Ok(());
        };
        let message = format!("token {:08x} {fault}", self.id);
        Err(Error::new(Code::Forbidden, message))
    }
}

impl Chain {
    /// The change that grants the proposal, or `None` if it needs none.
    pub fn judge(
        &self,
        proposal: &Proposal,
        seen: Epoch,
        wall_ms: u64,
    ) -> Result<Option<Change>, Error> {
        let change = match proposal.clone() {
            Proposal::Confirm => return Ok(None),
            Proposal::Change(change) => change,
            Proposal::GiveUp(host) => {
                self.check_given_up(&[host], seen)?;
                return Ok((!self.is_destroyed(host)).then_some(Change::GivenUp(host)));
            }
            Proposal::Admit {
                machine,
                stable,
                token,
            } => {
                let host = match self.holder_of(machine.key) {
                    Some((host, _)) => host,
                    None => {
                        self.known_token(token)?.check(stable, wall_ms)?;
                        let full = || conflict("every host number is in use".into());
                        self.free_number().ok_or_else(full)?
                    }
                };
                Change::Join {
                    host,
                    machine,
                    stable,
                }
            }
        };
        Ok(self.is_needed(&change, seen)?.then_some(change))
    }

    fn is_needed(&self, change: &Change, seen: Epoch) -> Result<bool, Error> {
        match change {
            Change::Join { host, machine, .. } => self.may_join(*host, machine),
            Change::Update { host, machine } => {
                let seat = self.present_seat(*host, seen)?;
                if seat.standing == Standing::Active && seat.machine == *machine {
                    return Ok(false);
                }
                self.check_machine(*host, machine)?;
                unchanged_since(*host, seat, seen)
            }
            &Change::SetStable { host, stable } => {
                let seat = self.present_seat(host, seen)?;
                if seat.stable == stable {
                    return Ok(false);
                }
                self.check_not_last(host, seat)?;
                unchanged_since(host, seat, seen)
            }
            &Change::SetRetiring { host, retiring } => {
                let seat = self.present_seat(host, seen)?;
                if seat.retiring == retiring {
                    return Ok(false);
                }
                self.check_not_last(host, seat)?;
                unchanged_since(host, seat, seen)
            }
            &Change::Evict(host) => match self.known_seat(host, seen)? {
                seat if seat.standing == Standing::Active => unchanged_since(host, seat, seen),
                _ => Ok(false),
            },
            &Change::Leave(host) => match self.known_seat(host, seen)? {
                seat if seat.has_left() => Ok(false),
                seat => self.check_not_last(host, seat).map(|()| true),
            },
            &Change::Destroyed(host) => {
                self.check_destroyed(&[host], seen)?;
                Ok(!self.is_destroyed(host))
            }
            Change::Moved { group, voters } => self.may_record(*group, voters),
            Change::Nominate { .. } | Change::GivenUp(_) => Ok(false),
            // Every host that was restored asks for it.
            &Change::Restored(at_ms) => {
                Ok(self.branch().last_restore.epoch <= seen && self.restored_ms() < at_ms)
            }
            Change::AddToken(token) => self.may_add(token),
            &Change::RevokeToken(id) => Ok(!self.known_token(id)?.revoked),
        }
    }

    fn may_join(&self, host: HostId, machine: &Machine) -> Result<bool, Error> {
        match self.seat(host) {
            Some(seat) if seat.machine.key == machine.key && seat.has_left() => Err(has_left(host)),
            Some(seat) if seat.machine.key == machine.key => Ok(false),
            _ if host == HostId::MAX || self.has_used(host) => Err(conflict(format!(
                "number {host} has been given to another machine. Give this one a new number"
            ))),
            _ => self.check_machine(host, machine).map(|()| true),
        }
    }

    fn check_machine(&self, host: HostId, machine: &Machine) -> Result<(), Error> {
        let Machine { key, address, rack } = machine;
        let other_kind =
            |(_, seat): (_, &Seat)| seat.machine.address.is_ipv4() != address.is_ipv4();
        if let Some((other, _)) = self.holder_of(*key).filter(|holder| holder.0 != host) {
            Err(conflict(format!("that key is host {other}'s")))
        } else if address.ip().is_unspecified() || address.port() == 0 {
            Err(conflict(format!("no host can be reached at {address}")))
        } else if self.seats().take(1).any(other_kind) {
            Err(conflict(format!(
                "the cluster's addresses are all IPv4 or all IPv6, and {address} is of the other kind"
            )))
        } else if rack.as_ref().is_some_and(|it| it.len() > MAX_RACK_BYTES) {
            Err(conflict(format!(
                "a rack's name has at most {MAX_RACK_BYTES} bytes"
            )))
        } else {
            Ok(())
        }
    }

    fn check_not_last(&self, host: HostId, seat: &Seat) -> Result<(), Error> {
        if !seat.may_vote() || seat.has_left() || self.stable().iter().any(|&other| other != host) {
            return Ok(());
        }
        Err(conflict(format!(
            "no stable host but host {host} is active, and the cluster's records need one. Let \
             another join first"
        )))
    }

    /// Refuses to declare these hosts destroyed if a group would then have lost a whole quorum.
    pub fn check_destroyed(&self, hosts: &[HostId], seen: Epoch) -> Result<(), Error> {
        self.check_given_up(hosts, seen)?;
        (self.voters_beside(hosts))
            .try_for_each(|(group, voters)| self.check_quorum_left(group, voters, hosts))
    }

    /// Whether it and the destroyed are a quorum of some group.
    pub(super) fn lacks_quorum_without(&self, host: HostId) -> bool {
        (self.voters_beside(&[host]))
            .any(|(group, voters)| self.check_quorum_left(group, voters, &[host]).is_err())
    }

    fn voters_beside(&self, hosts: &[HostId]) -> impl Iterator<Item = (GroupId, &[HostId])> {
        let groups = hosts.iter().flat_map(|&host| self.groups_of(host));
        groups.filter_map(|group| Some((group, &self.voters(group)?.hosts[..])))
    }

    /// The same if a group would have no voter left, and no other host could start it afresh.
    pub fn check_given_up(&self, hosts: &[HostId], seen: Epoch) -> Result<(), Error> {
        for &host in hosts {
            self.check_not_last(host, self.known_seat(host, seen)?)?;
        }
        let has_heir =
            self.forebears().is_none() && self.stable().iter().any(|it| !hosts.contains(it));
        for (group, voters) in self.voters_beside(hosts).filter(|_| !has_heir) {
            if voters
                .iter()
                .all(|it| self.is_destroyed(*it) || hosts.contains(it))
            {
                return Err(conflict(format!(
                    "hosts {voters:?} are all the voters of {group}. Start one of them again, if need be \
                     with an empty disk and `tagflow restore accept`. {SEE_RECOVERY}"
                )));
            }
        }
        let Some(list) = self.forebears() else {
            return Ok(());
        };
        let mut lost = list.hosts.clone();
        lost.retain(|host| self.is_destroyed(*host) || hosts.contains(host));
        match list.has_quorum_among(&lost) {
            false => Ok(()),
            true => Err(conflict(format!(
                "hosts {lost:?} may hold the only copies of a verdict from before the upgrade. Start \
                 one of them again, if need be with an empty disk"
            ))),
        }
    }

    /// Refuses to declare the half of the root destroyed that could say the same of the other half.
    pub fn check_sides(&self, hosts: &[HostId]) -> Result<(), Error> {
        let is_lost = |host| self.is_destroyed(host) || hosts.contains(&host);
        match self.voters(GroupId::ROOT) {
            Some(voters) if voters.could_go_on_alone(is_lost) => Err(conflict(format!(
                "hosts {hosts:?} are most or the leading half of those that keep the membership, and could go on by \
                 themselves if they are only cut off. Make sure that they never run again. Then run \
                 `tagflow restore accept` and `tagflow reload` on one of the other half, and repeat this there. {SEE_RECOVERY}"
            ))),
            _ => Ok(()),
        }
    }

    fn check_quorum_left(
        &self,
        group: GroupId,
        voters: &[HostId],
        more: &[HostId],
    ) -> Result<(), Error> {
        let is_lost = |host: &&HostId| self.is_destroyed(**host) || more.contains(host);
        let lost = Vec::from_iter(voters.iter().filter(is_lost));
        if lost.len() < Keepers::quorum_of(voters.len()).min(voters.len()) {
            return Ok(());
        }
        Err(conflict(format!(
            "hosts {lost:?} are a quorum of {group}, and may hold its only copies of a verdict. \
             Start one of them again. If none can ever run, give that up: run `tagflow restore accept` \
             and `tagflow reload` on a remaining voter, and repeat this there. {SEE_RECOVERY}"
        )))
    }

    fn may_record(&self, group: GroupId, voters: &Voters) -> Result<bool, Error> {
        let recorded = self.voters(group);
        if recorded.is_none_or(|it| it.generation >= voters.generation) {
            return Ok(false);
        }
        for &host in &voters.hosts {
            self.known_seat(host, voters.epoch)?;
        }
        self.check_quorum_left(group, &voters.hosts, &[])?;
        Ok(true)
    }

    fn may_add(&self, token: &Token) -> Result<bool, Error> {
        let unrevoked = self.tokens().iter().filter(|it| !it.revoked).count();
        match self.token(token.id) {
            Some(held) if held.secret == token.secret => Ok(false),
            Some(_) => Err(conflict("another token has that ID. Try again".into())),
            None if unrevoked >= MAX_TOKENS => Err(conflict(format!(
                "the cluster has {MAX_TOKENS} tokens. Run `tagflow token revoke` on an expired one"
            ))),
            None => Ok(true),
        }
    }

    fn known_token(&self, id: TokenId) -> Result<&Token, Error> {
        let unknown = || Error::new(Code::NotFound, format!("the cluster has no token {id:08x}"));
        self.token(id).ok_or_else(unknown)
    }

    /// The seat of the host that had this number at epoch `seen`.
    fn known_seat(&self, host: HostId, seen: Epoch) -> Result<&Seat, Error> {
        let seat = self.seat(host).filter(|seat| seat.joined <= seen);
        let message = || format!("the cluster has no host {host}");
        seat.ok_or_else(|| Error::new(Code::NotFound, message()).at(host))
    }

    fn present_seat(&self, host: HostId, seen: Epoch) -> Result<&Seat, Error> {
        match self.known_seat(host, seen)? {
            seat if seat.has_left() => Err(has_left(host)),
            seat => Ok(seat),
        }
    }
}

fn unchanged_since(host: HostId, seat: &Seat, seen: Epoch) -> Result<bool, Error> {
    match seat.changed <= seen {
        true => Ok(true),
        false => Err(conflict(format!("host {host} changed meanwhile. Try again")).retry_after(0)),
    }
}

pub fn has_left(host: HostId) -> Error {
    let message = format!(
        "host {host} has left the cluster, and its key is never accepted again. To use its machine \
         as a new host, delete its key and its data, and join with a token"
    );
    Error::new(Code::Forbidden, message).at(host)
}

fn conflict(message: String) -> Error {
    Error::new(Code::Conflict, message)
}
