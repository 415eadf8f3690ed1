//! The parts of Spark's events that a forecast needs. Times are Unix milliseconds.

use std::borrow::Cow;

use serde::Deserialize;
use serde_json::from_slice;

pub enum Event {
    Start(Start),
    End,
    Stage(StageEvent),
    Task(TaskEnd),
    Other,
}

impl Event {
    pub fn parse(line: &[u8]) -> serde_json::Result<Self> {
        #[derive(Deserialize)]
        #[serde(expecting = "an object with an \"Event\"")]
        struct Kind<'a> {
            #[serde(rename = "Event", borrow)]
            name: Cow<'a, str>,
        }
        // Most of a log is of this kind, and is then scanned only once.
        if line.starts_with(br#"{"Event":"SparkListenerTaskEnd""#) {
            return from_slice(line).map(Self::Task);
        }
        Ok(match &*from_slice::<Kind>(line)?.name {
            "SparkListenerApplicationStart" => Self::Start(from_slice(line)?),
            "SparkListenerApplicationEnd" => Self::End,
            "SparkListenerStageSubmitted" | "SparkListenerStageCompleted" => {
                Self::Stage(from_slice(line)?)
            }
            "SparkListenerTaskEnd" => Self::Task(from_slice(line)?),
            _ => Self::Other,
        })
    }
}

#[derive(Deserialize)]
pub struct Start {
    #[serde(rename = "App Name")]
    pub name: String,
    #[serde(rename = "App ID")]
    pub id: Option<String>,
    #[serde(rename = "Timestamp")]
    pub at: u64,
}

#[derive(Deserialize)]
pub struct StageEvent {
    #[serde(rename = "Stage Info")]
    pub info: StageInfo,
    #[serde(rename = "Properties")]
    pub properties: Option<Properties>,
}

#[derive(Deserialize)]
pub struct Properties {
    #[serde(rename = "spark.job.description")]
    pub description: Option<String>,
}

#[derive(Deserialize)]
pub struct StageInfo {
    #[serde(rename = "Stage ID")]
    pub id: u32,
    #[serde(rename = "Stage Attempt ID")]
    pub attempt: u32,
    #[serde(rename = "Stage Name")]
    pub name: String,
    #[serde(rename = "RDD Info")]
    pub rdds: Vec<Rdd>,
    /// A stage that had no task left to run has none.
    #[serde(rename = "Submission Time")]
    pub submitted: Option<u64>,
    #[serde(rename = "Completion Time")]
    pub completed: Option<u64>,
}

#[derive(Deserialize)]
pub struct Rdd {
    #[serde(rename = "RDD ID")]
    pub id: u32,
    #[serde(rename = "Parent IDs")]
    pub parents: Vec<u32>,
}

#[derive(Deserialize)]
pub struct TaskEnd {
    /// It is -1 for a task that outlived its stage.
    #[serde(rename = "Stage Attempt ID")]
    pub attempt: i64,
    #[serde(rename = "Stage ID")]
    pub stage: u32,
    #[serde(rename = "Task End Reason")]
    pub reason: Reason,
    #[serde(rename = "Task Info")]
    pub info: TaskInfo,
    /// A task that was lost with its executor has none.
    #[serde(rename = "Task Metrics")]
    pub metrics: Option<Metrics>,
}

#[derive(Deserialize)]
pub struct Reason {
    #[serde(rename = "Reason")]
    pub name: String,
}

#[derive(Deserialize)]
pub struct TaskInfo {
    #[serde(rename = "Host")]
    pub host: String,
    #[serde(rename = "Launch Time")]
    pub launched: u64,
    #[serde(rename = "Finish Time")]
    pub finished: u64,
}

#[derive(Deserialize)]
pub struct Metrics {
    #[serde(rename = "Shuffle Read Metrics")]
    pub read: ShuffleRead,
    #[serde(rename = "Shuffle Write Metrics")]
    pub write: ShuffleWrite,
}

#[derive(Deserialize)]
pub struct ShuffleRead {
    #[serde(rename = "Fetch Wait Time")]
    pub wait_ms: u64,
    #[serde(rename = "Remote Bytes Read")]
    pub remote_bytes: u64,
}

#[derive(Deserialize)]
pub struct ShuffleWrite {
    #[serde(rename = "Shuffle Bytes Written")]
    pub bytes: u64,
}
