# 24: A group on old disks took newer tokens, and gave ids again

Found by the tester of messages (a model).

## How it showed

A group's only disk was put back by one update while another group ran on. A read with the lost update's token was answered
without it, and the next order got the lost order's id.

## Cause

A group did not compare its log with what other nodes had heard of it.

## Fix

Every seal is the stamp of a certified block. A leader that hears a seal of its group for which its log has no block leaps a
million terms, and so goes the way of a forced election (`MissingBlocks`). A seal beyond its log may be a successor's, so it first
has a majority confirm that it still leads, and makes no block meanwhile. The answer that gives a starting replica its clock comes
behind the seals, so this mostly happens before the group serves.

A group may go on without its witnesses, and its new seals then replace the old. So a node that sees a group end a
silence repeats the seal from before for 3 s (`FormerSeals`), and the leader looks for that among the gaps of its log.

If every node has restarted, nothing remembers the seals. So [witnesses](../witnesses.md) now store them, and a restarted group waits
for their answers. It gives up what it has lost only after consent (`WaitingGroupTest`).

## Test

`LostHistoryTest.aGroupOnOldDisks…` and `soDoesOneThatHasServedAloneMeanwhile` failed before in all eight cases.
`old-disks-serve-newer-token` passes with its control.

## Cost

One byte in each bulletin, and nine more for each group that has just ended a silence. A group that learns of such a loss serves
only once it has heard from every other group.
