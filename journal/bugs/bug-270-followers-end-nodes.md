# Bug 270: a few followers ran a majority of a group out of memory

- **Found by** the tester of the clients (a model), before 0.3.0.
- **How it showed.** Six followers, and updates of 13 MB as JSON, ended two of three replicas that had 192 MiB and 62 MB of data.
- **Cause.** The bounds on following ignored the heap. A replica built two blocks of 16 MiB at once, the node that asked checked only what it had
  already decoded, and each step copied the JSON through a growing buffer.
- **Fix.** `Memory.exportBytes` gives following a room, out of what nothing else holds. A replica makes a block in
  [pieces](bug-280-follower-stuck-on-slow-peer.md), and each job within 2 MiB. Only one at a time may take the whole room, for a long row. The node that asks
  measures a part before it builds it. If its requests do not fit together, the latest give way, so one always goes on. Buffers are made at their final size.
- **Test.** `StrainedFollowerTest.whatASmallHeapHasNoRoomForIsRefusedAndNotAsOverloaded` and `ofFollowersThatDoNotFitTogetherOneGoesOn`, which failed
  without the fix. The scripts are `followers-end-nodes` and `followers-of-long-rows-end-nodes`.
- **Cost.** On a small, full heap a follower begins again after a block that is under 16 MiB, as in the first script, and a row of over 5 MiB as JSON may be
  refused. A page ends after 1 MiB of JSON, not 2. The room is borrowed, so calls that come later do not see that it is taken.
