# 2821: a node that had just restarted was taken for ill, and starved its neighbours

**Found by** runs of `bench` with faults. In one rolling restart at the peak, five of seven voters were logged as having links "far slower" than their peers', mostly before they were ready. At the whole size, all nine were.
Each then counted in `slow_nodes` for a minute, could not lead, and used up the minority that may be demoted.

**Cause.** A ping to a node that catches up waits behind all the entries that it is sent, and only the bytes that come *from* a neighbour excused a trip. Pings that had been sent while it was down also counted as late once it
was heard. The verdicts came 1.5 to 2 s into the catching up, which points to the first.

**Fix.** Until it is ready, and for at most a minute, a process reports the longest stall that a ping can carry. A closed link forgets the pings that are out, and the neighbour is not judged until it has said how it stalls.
Nodes of 0.6.0 understand both. Such a process also [leaves the cores to its neighbours](../restarts-under-load.md).

**Test.** `NewcomersTest` and `NeighbourTest`. In three short days at the peak, no restarted node was taken for ill. Without the fix, one to three were in each.

**Cost.** A node that starts with poor links is demoted only once it is ready, or after a minute.
