# 3304: the ended lanes of a stopping reader swallowed relayed reads

**Found by** a tester of the server's threads (a model), with `stopping-reader-swallows-relayed-reads`. Calls at a healthy voter failed with `deadline`.

**Cause.** A lane ended its thread once it had no connections, while the node went on giving it relayed reads, watches' runs, and other lanes' reads and connections.

**Fix.** A lane never ends. The node waits for the listener's count of connections, which includes those between two lanes. So the count of guests that guarded one of these cases is gone.
A stopping node need not decline relays: it answers them until it exits, and the closed link then sends the rest elsewhere at once.

**Test.** `LanesTest.aLaneWithNoClientsStillTakesWorkWhileItsNodeStops`.

**Cost.** None.
