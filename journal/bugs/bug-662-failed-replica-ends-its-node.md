# Bug 662: a replica that fails and starts again ends its shared node

Found by the tester of shared nodes (a model). It is fixed.

## How it showed

On real processes under load, a build with a planted assertion failed three replicas of one node. They started again. Six seconds after the first failure the node
stopped: "the disk failed: log-000000000002 was deleted or replaced". A group that broke an invariant on all its replicas would so have ended every node of its set.

## Cause

Recovery writes the log's newest file anew. The journal still had the last life's file among those that it must sync, and a real folder refuses to sync a file
that has been replaced. The simulator's disk does not refuse that, so no seed showed it.

## The fix

Between two rounds, the journal syncs the failed replica's log and lets go of it. Only then may the next life begin. Letting go after the recovery would leave a
moment in which the log's worker could sync the replaced file. Letting go with no sync would lose confirmed entries if the power failed during the pause.

`JournalTest` has the rule. No user's call is known to fail a replica, so there is no script.
