//! A client's socket, with small buffers unless a read of saved bytes has earned large ones.

use std::io::{IoSlice, Result};
use std::os::fd::AsFd;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use rustix::net::sockopt::set_socket_send_buffer_size;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::connections::Connection;

/// The HTTP library grows a connection's buffer to fit its reads, and keeps it.
const READ_BYTES: usize = 16 << 10;
/// The kernel doubles these, and a client that stops reading keeps them full.
const SEND_BUFFER_BYTES: usize = 64 << 10;
const BULK_SEND_BUFFER_BYTES: usize = 1 << 20;

pub struct Stream<S> {
    socket: S,
    connection: Connection,
    send_buffer_bytes: usize,
}

impl<S: AsFd + Unpin> Stream<S> {
    pub fn new(socket: S, connection: Connection) -> Self {
        Self {
            socket,
            connection,
            send_buffer_bytes: 0,
        }
    }

    fn for_writing(&mut self) -> Result<Pin<&mut S>> {
        let wanted = match self.connection.is_bulk() {
            true => BULK_SEND_BUFFER_BYTES,
            false => SEND_BUFFER_BYTES,
        };
        if std::mem::replace(&mut self.send_buffer_bytes, wanted) != wanted {
            set_socket_send_buffer_size(&self.socket, wanted)?;
        }
        Ok(Pin::new(&mut self.socket))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Stream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<Result<()>> {
        let mut part = into.take(READ_BYTES);
        ready!(Pin::new(&mut self.socket).poll_read(cx, &mut part))?;
        let read = part.filled().len();
        // SAFETY: `part` is the start of the unfilled bytes, and the socket filled this many of it.
        unsafe { into.assume_init(read) };
        into.advance(read);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + AsFd + Unpin> AsyncWrite for Stream<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<Result<usize>> {
        self.for_writing()?.poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        runs: &[IoSlice],
    ) -> Poll<Result<usize>> {
        self.for_writing()?.poll_write_vectored(cx, runs)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}
