# 3870: A torn `end-of-log` counted as a damaged disk

A tester of the fixes of old disks (a model) found it by reading. The fix of [bug 3401](bug-3401-damaged-end-of-log.md) made it, and no release has it.

## How it showed

That fix eased the simulated disk, and added to the promises that a loss of power tears no sector. With tears put back, a loss of power made replicas blank, and kept a group's only replica from starting.

## Cause

The file had one copy of the log's end, which was overwritten in place. So a tear and damage looked the same.

## Fix

Two copies, on pages of their own, are overwritten in turn. A third is written only by replacing the file, and says whether the writes are synced.

| Writes are | A loss of power can leave | So a start |
|---|---|---|
| Synced, as by a group's only voter | One torn copy. The end is noted after its batch is durable, so the log has passed the other copy | Takes just that for a tear. A damaged copy cannot hide even the last batch, since without it the log has not passed the other |
| Not synced | Both copies torn | Goes by those that are sound, and by the third. The file could always say too little there |

| Option | Verdict |
|---|---|
| Two copies alone | Both can be torn if nothing is synced, and that cannot be told from a file of zeros. A replica that has just become alone could not tell which rule holds |
| Sync the file on every replica | A second sync for each batch |
| A ring of many copies | A tear of all is only unlikely, and a damaged last copy still hides the last batch |

The first copy is where release 0.6.0 reads and writes its only one. The assumption is deleted, and `MemoryDisk` is again that of 0.6.0.

## Test

`LogTest.aCrashAtAnyStepKeepsWhatWasDurableAndIsNotTakenForDamage`, now also for replicas that are alone, or gain and lose their peers. `aReplicaThatIsAloneMissesEvenItsLastBatchWhicheverCopiesAreDamaged`, and
`aReplicaThatIsAloneSyncsTwoFilesForEachBatch`.

## Cost

A batch costs the same write of 72 bytes, and the same syncs. The file has 8 KiB. A replica replaces it once when it begins or ceases to be alone.
Where writes are not synced, damage to both of the first copies passes for a tear.
