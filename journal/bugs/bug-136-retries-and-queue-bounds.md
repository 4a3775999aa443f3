# Bug 136: a retried message runs out of order, and a queue had no hard bound

Both were admitted by the manual, and listed by an earlier reader of it (a model). No code was changed for either.

## The order of a retry

`retried-message-runs-last` has the first of two messages throw. The second runs, a client's update is acknowledged with a reply that
rests on that, and `messages retry` then runs the first after both.

The message did run in its turn, once, and its outcome was a failure. To put the operator's retry back in that place would change what an
acknowledged update did, which P1 forbids. The only other way is to stop the queue at every failure, and programs that follow the manual of
0.2.0 rely on the next message running.

## The bound

Since the fix of bug 75, messages count toward their group's memory limit. In `ring-of-queues-is-bounded` each handler sends two
messages of 500 KB round a ring of two groups, with heaps of 160 MiB. Both states stopped at 61 MiB, no node ended, and `status` said why
the messages waited. They then wait for an operator. The script passes.
