# 3550: a cut link stopped every update that read another group

**Found by** a tester who recorded clients' calls under faults (a model), at `6526b4db`.

**How it showed.** In `cut-off-leader-stops-updates-that-read`, a leader reached only its own followers. In `cut-pair-of-groups-stops-updates-that-read`, two groups reached each other only through a third.
In both, 0 of 20 updates that read the other group were served, for as long as the cut lasted, and `status` named nothing.

**Cause.** Messages and loans went around a link that was down, through `Routes`. Relayed reads, fetches and their answers went only straight.

**Fix.**

- Relayed reads take `Routes`. So do the fetches of a node that runs reads which no other node will take: its own updates', and calls that have moved to it. An answer goes back the way that its question came.
- A question that is overdue has detours tried at once, among them a replica of a third group. Otherwise an update that came alone would fail before a way was known. Detours through nodes that have never been heard are rationed, since each costs a handshake.
- A leader whose updates call reads, and whose reads have passed through a follower for 2 s, hands the lead to that follower and declines to take it back (`CutLinks`). Where no follower can do better, it keeps the lead.
- `status` names a node that its reads reach only through others, until the link heals.

The first try gave every fetch the detours. A reader that was cut from one group then kept its updates' reads, and no longer handed them back. Its fetches are rationed, so updates were refused as `overloaded`. `LateFeedTest` caught that.

**Test.** `CutOffReadsTest`, with five placings of readers, one-way cuts, handlers and moved calls. Both scripts now serve 20 of 20.

Two older tests slowed only the direct link to a group, and expected its reads to fail. A third group now carries those, so they slow all of that group's links, with the same assertions:
`StalledHandlerTimeTest`, and the deaf group in `ChainedUpdateTest.aClaimYieldsWhileAGroupThatItsChainNeedsIsSilent`.

**Cost.** Each link that carries relayed reads or answers has one probe a second. No message is new. A node of 0.6.0 passes detours on, but answers straight, so the node that is asked must have the fix.
