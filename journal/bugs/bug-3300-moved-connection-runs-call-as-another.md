# 3300: a connection that moved between lanes ran one caller's call as another's

**Found by** testers of the clients and of the server's threads (models), with `moved-connection-runs-call-as-another-user`, `half-closed-connection-runs-call-as-another-user`,
`moved-connection-commits-update-as-another-user` and `java-clients-update-commits-as-another-caller`. On a reader that lost its cores for 15 ms at a time, about one update in 150,000 committed
as another caller and method, with its own argument. Replies swapped, and readers exited.

## Cause

A connection named its new server at once, but Netty took its socket off the old loop in a later task. A loop that has run tasks for 10 ms breaks off and polls its sockets, and could do so between the two.
The old thread then ran requests in the new lane's state. That lane's table of known heads kept the head under way in fields of its own, so two threads could store one caller's form with another's route,
and every later call of that form ran as the other.

## Options

| Option | Why, or why not |
|---|---|
| Never move a connection | Connections would have to be dealt to all lanes for good. [Lanes](../lanes.md) measured 27% for using few, and a few busy connections could stay on one lane |
| Deregister first, and decide afterwards | A connection that was used in the gap must be registered again, with its unsent bytes and a hang-up half seen. That path would almost never run |
| **Decide and deregister in one step** | There is no gap, and nothing to undo |

## Fix

- `PolledLoop.release` runs Netty's task at once, and checks that the socket has gone. The connection then has no server until the new thread takes it, and any touch in between ends the node.
- A move is put off if the connection had a request or a write after the move was queued, since either can leave a task on the old loop.
- A connection, its server, known heads, gathering, buffers, parcels and the ways into its intake check their `LoopOwner` in production. A failed check ends the node. `Owner` itself did not fit, since other threads ask who has a loop, and the watchdog appoints its next thread.
- The table of known heads has no state of any request. Each connection scans its own heads, and a form travels with its head as one immutable value. So no order of threads can pair a form with another's route.

## Tests

`MoveGapTest` breaks the loop off at each place around the move, in both versions of HTTP. Both failed before, with 15 tasks ahead of the move. `KnownHeadsTest` interleaves two connections' heads.
`CallersApartTest` checks the caller, method and argument of each call to a real node with four lanes and TLS, which it keeps pausing. That one is a net, and forces no order.

## Cost

A connection of HTTP/1.1 holds 2 KiB more, for its own scanner, and a call makes some dozens of comparisons of two references. The effect on speed was not measured. Connections move as often as before.
