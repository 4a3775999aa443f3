# The service API, tried on a third application

The API had been shaped by Quillmarket and the probe. To find what they had hidden, the manual was written first, and
then `examples/documents` was written outside the checkout, in a project from `stillframe new`, against the published
artifacts alone. The same author had just read the core in order to write the manual, so this was no true newcomer, and
most of what follows showed up while the manual was being written, before the application.

## What got in the way

| Problem | How it showed | Change |
|---|---|---|
| No way to scan one owner's rows | A scan needs an upper bound. Quillmarket uses `Integer.MAX_VALUE`, but a string has no greatest value, and every index of the new application has a string in its key | `cx.scanPrefix`. Its components are checked at run time, because Java cannot type the first part of a record |
| `cycle: folders-0.create > folders-0.role` | All 18 tests failed on the first run. A folder and its parent share a shard one time in four, so this could as well have passed its tests and failed in production | The refusal names `@ReadsOwnService`, and the manual says that an update which reads its own sharded service needs it |
| An update's log lines repeated | Every finished run wrote them: each try, each replica, each replay | The leader writes the lines of the run that enters the block |
| A handler's bug was silent | With no callback, the only trace was in `stillframe log` | A warning in the leader's log. In the test kit it fails the test, even one that never looks |
| A stack could be empty, or noisy | It was cut at the first frame of the sandbox, which is the top one when a replaced JDK method throws | It is cut at the generated entry |
| Clients failed on a low `max_deadline_ms` | They ask for 900 ms to 4.5 s, and more than the limit was a `bad_request`, which is not retried | The node shortens the deadline. Teaching two clients to learn the limit would have left every other caller with the problem |
| The generated project needs JDK 25, and Maven often runs on another | The machine's default was 17 | A profile compiles and tests with the JDK that Stillframe found |

Still in the way, and only documented:

- An id from `cx.newId()` does not hash to the shard that made it. Folders are keyed by path for that reason, and so
  cannot be moved or renamed.
- A missing field of a request is null, so each record's constructor checks its own.
- A version that adds a handler or a callback to an existing service, and uses it, cannot be rolled back in one step.

What did not get in the way: the promise that a revoked user never sees a later edit took no code. The application walks
the permissions and reads the document, with no versions, tokens or cache invalidation.

To see whether its test could fail, revocation was made late on purpose. Done by one message to the same service, it went
unnoticed, presumably because the message is handled before any edit can commit. Passed on through ten more messages, it
failed 5 of the example's 19 tests.

## Rolling back

At first a version that added a service could not be rolled back, and the rows of a table that a rollback removed stayed in
memory unseen. Now each group keeps one row that lists what was removed. The leader works out its new value and logs it, so
replay needs no second release, and logs without removals are as they were.

| Option | Why not |
|---|---|
| Delete the rows in the rollback | A rollback is often followed by a fixed version, which wants them |
| Delete them after some time | A silent loss, only later |
| Fail the messages to a removed service | They would be lost to the fixed version. They have channels of their own, so holding them blocks nothing |
| Hold messages for a removed handler of a service that stays | They share a channel with other messages, which would wait behind them |
| Let the receiver's group decide that a message's service was dropped | Built first. It failed new messages while the service was coming back, and a group that a broken deployment never reached did not know the service. Now the sender's group says so with each delivery |
| Free a dropped service's name | Both ends of each channel count its messages, in groups that change one by one. Back in another group, the service would skip messages or wait for ever |

## The test kit

It runs the real replicas in the simulator. A fake context over hash maps would start faster, but would have missed the
cycle above, and knows nothing of lag, budgets or the checks at deployment. It was not built.

| Start nine replicas, deploy the example, make one update | Ten JVMs, on 32 cores at a load average near 60 |
|---|---|
| The first in a JVM | 1.1 to 2.2 s. It loads about 2,800 classes, and no one step stands out |
| Each later one | 37 to 149 ms |
| Then an hour of simulated time | 3.6 s, in one run |

Service code gets typed calls from rewritten method references, but a test's code is not rewritten. The kit therefore has
serializable twins of the API's interfaces, and asks the reference what it names. Values cross as JSON, through the same
codecs as a client's request.

## Publishing without a public repository

Maven never fetches a released version twice, so a fixed `0.1.0` in `dist/repository` would go stale in `~/.m2` at the
first rebuild. Each build publishes under its own version instead, with its time in it. The price is that a project must
be told of a newer build, and that two archives of one commit differ. Snapshots with metadata, and deleting from the
user's `~/.m2`, were considered and not tried.

The repository, with the test kit that it makes the launcher compile, did not slow the first build measurably: 11.1 and
15.3 s before, 11.2 and 13.2 s after, alternating on a busy machine. The launcher skips the archive.

The published poms are written by hand, so that users get none of the build's own dependencies. One drifted within half
an hour, when the core dropped a library, so a test now compares them.
