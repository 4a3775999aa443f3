# Bug 2504: a forgotten `group add` said only that two accounts disagree

**Seen.** A forced election made the first group forget an agreed `group add`, and another change took its epoch. The first one's nodes ran apart.

**Cause.** The folder's file gives up such an epoch, but the command then merged the rosters of those nodes with the cluster's.

**Fix.** It names those nodes, and says to stop them. The same command then works.

**Test.** `RosterTest.aFileGivesUpAnEpochThatNeverBeganOnceTheClusterHasTakenAnother`. It was not tried on real processes.
