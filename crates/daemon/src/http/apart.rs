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

#[cfg(test)]
mod tests {
    use std::thread;

    use tokio::task::yield_now;

    use super::*;
    use crate::http::auth::Origin;
    use crate::http::connections::Connections;

    #[tokio::test]
    async fn a_connection_leaves_the_shared_thread_and_comes_back() {
        let (connection, _) = Connections::new(1)
            .admit(None, Origin::process(1, 1))
            .unwrap();
        let (home, (report, seen)) = (thread::current().id(), oneshot::channel());
        let serving = serve(connection.clone(), async move {
            let mut at_home = Vec::new();
            for apart in [false, true, false, true] {
                let _undo = apart.then(|| connection.begin_apart());
                yield_now().await;
                at_home.push(thread::current().id() == home);
            }
            report.send(at_home).unwrap();
        });
        serving.await;
        assert_eq!(seen.await.unwrap(), [true, false, true, false]);
    }
}
