//! A steady stream of shuffles that must all complete, with every byte right, whatever an operator
//! does to the cluster meanwhile.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::thread::JoinHandle;

use tagflow_api::*;

use crate::site::{DEADLINE, Site, block_on, until};

const FEWEST_WORKERS: usize = 3;
const HOSTS_PER_WORKER: usize = 20;
/// Hosts may be added under load, up to this many in all.
const MOST_HOSTS: HostId = 400;
const POOL_BYTES: usize = 400_000;
/// One stage in this many stays unreleased, and is read again after the maintenance.
const KEEP_EVERY: usize = 4;

pub struct Load {
    job: Arc<Job>,
    workers: Vec<JoinHandle<()>>,
}

struct Job {
    sockets: BTreeMap<HostId, PathBuf>,
    pool: (String, Vec<u8>),
    book: Mutex<Book>,
    token: Mutex<Option<String>>,
}

#[derive(Default)]
struct Book {
    /// The hosts that new stages use. With none, the workers end.
    hosts: Vec<HostId>,
    started: usize,
    done: Vec<Arc<Stage>>,
    kept: Vec<Arc<Stage>>,
    refused_as_draining: usize,
    /// The flows of this host are read on host 0, wherever they are held.
    leaver: Option<HostId>,
}

struct Stage {
    /// Counted from 1.
    number: usize,
    id: CoflowId,
    hosts: Vec<HostId>,
    flows: Vec<Flow>,
}

impl Load {
    pub fn start(site: &Site) -> Self {
        Self::start_as(site, None)
    }

    /// With a tenant's token.
    pub fn start_as(site: &Site, token: Option<&str>) -> Self {
        let job = Arc::new(Job {
            token: token.map(String::from).into(),
            sockets: (0..MOST_HOSTS)
                .map(|host| (host, site.socket(host)))
                .collect(),
            pool: site.source("pool", POOL_BYTES),
            book: Mutex::new(Book {
                hosts: site.live(),
                ..Book::default()
            }),
        });
        let workers = FEWEST_WORKERS.max(site.live().len() / HOSTS_PER_WORKER);
        let workers = (0..workers as u64).map(|seed| {
            let job = job.clone();
            std::thread::spawn(move || block_on(job.work(fastrand::Rng::with_seed(seed))))
        });
        let load = Self {
            workers: workers.collect(),
            job,
        };
        load.advance();
        load
    }

    /// Waits until a few more stages have completed.
    pub fn advance(&self) {
        let goal = self.job.book().done.len() + 2 * KEEP_EVERY;
        self.until("more stages complete", |book| book.done.len() >= goal);
    }

    pub fn use_hosts(&self, hosts: Vec<HostId>) {
        self.job.book().hosts = hosts;
    }

    /// Returns once no call can have the token before this one.
    pub fn use_token(&self, token: &str) {
        *self.job.token.lock().unwrap() = Some(token.into());
        self.await_earlier_stages();
    }

    /// Returns once no stage calls `host`, which new stages must already avoid.
    pub fn stop_calling(&self, host: HostId) {
        self.job.book().leaver = Some(host);
        self.await_earlier_stages();
    }

    fn await_earlier_stages(&self) {
        let earlier = self.job.book().started;
        self.until("the earlier stages end", |book| {
            let done = book.done.iter().filter(|stage| stage.number <= earlier);
            done.count() + book.refused_as_draining >= earlier
        });
    }

    pub fn await_draining_refusal(&self) {
        self.until("a stage is refused", |book| book.refused_as_draining > 0);
    }

    fn until(&self, what: &str, condition: impl Fn(&Book) -> bool) {
        until(what, || {
            assert!(
                !self.workers.iter().any(JoinHandle::is_finished),
                "a stage went wrong"
            );
            condition(&self.job.book())
        });
    }

    /// Reads the kept stages that `host` has a part in once more, and releases them.
    pub fn release_kept_on(&self, host: HostId) {
        let stages: Vec<_> = self
            .job
            .book()
            .kept
            .extract_if(.., |stage| stage.hosts.contains(&host))
            .collect();
        block_on(async {
            for stage in stages {
                self.job.verify(&stage).await;
                self.job.client(host).release(stage.id).await.unwrap();
            }
        });
    }

    /// Leaves no stage on `host`, which new stages must already avoid.
    pub fn vacate(&self, host: HostId) {
        until("the host has no coflow", || {
            self.release_kept_on(host);
            let info = block_on(self.job.client(host).host());
            info.unwrap().live_coflows == 0
        });
    }

    pub fn completed(&self) -> usize {
        self.job.book().done.len()
    }

    /// Ends the load. Every verdict must still stand, and every kept flow must still be right.
    pub fn finish(mut self, site: &Site) {
        self.advance();
        self.use_hosts(Vec::new());
        self.workers
            .drain(..)
            .for_each(|worker| worker.join().unwrap());
        let done = std::mem::take(&mut self.job.book().done);
        let kept = std::mem::take(&mut self.job.book().kept);
        assert!(!kept.is_empty());
        block_on(async {
            for (stage, host) in done.iter().zip(site.live().into_iter().cycle()) {
                let status = self.job.client(host).status(stage.id).await;
                assert_eq!(status.unwrap().state, State::Complete, "at host {host}");
            }
            for stage in kept {
                self.job.verify(&stage).await;
            }
        });
    }
}

impl Drop for Load {
    fn drop(&mut self) {
        self.use_hosts(Vec::new());
    }
}

impl Job {
    fn book(&self) -> std::sync::MutexGuard<'_, Book> {
        self.book.lock().unwrap()
    }

    fn client(&self, host: HostId) -> Client {
        let client = Client::unix(&self.sockets[&host]).with_patience(DEADLINE);
        match &*self.token.lock().unwrap() {
            Some(token) => client.with_token(token),
            None => client,
        }
    }

    async fn work(&self, mut random: fastrand::Rng) {
        while let Some((stage, keep)) = self.draw(&mut random) {
            let client = self.client(stage.hosts[0]);
            let submission = Submission {
                flows: stage.flows.clone(),
                ..Submission::default()
            };
            let failure = match client.submit(stage.id, &submission).await {
                Ok(_) => client.wait(stage.id).await.unwrap().failure,
                Err(Error::Refused(problem)) => Some(problem),
                Err(error) => panic!("{error}"),
            };
            if let Some(problem) = failure {
                assert_eq!(problem.code, Code::Draining, "{problem}");
                let _ = client.release(stage.id).await;
                self.book().refused_as_draining += 1;
                continue;
            }
            self.verify(&stage).await;
            match keep {
                true => self.book().kept.push(stage.clone()),
                false => drop(client.release(stage.id).await.unwrap()),
            }
            self.book().done.push(stage);
        }
    }

    /// Two hosts each send a random extent to the next two.
    fn draw(&self, random: &mut fastrand::Rng) -> Option<(Arc<Stage>, bool)> {
        let mut book = self.book();
        book.started += 1;
        let mut hosts = book.hosts.clone();
        random.shuffle(&mut hosts);
        let hosts = hosts.get(..3)?.to_vec();
        let flows = [(0, 1), (0, 2), (1, 1), (1, 2)].map(|(from, to)| {
            let offset = random.u64(..POOL_BYTES as u64);
            let length = Some(random.u64(..=POOL_BYTES as u64 - offset));
            let extents = Some(vec![Extent {
                path: self.pool.0.clone(),
                offset,
                length,
            }]);
            Flow {
                from: hosts[from],
                to: hosts[to],
                extents,
                ..Flow::default()
            }
        });
        let stage = Stage {
            number: book.started,
            id: new_id(),
            hosts,
            flows: flows.into(),
        };
        Some((Arc::new(stage), book.started.is_multiple_of(KEEP_EVERY)))
    }

    async fn verify(&self, stage: &Stage) {
        for (index, flow) in (0..).zip(&stage.flows) {
            let Extent { offset, length, .. } = flow.extents.as_ref().unwrap()[0];
            let expected = &self.pool.1[offset as usize..][..length.unwrap() as usize];
            let leaver = self.book().leaver;
            let client = match leaver == Some(flow.to) {
                true => self.client(0).reading_anywhere(true),
                false => self.client(flow.to),
            };
            let read = loop {
                let reader = client
                    .read(stage.id, FlowId { batch: 0, index })
                    .await
                    .unwrap();
                match reader.bytes().await {
                    Err(error) if error.is_transient() => {}
                    read => break read.unwrap(),
                }
            };
            assert!(read == expected, "flow {index} of {} is wrong", stage.id);
        }
    }
}
