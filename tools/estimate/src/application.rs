//! What is kept of a log: a few numbers for each stage and host, and nothing for each task.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use crate::events::{Event, StageEvent, TaskEnd};

/// Bytes, by the place of their host in [`Application::hosts`].
pub type ByHost = BTreeMap<u32, f64>;

/// Of a job's description, which can be a whole query.
const NAME_CHARACTERS: usize = 120;

#[derive(Debug, Default)]
pub struct Application {
    pub path: PathBuf,
    pub name: String,
    /// Its ID and its start, which another attempt does not share.
    pub(crate) identity: Option<(String, u64)>,
    pub(crate) ended: bool,
    /// Spark has dropped the events of its earlier jobs.
    pub(crate) compacted: bool,
    pub(crate) hosts: Vec<String>,
    /// In order of submission.
    pub(crate) stages: Vec<Stage>,
    /// The map outputs of each RDD that was shuffled.
    pub(crate) outputs: BTreeMap<u32, ByHost>,
}

/// One attempt at a stage. Times are in milliseconds.
#[derive(Debug, Default)]
pub struct Stage {
    pub id: u32,
    pub attempt: u32,
    pub name: String,
    pub submitted: f64,
    /// Its last task's end, if the log ends before the stage does.
    pub completed: f64,
    closed: bool,
    /// Its last RDD, which is what it shuffles.
    rdd: u32,
    /// The RDDs whose shuffles it reads.
    pub inputs: Vec<u32>,
    /// From other hosts.
    pub read: ByHost,
    pub tasks: f64,
    pub task_ms: f64,
    pub wait_ms: f64,
    /// The most that one task did besides waiting.
    longest_work_ms: f64,
}

impl Stage {
    pub fn logged_ms(&self) -> f64 {
        (self.completed - self.submitted).max(0.0)
    }

    /// How long it would take if no task waited for a shuffle.
    pub fn work_ms(&self) -> f64 {
        let busy = 1.0 - self.wait_ms / self.task_ms.max(1.0);
        (self.logged_ms() * busy).max(self.longest_work_ms.min(self.logged_ms()))
    }

    /// How many tasks ran one after another in a slot.
    pub fn waves(&self) -> f64 {
        (self.logged_ms() * self.tasks / self.task_ms.max(1.0)).max(1.0)
    }
}

/// An application whose events are still coming.
pub struct Reading {
    application: Application,
    hosts: BTreeMap<String, u32>,
    stages: BTreeMap<(u32, i64), Stage>,
    empty: bool,
}

impl Reading {
    pub fn new(path: &Path, compacted: bool) -> Self {
        let application = Application {
            path: path.into(),
            name: path.display().to_string(),
            compacted,
            ..Application::default()
        };
        Self {
            application,
            hosts: BTreeMap::new(),
            stages: BTreeMap::new(),
            empty: true,
        }
    }

    pub fn is_empty(&self) -> bool {
        self.empty
    }

    pub fn take(&mut self, event: Event) {
        self.empty = false;
        match event {
            Event::Start(start) => {
                self.application.name = short(&start.name);
                self.application.identity = start.id.map(|id| (id, start.at));
            }
            Event::End => self.application.ended = true,
            Event::Stage(stage) => self.stage(stage),
            Event::Task(task) => self.task(task),
            Event::Other => {}
        }
    }

    fn stage(&mut self, StageEvent { info, properties }: StageEvent) {
        let Some(submitted) = info.submitted else {
            return;
        };
        let stage = self.stages.entry((info.id, info.attempt.into()));
        let stage = stage.or_insert_with(|| {
            // The list has the stage's own RDDs, and each is newer than its parents.
            let mut own = Vec::from_iter(info.rdds.iter().map(|rdd| rdd.id));
            own.sort_unstable();
            let parents = info.rdds.iter().flat_map(|rdd| &rdd.parents).copied();
            let job = properties.and_then(|it| it.description);
            Stage {
                id: info.id,
                attempt: info.attempt,
                name: short(job.as_ref().unwrap_or(&info.name)),
                submitted: submitted as f64,
                rdd: own.last().copied().unwrap_or_default(),
                inputs: (parents.filter(|id| own.binary_search(id).is_err())).collect(),
                ..Stage::default()
            }
        });
        if let Some(completed) = info.completed {
            (stage.completed, stage.closed) = (completed as f64, true);
        }
    }

    fn task(&mut self, task: TaskEnd) {
        let stage = self.stages.get_mut(&(task.stage, task.attempt));
        let (Some(stage), Some(metrics)) = (stage, task.metrics) else {
            return;
        };
        let host = *self.hosts.entry(task.info.host).or_insert_with_key(|name| {
            self.application.hosts.push(name.clone());
            self.application.hosts.len() as u32 - 1
        });
        let took = task.info.finished.saturating_sub(task.info.launched) as f64;
        let waited = (metrics.read.wait_ms as f64).min(took);
        stage.tasks += 1.0;
        stage.task_ms += took;
        stage.wait_ms += waited;
        if !stage.closed {
            stage.completed = stage.completed.max(task.info.finished as f64);
        }
        if metrics.read.remote_bytes > 0 {
            *stage.read.entry(host).or_default() += metrics.read.remote_bytes as f64;
        }
        if task.reason.name == "Success" {
            stage.longest_work_ms = stage.longest_work_ms.max(took - waited);
            if metrics.write.bytes > 0 {
                let outputs = self.application.outputs.entry(stage.rdd).or_default();
                *outputs.entry(host).or_default() += metrics.write.bytes as f64;
            }
        }
    }

    pub fn finish(self) -> Application {
        let mut stages = Vec::from_iter(self.stages.into_values().filter(|it| it.tasks > 0.0));
        stages.sort_by(|a, b| a.submitted.total_cmp(&b.submitted));
        Application {
            stages,
            ..self.application
        }
    }
}

/// The start of a name, on one line.
fn short(name: &str) -> String {
    let words = Vec::from_iter(name.split_whitespace());
    words.join(" ").chars().take(NAME_CHARACTERS).collect()
}
