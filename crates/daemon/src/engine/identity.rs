//! Who this host is: a line of a host list, or a machine that has made its own key and joined.

use std::fmt;
use std::net::{SocketAddr, UdpSocket};
use std::os::fd::BorrowedFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tagflow_protocol::HostId;
use tagflow_protocol::control::Past;
use tagflow_protocol::control::membership::{Chain, Machine, Seat, lacks_hosts};

use super::calling;
use crate::config::{
    Config, HostEntry, HostList, Join, JoinToken, PrivateKey, PrivateKeys, files, founder,
    resolve_seeds,
};
use crate::ops::host_ranges;
use crate::ops::rekey::BOTH_KEYS_FILE;
use crate::random::random;
use crate::seal::gate::{Answer, Knock, Purpose, Visit};

const FIRST_PAUSE: Duration = Duration::from_millis(50);
const LONGEST_PAUSE: Duration = Duration::from_millis(500);
const MOST_KNOCKS: usize = 128;
/// So many seeds are asked at once to [`confirm`] an answer, while none has answered.
const MOST_CONFIRMERS: usize = 8;
const LOG_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub struct Identity {
    pub host: HostId,
    pub keys: PrivateKeys,
    pub machine: Machine,
    /// The operator's host list, or the hosts that a seed named when this one joined.
    pub list: HostList,
    /// This start has made the key.
    pub is_new: bool,
}

/// A reloaded host list has lost the lines of these members.
#[derive(Debug)]
pub struct DroppedLines(Vec<HostId>);

impl fmt::Display for DroppedLines {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "the new host list lacks {}, and a reload removes no host. Put the lines back, or first run \
             `tagflow hosts remove HOST...`",
            host_ranges(&self.0)
        )
    }
}

impl Identity {
    /// Reads the host's files. It is `None` for a machine that has yet to join.
    pub fn load(config: &Config) -> Result<Option<Self>> {
        let key_file = &config.key_file;
        let Some(join) = &config.join else {
            return Self::listed(config).map(Some);
        };
        if !key_file.exists() || !contacts_file(key_file).exists() {
            return Ok(None);
        }
        let (keys, list) = (
            PrivateKeys::load(key_file)?,
            HostList::load(&contacts_file(key_file))?,
        );
        let Some(own) = list.entries().iter().find(|entry| keys.has(entry.key)) else {
            return Ok(None);
        };
        let peer = list.entries().iter().find(|entry| entry.host != own.host);
        Ok(Some(Self {
            host: own.host,
            machine: describe(config, join, &keys, peer.map(|it| it.address))?,
            keys,
            list,
            is_new: false,
        }))
    }

    fn listed(config: &Config) -> Result<Self> {
        let (host, path) = config.listed().context("the configuration names no host")?;
        let (list, keys) = (HostList::load(path)?, PrivateKeys::load(&config.key_file)?);
        let (name, key_name) = (path.display(), config.key_file.display());
        let machine = list.machine(host);
        let machine =
            machine.with_context(|| format!("host {host} is not in the host list {name}"))?;
        let held = Vec::from_iter(keys.iter().map(|key| key.public().to_string()));
        ensure!(
            keys.has(machine.key.into()),
            "{name} has another key for host {host} than that of {key_name}, which is {}",
            held.join(" or ")
        );
        Ok(Self {
            host,
            keys,
            machine,
            list,
            is_new: false,
        })
    }

    /// The same, after joining if the machine has yet to. That waits while a seed answers.
    pub fn load_or_join(config: &Config) -> Result<Self> {
        if let Some(identity) = Self::load(config)? {
            identity.note_own_key(config)?;
            return Ok(identity);
        }
        let (join, key_file) = (config.join.as_ref(), &config.key_file);
        let join = join.context("the configuration has no [join]")?;
        join.token()?;
        let is_new = !key_file.exists();
        if is_new {
            files::create_dir(key_file.parent().unwrap_or(key_file))?;
            PrivateKeys::from(PrivateKey::generate()).replace_file(key_file)?;
        }
        let (keys, mut seeds) = (PrivateKeys::load(key_file)?, resolve_seeds(&join.seeds)?);
        // A name may have addresses of both kinds, and a cluster has those of one.
        seeds.sort_by_key(SocketAddr::is_ipv6);
        let mut lists = seeds
            .chunk_by(|a, b| a.is_ipv6() == b.is_ipv6())
            .map(|seeds| {
                let machine = describe(config, join, &keys, Some(seeds[0]))?;
                ask_for_number(config, join, &machine, seeds)
            });
        let first = lists.next().context("no seed has an address")?;
        let list = first.or_else(|first| match lists.next() {
            Some(second) => second.with_context(|| format!("over IPv4, {first:#}. Over IPv6")),
            None => Err(first),
        })?;
        files::replace(&contacts_file(key_file), &list, |_| files::PRIVATE)?;
        let identity = Self::load(config)?.context("the seed's answer lacks this host")?;
        Ok(Self { is_new, ..identity })
    }

    /// A host that has joined knows its line among its contacts by its key, so that line follows a new one.
    pub fn note_own_key(&self, config: &Config) -> Result<()> {
        let (path, new) = (
            contacts_file(&config.key_file),
            HostEntry::of(self.host, &self.machine).key,
        );
        match self.list.get(self.host) {
            Some(old) if config.join.is_some() && old.key != new => {
                let lines = self.list.entries().iter();
                let lines = lines.map(|&it| {
                    if it.host == self.host {
                        HostEntry { key: new, ..it }
                    } else {
                        it
                    }
                });
                files::replace(&path, &HostList::from_iter(lines).to_string(), |_| {
                    files::PRIVATE
                })
            }
            _ => Ok(()),
        }
    }

    /// The first epoch for a disk that has no chain, if this host may found its cluster.
    pub fn first_epoch(
        &self,
        config: &Config,
        past: Past,
        socket: BorrowedFd,
    ) -> Result<Option<Arc<Chain>>> {
        let ids = self.list.ids();
        let last = match past {
            Past::Chained => None,
            Past::Listed(hosts) => {
                ensure!(
                    config.join.is_none(),
                    "this disk is from a release that had host lists. Start it with `host` and \
                     `hosts_file`, as it last ran"
                );
                let unlisted = hosts.into_iter().filter(|host| !ids.contains(host));
                let unlisted = Vec::from_iter(unlisted);
                if !unlisted.is_empty() {
                    tracing::warn!("{}", lacks_hosts(&unlisted));
                }
                Some(HostId::MAX)
            }
            Past::Unknown => {
                let grant = founder::read(&config.key_file)?;
                grant
                    .filter(|&it| self.may_found(it, socket))
                    .map(|it| it.last)
            }
        };
        let founders = |last| {
            let hosts = ids.iter().copied().filter(move |&host| host <= last);
            hosts.filter_map(|host| Some((host, self.list.machine(host)?)))
        };
        Ok(last.map(|last| Arc::new(Chain::found(founders(last)))))
    }

    fn may_found(&self, grant: founder::Grant, socket: BorrowedFd) -> bool {
        match grant.kind {
            _ if self.host > grant.last => false,
            founder::Kind::Original => true,
            founder::Kind::Recent => calling::listen(socket, self.machine.key, |call| Some(call.address))
                .inspect(|caller| tracing::warn!(%caller, "this host's cluster runs already, so its `founder` file is ignored"))
                .is_none(),
            founder::Kind::Expired => false,
        }
    }

    /// Refuses files that a running host cannot take up.
    pub fn check_successor(&self, new: &Self, chain: &Chain) -> Result<()> {
        ensure!(
            (new.host, new.machine.address) == (self.host, self.machine.address),
            "a change to this host's own address needs a restart"
        );
        let is_added = |entry: &&HostEntry| self.list.get(entry.host).is_none();
        for added in new.list.entries().iter().filter(is_added) {
            let holder = chain.seat(added.host).map(|seat| seat.machine.key);
            if chain.has_used(added.host) && holder != Some(added.key.into()) {
                let free = chain.free_number().unwrap_or(HostId::MAX);
                bail!(
                    "the host list adds host {}, but the cluster has given that number to another \
                     machine. Delete its line, and add it again with a number well above {free}, or let it \
                     join with a token",
                    added.host
                );
            }
        }
        let is_dropped = |line: &&HostEntry| {
            let has_key = |seat: &Seat| {
                seat.machine.key == line.key.into() || seat.has_replaced(line.key.into())
            };
            new.list.get(line.host).is_none()
                && (chain.seat(line.host)).is_some_and(|seat| !seat.has_left() && has_key(seat))
        };
        let dropped = self.list.entries().iter().filter(is_dropped);
        let dropped = Vec::from_iter(dropped.map(|line| line.host));
        ensure!(dropped.is_empty(), DroppedLines(dropped));
        // A restored chain may have a key that the host has long given up.
        match self.check_keys(chain) {
            Ok(()) => new.check_keys(chain),
            Err(_) => Ok(()),
        }
    }

    /// Refuses a key file with which no peer that has this chain would talk to the host.
    pub fn check_keys(&self, chain: &Chain) -> Result<()> {
        ensure!(
            (chain.seat(self.host)).is_none_or(|seat| self.keys.has(seat.machine.key.into())),
            "the key file lacks the key that the cluster has for this host. Keep both keys in it \
             until the host has run with a list that has the new one. `tagflow rekey finish` has left both in \
             {BOTH_KEYS_FILE}: install that as the key file, and run `tagflow reload`"
        );
        Ok(())
    }

    pub fn listens_at(&self, config: &Config) -> SocketAddr {
        config.link.bind.unwrap_or(self.machine.address)
    }
}

fn contacts_file(key_file: &Path) -> PathBuf {
    key_file.with_extension("contacts")
}

fn describe(
    config: &Config,
    join: &Join,
    keys: &PrivateKeys,
    peer: Option<SocketAddr>,
) -> Result<Machine> {
    let key = keys.iter().last().context("the key file is empty")?;
    Ok(Machine {
        key: key.public().into(),
        address: join.own_address(config.link.bind, peer)?,
        rack: join.rack()?,
    })
}

/// Knocks at more and more seeds at once, and stays with one that answers. Returns its host list.
fn ask_for_number(
    config: &Config,
    join: &Join,
    machine: &Machine,
    seeds: &[SocketAddr],
) -> Result<String> {
    let token = join.token()?;
    let address = config.link.bind.unwrap_or(machine.address);
    let socket = UdpSocket::bind(address);
    let socket = socket.with_context(|| format!("cannot listen for UDP at {address}"))?;
    let stable = !join.transient;
    let knock = Knock::new(machine, Purpose::Join { stable });
    let patience = Duration::from_millis(config.limits.call_timeout_ms);
    let (mut heard_at, mut logged_at) = (Instant::now(), Instant::now());
    let (mut turn, mut pause) = (random() as u32 as usize, FIRST_PAUSE);
    let mut width = 1;
    while heard_at.elapsed() < patience {
        let mut visits = Vec::new();
        for at in turn..turn + width {
            let visit = Visit::new(&token, &knock).context("the rack's name is too long")?;
            // A seed that cannot be reached is one that does not answer.
            let _ = socket.send_to(&visit.datagram, seeds[at % seeds.len()]);
            visits.push(visit);
        }
        match await_answer(&socket, &mut visits, LONGEST_PAUSE)? {
            Some((at, Answer::Member(list))) => {
                let first = seeds[(turn + at) % seeds.len()];
                let others = Vec::from_iter(seeds.iter().copied().filter(|&it| it != first));
                let confirmed = confirm(&socket, &token, machine, list.parse()?, others, patience);
                return confirmed
                    .map(|it| it.to_string())
                    .with_context(|| format!("the seed {first} has admitted this machine"));
            }
            Some((_, Answer::Refused(why))) => bail!("the cluster refuses this machine: {why}"),
            Some((at, Answer::Wait)) => {
                (turn, width) = (turn + at, 1);
                let seed = seeds[turn % seeds.len()];
                heard_at = Instant::now();
                if logged_at.elapsed() > LOG_INTERVAL {
                    (logged_at, turn) = (heard_at, turn + 1);
                    tracing::warn!(%seed, "waiting to join: too few of the hosts that keep the membership answer. `tagflow hosts` there names them");
                }
                std::thread::sleep(pause);
                pause = (2 * pause).min(LONGEST_PAUSE);
            }
            None => (turn, width) = (turn + width, (2 * width).min(seeds.len()).min(MOST_KNOCKS)),
        }
    }
    bail!(
        "no seed among {seeds:?} has answered for {patience:?}. Either their cluster has no token \
         {:08x}, which `tagflow token list` shows there, or they are down, or UDP does not pass \
         between them and {}",
        token.id(),
        machine.address
    )
}

/// A removed host still knows enough to answer as a seed. So of the hosts that one seed has named, only those
/// count that a second names too, unless no other answers.
fn confirm(
    socket: &UdpSocket,
    token: &JoinToken,
    machine: &Machine,
    list: HostList,
    mut seeds: Vec<SocketAddr>,
    patience: Duration,
) -> Result<HostList> {
    let own = list
        .entries()
        .iter()
        .find(|it| machine.key == it.key.into());
    let host = own.context("its answer lacks this host")?.host;
    let knock = Knock::new(machine, Purpose::Find { host, joined: None });
    let (began, mut pause, mut is_doubted) = (Instant::now(), FIRST_PAUSE, false);
    let (mut visits, mut width) = (Vec::new(), 1);
    seeds.retain(|&seed| seed != machine.address);
    while is_doubted || (!seeds.is_empty() && pause <= LONGEST_PAUSE) {
        ensure!(
            !is_doubted || began.elapsed() < patience,
            "the other seeds do not confirm that. Take any host that has been removed out of join.seeds"
        );
        seeds.sort_by_cached_key(|_| random());
        for seed in seeds.iter().take(width) {
            let visit = Visit::new(token, &knock).context("the rack's name is too long")?;
            let _ = socket.send_to(&visit.datagram, seed);
            visits.push(visit);
        }
        visits.drain(..visits.len().saturating_sub(4 * MOST_CONFIRMERS));
        let end = Instant::now() + pause;
        while let Some((_, answer)) = await_answer(socket, &mut visits, end - Instant::now())? {
            is_doubted = true;
            if let Answer::Member(second) = answer {
                let second = second.parse::<HostList>().unwrap_or_default();
                let is_named =
                    |it: &HostEntry| second.get(it.host).is_some_and(|too| too.key == it.key);
                let both = HostList::from_iter(list.entries().iter().copied().filter(is_named));
                if both.get(host).is_some() && both.entries().len() > 1 {
                    return Ok(both);
                }
            }
        }
        pause = 2 * pause.min(LONGEST_PAUSE);
        width = if is_doubted { 2 } else { MOST_CONFIRMERS };
    }
    Ok(list)
}

fn await_answer(
    socket: &UdpSocket,
    visits: &mut [Visit],
    wait: Duration,
) -> Result<Option<(usize, Answer)>> {
    let (began, mut buffer) = (Instant::now(), [0; 2_048]);
    while let Some(left) = wait.checked_sub(began.elapsed()).filter(|it| !it.is_zero()) {
        socket.set_read_timeout(Some(left))?;
        if let Ok(length) = socket.recv(&mut buffer)
            && let Some(answer) = (0..)
                .zip(&mut *visits)
                .find_map(|(at, visit)| Some((at, visit.take(&buffer[..length])?)))
        {
            return Ok(Some(answer));
        }
    }
    Ok(None)
}
