//! Serves a connection on a thread of its own while it carries a long read. One thread cannot copy
//! to sockets as fast as a disk reads, and other calls would wait for its copies.

use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;

use tokio::runtime::Handle;
use tokio::sync::oneshot;

use super::connections::Connection;

/// Runs `serving`, which is all of the connection's work, to its end.
pub async fn serve(connection: Connection, serving: impl Future<Output = ()> + Send + 'static) {
    let mut serving = Box::pin(serving);
    while goes_on_after(serving.as_mut(), || connection.is_apart()).await {
        let (connection, (_wanted, unwanted)) = (connection.clone(), oneshot::channel::<()>());
        let apart = async move {
            let goes_on = tokio::select! {
                biased;
                _ = unwanted => false,
                goes_on = goes_on_after(serving.as_mut(), || !connection.is_apart()) => goes_on,
            };
            goes_on.then_some(serving)
        };
        match tokio::task::spawn_blocking(|| Handle::current().block_on(apart)).await {
            Ok(Some(rest)) => serving = rest,
            _ => return,
        }
    }
}

/// Polls `work` until it ends, or pauses in a state where `stop` holds. Returns whether it paused.
async fn goes_on_after(mut work: Pin<&mut impl Future>, stop: impl Fn() -> bool) -> bool {
    poll_fn(|cx| match work.as_mut().poll(cx) {
        Poll::Ready(_) => Poll::Ready(false),
        Poll::Pending if stop() => Poll::Ready(true),
        Poll::Pending => Poll::Pending,
    })
    .await
}
