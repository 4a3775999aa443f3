# One set of rules, and one package for old state

## The problem

Release 0.3.0 could run beside nodes of 0.2.0, and kept that release's rules until `stillframe upgrade`. The core forked on the
cluster version 50 times, and 22 fixed bugs stayed open under the old version. Bugs 11, 377 and 394 existed only there, and bug 11 could
not be fixed at all, since the node that ignored the fence ran the old code.

A release that raises the cluster version is now taken by one restart of the whole cluster. So nodes never exchange anything with an
older one, and all those forks are deleted. What is left is the data.

## The rule

A block's header names the cluster version whose form its state has. A leader whose certified state is older runs the steps of
`legacy.Conversion`, and has no `Proposer` until a block that enters the present version is certified.

- A step keeps nothing in memory. It finds in the state what is left, so a kill or a new leader at any block only repeats a search.
- A step may not write a service's row, which is asserted. So no read can tell how far the conversion is.
- A block converts about a mebibyte, and the next waits for its certificate.
- A restored group starts on its backup's header, and so needs no code of its own.

## The options

| Option | For | Against |
|---|---|---|
| Rewrite each replica's checkpoint before it starts | No protocol | Replicas stop at different heights, with uncommitted tails. Each would get another state, and the chain of digests would break |
| A first job of the ordinary `Proposer` | Reuses its pipeline | Commands, mail, timers, moves, reshardings and rejoining would each need a gate, as they have for a group that is apart |
| **Blocks before there is a `Proposer`** | One gate, which exists already: a leader without a `Proposer` takes no work | No follower reproduces these blocks. They run no service code, so there is nothing that could differ |
| Read old and new forms for ever | No conversion | That is what 0.3.0 did. Receipts of 0.1.0 had cases in seven classes |

Only the third was built, so the others have no numbers.

## What is converted, and what cannot be

| Old state | What happens |
|---|---|
| 0.1.0's receipts, a row or two each | Gathered into today's batches, with the time that they had left |
| A group's removal that 0.2.0 began for no epoch | Gets the present epoch |
| A forced election under cluster version 2 | Is noticed with no lost time, and the group rejoins |
| Receipts with no salt | Stay. Only hashes of the call are stored, so nothing better can be made. They expire in ten minutes |
| Timers that do not name their setter's shard key | Stay, since nothing recorded it. A resharding that would need it is refused |
| Services and methods removed with no record of their types | Stay. The record can come only from a jar that the operator may still have to show, so `TypeRecovery` runs at a deployment |
| Timers that 0.2.0 sent to a shard that was merged away | Stay, for `StrandedJob`. It needs service code, and waits for moves and reshardings, which need a `Proposer` |

## Logs of commands

A log of 0.1.0 holds commands, and each must give the bytes that it gave then. `legacy.CommandLog` replays it. The sandbox, the codecs and
`UpdateRun` must know, and all take it from `Version1.isReplaying()`. A check that is added to an update's run must be off there.

Static initializers keep the first prices and the first `==`, in new jars too. A stored jar must compute the same constants on every node
and in every verifier, and a verifier has only the jar. To give new jars the new rules, each jar would have to say which it wants, for the
gain of a cheaper `indexOf` in a constant.

## Tests

`FirstRelease` writes logs of commands for the simulator. `ConversionTest` starts on them, and kills, pauses, cuts off or cuts the power of
the leader between the conversion's blocks. It then retries every key, and counts every row and message. `OldKeysTest`, `OldTimersTest`
and `OldRowsTest` cover what stays, and `LegacyBugs` plants a bug in each step. `ReleasedFormatsTest` opens the real releases' files.

On real processes, `first-release-keys-outlast-kills` kills all three nodes in the middle of a conversion. The next leader converted what
was left of 30,000 keys, with replies of 400 bytes, in 1.3 s. With no kill, 100 keys took one block. These are single runs on four busy cores.
