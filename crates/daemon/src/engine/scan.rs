//! The thread that slowly reads every saved flow, so that damage is found while another copy or the
//! source can mend it. To the rest of the engine it is a reader like any other.

use std::sync::{Arc, Weak};
use std::time::Duration;
use std::{io, thread};

use tagflow_store::{Reader, Tour};

use super::{Engine, Environment, tuning};

/// Before each pass it rests for as long as these would take. Most flows are released by then.
const REST_BYTES: u64 = 4_000_000_000;
/// A small flow costs a disk about as much as this.
const LEAST_BYTES: u64 = 64_000;
/// It saves its place after so many, or restarts would keep it from the later flows.
const UNSAVED_BYTES: u64 = 256_000_000;

/// It ends at its first step after the engine has.
pub fn start(environment: &Arc<Environment>) -> io::Result<()> {
    let rate = environment.config().storage.scan_bytes_per_s;
    let environment = Arc::downgrade(environment);
    if rate > 0 {
        thread::Builder::new().name("scan".into()).spawn(move || {
            tuning::be_prompt(false);
            pass(&environment, rate, Tour::resume);
            while pass(&environment, rate, Tour::new).is_some() {}
        })?;
    }
    Ok(())
}

fn pass(environment: &Weak<Environment>, rate: u64, begin: fn(&Reader) -> Tour) -> Option<()> {
    let rest = |bytes| thread::sleep(Duration::from_secs_f64(bytes as f64 / rate as f64));
    let reader = || environment.upgrade()?.reader.read().unwrap().clone();
    let (mut tour, mut unsaved) = (begin(&reader()?), 0);
    rest(REST_BYTES);
    while let Some(spans) = tour.step(&reader()?) {
        let environment = environment.upgrade()?;
        // The read itself reports what is damaged.
        _ = Engine { environment }.read_with(&reader()?.of_device(), &spans);
        let bytes = spans.iter().map(|it| it.length.max(LEAST_BYTES)).sum();
        unsaved += bytes;
        if unsaved >= UNSAVED_BYTES {
            tour.save(&reader()?);
            unsaved = 0;
        }
        rest(bytes);
    }
    tour.end(&reader()?);
    Some(())
}
