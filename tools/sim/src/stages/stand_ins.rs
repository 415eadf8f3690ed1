//! What a client does about a host in trouble: as `docs/lost-hosts.md` says, with stand-ins that have the sources at once.

use fastrand::Rng;
use tagflow_protocol::HostId;
use tagflow_protocol::request::Troubles;
use tagflow_protocol::reroute::{Move, Reroute, SenderMove};

/// Hosts that run to the end.
pub struct StandIns {
    /// The clients are on these too.
    pub senders: Vec<HostId>,
    pub receivers: Receivers,
}

pub enum Receivers {
    Chosen(Vec<HostId>),
    /// The steward picks among the first so many hosts, which are stable and never send.
    Spares(HostId),
}

/// What one stage's client has heard and done.
#[derive(Default)]
pub struct Detours {
    pub known: Troubles,
    pub reroutes: Vec<Reroute>,
}

impl Detours {
    /// Returns whether there is a new reroute to ask for.
    pub fn heed(&mut self, stage: usize, troubles: &Troubles, stand_ins: &StandIns) -> bool {
        let mut rng = Rng::with_seed((stage << 10 | self.reroutes.len()) as u64);
        let mut reroute = Reroute::default();
        for trouble @ &(from, _) in troubles {
            if self.known.contains(trouble) {
                continue;
            }
            self.known.push(*trouble);
            let mut move_to = |hosts: &[HostId]| {
                let is_sound =
                    |host: &&HostId| !troubles.iter().chain(&self.known).any(|it| it.0 == **host);
                let to = *rng.choice(Vec::from_iter(hosts.iter().filter(is_sound)))?;
                let flow = None;
                Some(Move { from, to, flow })
            };
            match &stand_ins.receivers {
                Receivers::Chosen(hosts) => reroute.receivers.extend(move_to(hosts)),
                &Receivers::Spares(stable) if from < stable => continue,
                Receivers::Spares(_) => {}
            }
            (reroute.senders).extend(move_to(&stand_ins.senders).map(|hosts| SenderMove {
                hosts,
                source: None,
                late: false,
            }));
        }
        let is_news = reroute.moves().next().is_some();
        self.reroutes.extend(is_news.then_some(reroute));
        is_news
    }
}
