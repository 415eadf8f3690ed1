//! A client's socket. It is watched by the thread that serves it, so that no other is woken for it,
//! and has small buffers unless a read of saved bytes has earned large ones.

use std::io::{IoSlice, Result};
use std::os::fd::OwnedFd;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use rustix::io::Errno;
use rustix::net::sockopt::set_socket_send_buffer_size;
use rustix::net::{Shutdown, shutdown};
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};

use super::connections::Connection;
use super::threads::is_raised_thread;

/// The HTTP library grows a connection's buffer to fit its reads, and keeps it.
const READ_BYTES: usize = 16 << 10;
/// The kernel doubles these, and a client that stops reading keeps them full.
const SEND_BUFFER_BYTES: usize = 64 << 10;
const BULK_SEND_BUFFER_BYTES: usize = 1 << 20;

pub struct Stream {
    /// It must not block.
    socket: Arc<OwnedFd>,
    watch: Option<Watch>,
    connection: Connection,
    send_buffer_bytes: usize,
}

struct Watch {
    socket: AsyncFd<Arc<OwnedFd>>,
    by_raised_thread: bool,
    /// Only once a write has found no room, or each answer that the client read would wake a thread.
    for_writing: bool,
}

impl Stream {
    pub fn new(socket: OwnedFd, connection: Connection) -> Self {
        Self {
            socket: Arc::new(socket),
            watch: None,
            connection,
            send_buffer_bytes: 0,
        }
    }

    fn watched(&mut self, cx: &Context, for_writing: bool) -> Result<&AsyncFd<Arc<OwnedFd>>> {
        let by_raised_thread = is_raised_thread();
        let unfit = |watch: &mut Watch| {
            watch.by_raised_thread != by_raised_thread || for_writing && !watch.for_writing
        };
        if self.watch.take_if(unfit).is_some() {
            // The task may be waiting for the other direction too, and must ask again.
            cx.waker().wake_by_ref();
        }
        let watch = match self.watch.take() {
            Some(watch) => watch,
            None => {
                let interest = match for_writing {
                    true => Interest::READABLE | Interest::WRITABLE,
                    false => Interest::READABLE,
                };
                Watch {
                    socket: watch_for(self.socket.clone(), interest)?,
                    by_raised_thread,
                    for_writing,
                }
            }
        };
        Ok(&self.watch.insert(watch).socket)
    }
}

/// Has the calling thread's runtime watch a descriptor.
pub fn watch_for(fd: impl Into<Arc<OwnedFd>>, interest: Interest) -> Result<AsyncFd<Arc<OwnedFd>>> {
    // SAFETY: the result owns the descriptor, which so stays open and the same.
    Ok(unsafe { AsyncFd::register_with_interest(fd.into(), interest) }?)
}

impl AsyncRead for Stream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<Result<()>> {
        let socket = self.watched(cx, false)?;
        let most = into.remaining().min(READ_BYTES);
        loop {
            let mut readiness = ready!(socket.poll_read_ready(cx))?;
            match rustix::io::read(socket, into.initialize_unfilled_to(most)) {
                Err(Errno::AGAIN) => readiness.clear_ready(),
                Err(error) => return Poll::Ready(Err(error.into())),
                Ok(read) => {
                    // A short read has emptied the socket, and asking again would cost a system call.
                    if (1..most).contains(&read) {
                        readiness.clear_ready();
                    }
                    into.advance(read);
                    return Poll::Ready(Ok(()));
                }
            }
        }
    }
}

impl AsyncWrite for Stream {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        runs: &[IoSlice],
    ) -> Poll<Result<usize>> {
        let wanted = match self.connection.is_bulk() {
            true => BULK_SEND_BUFFER_BYTES,
            false => SEND_BUFFER_BYTES,
        };
        if std::mem::replace(&mut self.send_buffer_bytes, wanted) != wanted {
            set_socket_send_buffer_size(&self.socket, wanted)?;
        }
        if !self.watch.as_ref().is_some_and(|watch| watch.for_writing) {
            match rustix::io::writev(&self.socket, runs) {
                Err(Errno::AGAIN) => {}
                written => return Poll::Ready(Ok(written?)),
            }
        }
        let socket = self.watched(cx, true)?;
        loop {
            let mut readiness = ready!(socket.poll_write_ready(cx))?;
            match rustix::io::writev(socket, runs) {
                Err(Errno::AGAIN) => readiness.clear_ready(),
                written => return Poll::Ready(Ok(written?)),
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<Result<()>> {
        Poll::Ready(Ok(shutdown(&self.socket, Shutdown::Write)?))
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::io::Write;
    use std::os::unix::net::UnixStream;
    use std::time::Duration;

    use super::*;
    use crate::http::connections::Connections;
    use crate::http::origin::Origin;

    /// That is how the server learns that a stalled reader has left.
    #[tokio::test]
    async fn a_write_that_finds_no_room_leaves_the_wait_for_a_read_in_force() {
        let (ours, mut theirs) = UnixStream::pair().unwrap();
        ours.set_nonblocking(true).unwrap();
        let admitted = Connections::new(1).admit(None, Origin::process(1, 1));
        let mut stream = Stream::new(ours.into(), admitted.unwrap().0);
        let serving = tokio::spawn(poll_fn(move |cx| {
            let read = Pin::new(&mut stream).poll_read(cx, &mut ReadBuf::new(&mut [0]));
            while Pin::new(&mut stream)
                .poll_write(cx, &[0; 1 << 16])
                .is_ready()
            {}
            read
        }));
        tokio::task::yield_now().await;
        theirs.write_all(&[7]).unwrap();
        let ended = tokio::time::timeout(Duration::from_secs(30), serving).await;
        assert!(matches!(ended, Ok(Ok(Ok(())))));
    }
}
