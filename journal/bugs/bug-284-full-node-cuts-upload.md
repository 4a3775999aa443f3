# Bug 284: a node at its limit of connections cut an upload, and kept idle connections

- **Found by** the tester of the clients (a model).
- **How it showed.** While another client leaked 400 connections a second, an update of 900 KB that came at 130 KB/s was closed with no reply.
- **Cause.** A connection's idle time ran from the head of its request, so an upload aged like an idle connection.
- **Fix.** Each part of a body starts the idle time anew. An upload that has stopped can still be closed, so half-sent requests cannot fill a node.
- **Test.** `HttpServerTest.aFullNodeKeepsAConnectionWhoseBodyIsArriving`, which failed without the fix. The script is `full-node-cuts-upload`.
- **What remains.** Idle time is counted in seconds. If all of a node's connections turn over within about one, an upload may still be chosen.
- **Cost.** None.
