//! The calls about single batches of an independent coflow.

use std::time::Duration;

use bytes::Bytes;
use reqwest::Method;

use super::{Client, json, wait_ms};
use crate::{Batch, BatchNews, CoflowId, Error, Files, Kept, Status};

impl Client {
    /// Adds a batch as an attempt at a task. The first of a task's batches to be saved supersedes the others.
    pub async fn add_attempt(
        &self,
        id: CoflowId,
        number: u32,
        task: u32,
        batch: &Batch,
    ) -> Result<Status, Error> {
        let rest = format!("/batches/{number}?task={task}&");
        self.bind(id, &rest, json(batch), Duration::ZERO).await
    }

    /// Has this host take over files, as a batch that may be an attempt at a task. Once it returns, they may go.
    pub async fn keep_files(
        &self,
        id: CoflowId,
        number: u32,
        task: Option<u32>,
        paths: Vec<String>,
    ) -> Result<Kept, Error> {
        let path = format!("/v1/coflows/{id}/batches/{number}/files{}", attempt(task));
        self.call(Method::PUT, &path, json(&Files { paths })).await
    }

    /// The same for up to 64 MiB that are in no file.
    pub async fn keep_bytes(
        &self,
        id: CoflowId,
        number: u32,
        task: Option<u32>,
        bytes: impl Into<Bytes>,
    ) -> Result<Kept, Error> {
        let path = format!("/v1/coflows/{id}/batches/{number}/bytes{}", attempt(task));
        self.call(Method::PUT, &path, Some(bytes.into())).await
    }

    /// Deletes a batch's flows, and has the coflow go on without it.
    pub async fn withdraw(&self, id: CoflowId, number: u32) -> Result<Status, Error> {
        let path = format!("/v1/coflows/{id}/batches/{number}");
        self.call(Method::DELETE, &path, None).await
    }

    /// The events `after` an earlier answer's `next`, or 0, as soon as there are any or `limit` has passed.
    pub async fn follow(
        &self,
        id: CoflowId,
        after: u32,
        limit: Duration,
    ) -> Result<BatchNews, Error> {
        let path = format!(
            "/v1/coflows/{id}/batches?after={after}&wait_ms={}",
            wait_ms(limit)
        );
        self.call(Method::GET, &path, None).await
    }
}

fn attempt(task: Option<u32>) -> String {
    task.map_or_else(String::new, |task| format!("?task={task}"))
}
