//! A cable that delays and loses frames, and can be changed while they cross it.
//!
//! It is two tap devices and a thread for each direction. So it carries any protocol, TCP included,
//! and needs no `netem`, which many kernels lack.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::sync::{Arc, Mutex, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::machine::hurry;
use super::namespace::Namespace;
use super::switch::{Port, Queue, Seen};

const ETHERNET_HEADER_BYTES: usize = 14;
const LARGEST_FRAME_BYTES: usize = 1 << 16;
/// Frames that a tap keeps while its thread is not running. More would be lost.
const TAP_QUEUE_FRAMES: usize = 20_000;
/// How soon an idle thread sees that its wire is gone.
const IDLE_WAIT: Duration = Duration::from_millis(50);

/// They apply to both directions.
#[derive(Clone, Copy, Debug, Default)]
pub struct Conditions {
    pub round_trip: Duration,
    /// The chance that a frame is lost.
    pub loss: f64,
    /// Larger packets vanish, with no word to their sender.
    pub mtu: Option<u32>,
    pub queue: Option<Queue>,
}

/// It carries frames until it is dropped.
pub struct Wire(Arc<Mutex<(Conditions, Seen)>>);

impl Wire {
    /// Makes a device of the given name in each namespace.
    pub fn lay(ends: [(&Namespace, &str); 2]) -> Result<Self> {
        let [near, far] = ends.map(|(namespace, name)| {
            let tap = namespace.enter(|| open_tap(name).context("cannot make a tap device"))?;
            namespace.run(&format!(
                "ip link set dev {name} txqueuelen {TAP_QUEUE_FRAMES}"
            ))?;
            anyhow::Ok(Arc::new(tap))
        });
        let (near, far) = (near?, far?);
        let wire = Self(Arc::default());
        for (from, to) in [(near.clone(), far.clone()), (far, near)] {
            let shared = Arc::downgrade(&wire.0);
            std::thread::spawn(move || carry(&from, &to, &shared));
        }
        Ok(wire)
    }

    pub fn set(&self, conditions: Conditions) {
        self.0.lock().expect("no holder panics").0 = conditions;
    }

    /// Since it was laid, in both directions.
    pub fn seen(&self) -> Seen {
        self.0.lock().expect("no holder panics").1
    }
}

/// What is in flight is bounded by the delay and the rate of the link before `from`.
fn carry(mut from: &File, mut to: &File, shared: &Weak<Mutex<(Conditions, Seen)>>) {
    hurry();
    let mut buffer = vec![0; LARGEST_FRAME_BYTES];
    // By time and not in order, so a shorter delay overtakes a longer one, as a new route does.
    let mut in_flight = BTreeMap::<(Instant, u64), Vec<u8>>::new();
    let (mut frames, mut port, laid) = (0, Port::default(), Instant::now());
    while let Some(shared) = shared.upgrade() {
        let read = from.read(&mut buffer);
        let mut held = shared.lock().expect("no holder panics");
        let (now, seen) = &mut *held;
        if let Ok(length) = read
            && (now.mtu).is_none_or(|mtu| length <= mtu as usize + ETHERNET_HEADER_BYTES)
            && fastrand::f64() >= now.loss
            && let Some(wait) = port.admit(laid.elapsed(), now.queue, &mut buffer[..length], seen)
        {
            frames += 1;
            let due = Instant::now() + wait + now.round_trip / 2;
            in_flight.insert((due, frames), buffer[..length].to_vec());
        }
        drop(held);
        while let Some(first) = in_flight.first_entry()
            && first.key().0 <= Instant::now()
        {
            // It fails only while the device is down, and then the frame is lost.
            let _ = to.write(&first.remove());
        }
        if read.is_err() {
            let next = in_flight.first_key_value();
            let wait = next.map_or(IDLE_WAIT, |((due, _), _)| *due - Instant::now());
            let wait = Timespec::try_from(wait).unwrap_or_default();
            let _ = poll(&mut [PollFd::new(&from, PollFlags::IN)], Some(&wait));
        }
    }
}

fn open_tap(name: &str) -> io::Result<File> {
    let mut options = File::options();
    options
        .read(true)
        .write(true)
        .custom_flags(libc::O_NONBLOCK);
    let tap = options.open("/dev/net/tun")?;
    // SAFETY: the request is plain data, for which zeros are valid.
    let mut request: libc::ifreq = unsafe { std::mem::zeroed() };
    for (place, byte) in request.ifr_name.iter_mut().zip(name.bytes()) {
        *place = byte as libc::c_char;
    }
    request.ifr_ifru.ifru_flags = (libc::IFF_TAP | libc::IFF_NO_PI) as libc::c_short;
    // SAFETY: TUNSETIFF takes an `ifreq`, and this one outlives the call.
    match unsafe { libc::ioctl(tap.as_raw_fd(), libc::TUNSETIFF, &mut request) } {
        0 => Ok(tap),
        _ => Err(io::Error::last_os_error()),
    }
}
