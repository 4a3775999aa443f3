# 1509: Commands took no account of the leap of stamps

Found by a tester of the fixes (a model). The fix of bug 1164 caused it.

## How it showed

After a loss, `replace --force` with no ready node made every proof since that loss fail, if it needed the old node's signature.
And a command that lowers the majority would sleep for 1,000 days if one leader had not heard of a leap.

## Cause

The old key's end was taken from the wall clock, which does not leap. The wait was the distance between the nodes' clocks.

## Fix

The end has the leaps of the latest stamp that is known (`LastStamp`). That comes from any node that answers, or else from the data
of the stopped nodes in the folder. With no stamp, the command refuses unless it is given `--never-lost-updates`. A stamp from a node
that has been down since before the loss shows no leap, so the end is still too early if there is no other.

The other command waits for as long as a read can last, and then until every node's clock has come that far. It names those that have not.

## Test

`LeaptStampsTest` and `EndedAccessTest.aReplacementEndsTheOldKeyThoughNoNodeAnswers`. The script is `replace-after-leap-voids-proofs`.

A second reader (a model) undid the fix, and all three tests failed: the key's end was out of its range, the wait outlasted its test's
300 s, and `replace` did not refuse. They pass with it. None of them takes the stamp from a stopped node's data.

## Cost

`replace --force` needs one running node, local data or the flag.

## The second fix

A survivor from before a loss still hid the leap (`stale-survivor-hides-leap-from-replace`). While no node is ready, `replace` now asks for
`--latest-data`, and then takes the latest stamp of running and stopped nodes alike. `LeaptStampsTest` checks the refusal.
