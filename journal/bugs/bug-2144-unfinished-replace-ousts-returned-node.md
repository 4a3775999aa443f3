# 2144: After an interrupted `replace`, the next command ousted the old machine that had come back

Found by the tester of the operator's tools (a model).

## How it showed

`replace` was killed after it had written its file, and the old machine started again. A later `replace` of another node made it exit for
good, and left the group with one replica of three. `reader add` ousted it too, and `status` did not name the unfinished command.

## Cause

Every announcement carries the file's whole roster, with the successor that no node took and that has no folder.

## Fix

While a retired key has a limit and no end, a command asks the nodes for that machine's address, and refuses if it runs. `status` says so.
`replace --catch-up` gives the slot back to it.

## Test

`ReplaceTest.anOldMachineThatIsBackAfterAnInterruptedOneIsNotOustedByOtherCommands`. Since [the controller](../controller.md), `replace` writes its file only once a node has taken the successor.

## Cost

The operator must stop the old machine and finish, or give `--catch-up`. One that does not answer at that moment is still shut out.
