# Bug 660: the groups of a shared node overfill its disk

Found by the tester of shared nodes (a model). It is fixed.

## How it showed

Eight groups on a disk of 1,200 MiB took 731 MB of rows before they refused. Overwriting those rows then filled the disk, which ended the node. Every node of a set holds the same groups, so all would end.

## Cause

Each replica took a third of its own files plus the free space. So all eight counted on the same free space for their dead pages.

## The rule

All states on a node together get the room that one would. `DiskLedger` divides it.

| Option | Why, or why not |
|---|---|
| Equal parts, as for the heap | One large service among twelve groups would get a 36th of the disk |
| All of it to whichever grows first | One full group would stop its neighbours' inserts |
| **Half in equal parts, and half to whichever grows first** | One group can have over half of the room, and cannot take the others' last part |

Separate nodes on one disk do not know of each other, and still need `data_mib`.

## Tests

`DiskRoomTest` has the rule, with a planted bug. The script `full-groups-share-a-disk` failed before the fix.
