# 2107: An update that a leader held ran after its key was revoked

The remainder of 1660. Found in the code by the fixer of that bug (a model), and shown by the fixer of this one (a model).

## How it showed

An update waited at its leader for a row that a cut-off group had borrowed. `key revoke` succeeded, the row returned, and the update ran.
That took either a restart of the node that had taken the update, or a leader that was paused until the caller had been told `outcome_unknown`.

## Cause

Only the node that took an update counted it (`OpenChanges`). It forgets the count at a restart, and ends it 3 s after the caller's deadline,
whereas a leader counts the deadline from when it reads the update.

## Fix

Once every node has confirmed a revocation, the command waits for the longest deadline of an update and 3 s more, and says so. A leader
refuses an update that is past its deadline before each try. `key check` waits too if the file notes any revocation, since it is how a
revocation is completed on several hosts.

An update that is already in a block needs no wait. By the code, it is stamped before the command ends, and a fresh read passes a later block of
its group. So such a read sees the update, or the update is lost for good.

## Test

`EndedAccessTest.aRevocationOutlastsTheLongestDeadlineOfAnUpdate` and the scripts `orphaned-update-outlives-revocation` and
`unread-update-outlives-revocation` failed without the fix, and pass with it.

## Cost

With the default limits, `key revoke` and `rotate key --finish` take 8 s longer, and so does `key check` once a key has been revoked. New calls
are refused as early as before.

## The second fix

The wait was too short for a link that crawls, which the scripts `slow-update-outlives-revocation` and `slow-link-update-outlives-revocation`
showed. Each update and command now carries its key's mark, and the leader [judges that before each try](../keys-are-confirmed.md). The wait is gone.
`RevokedKeysTest` fails without the check, and both scripts pass.
