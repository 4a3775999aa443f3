# Bug 138: with one or two votes, a restart waits for the replicas with no vote

Admitted by the manual, and listed by an earlier reader of it (a model). It cannot be fixed without giving up P1.

## How it showed

Groups of one [no longer grow](../final-backup.md), so only two votes meet this now, and the script is gone.
In `restart-waits-for-non-voters`, a group of one is growing to three, and its new replicas have not started. Its voter restarts, and takes
no update until they do.

## Why it must wait

The script keeps a copy of the voter's files from that restart. The group then grows and acknowledges three more updates. All three
replicas stop, and the first starts alone on that copy. Its files are the same as before, and both times no peer answers, so it cannot do
one thing now and another then. If it served, it would lose three acknowledged updates by one old disk of three.

That has been tried: [bug 185](bug-185-old-disk-unfinished-file.md) was a build that served there, and it acknowledged the sixth add
with 2. The script passes: the replica waits both times, and the group then has every update. Two votes were not run.

The same holds if one replica of three is down and another restarts: its disk may be old, and the absent one all that remembers.
[Bug 219](bug-219-old-disks-outvote-last-holder.md) shows the loss when a group goes on without it.
