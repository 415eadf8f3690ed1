# Receiving on a fast link that is short of CPU

**Kept: receivers that take bytes without the transport's latch, sockets of their own for short coflows, few threads, and no copy between the socket and a write to memory.**
