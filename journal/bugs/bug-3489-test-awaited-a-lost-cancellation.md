# 3489: A test waited for a cancellation that a close had overtaken

- **Found by** a run of the tests on busy cores.
- **How it showed.** `SharedConnectionsTest.aSilentConnectionIsLeft` timed out once, after its read had been answered on another connection.
- **Cause,** by reading. The client queues the cancellation for its writing thread. The retry then finds the connection silent, and closes it, which drops what is still queued. That frees the node just as well.
- **Fix.** The test waits for the cancellation or the close, and still fails if neither comes.
