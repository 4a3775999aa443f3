# An archive trusts only what it has read

**The problem.** Five scripts showed an archive that deleted its only whole base, restored an old state as `latest`, or called moments restorable that were not
(bugs 3470 to 3473). It believed the names in its folder, but a mirror copies in any order and deletes nothing, and a disk can be lost or full.

## Telling histories apart

| Option | For | Against |
|---|---|---|
| A random name for each folder's history, in every file's name | It is explicit | It is a new format. It does nothing for the mirrors that 0.6.0 has mixed, nor for a standby, which inherits the name |
| Number an empty folder's first moment by its frame | Names keep their form | The same two gaps |
| Refuse a mixed folder | It is the simplest | It refuses just when the archive's host has been lost, and nobody can sort a week's files by hand |
| Always order by frame | It is one rule | If a whole cluster goes back, frames may too, and `latest` would be of the history that was given up |
| **Order by frame if the numbers contradict the frames, and follow the links** | It needs no new format, and mends existing mirrors | It cannot tell two histories apart if the frames went back and the archive's clock went on |

Each file's name already has the frame that it follows, so chains were exact before. Only the order, and what relied on neighbours in it, was wrong.
A replay checks every block's digest, so a base of another history either is a true state, or is refused.

## When a base counts

A name proves nothing, since a copy may be cut short. To read a base before each moment would cost a whole state a second. So a base is read when a process
first relies on it, and again just before anything is deleted for it, which is about once in each `--base-every`. In between, one look at each of its names is enough to notice a lost volume.

Tidying could not simply run at the start: [bug 1141](bugs/bug-1141-archive-deletes-another-clusters-files.md) was an archive that deleted another cluster's files.
It waits for a node's word, and a try no longer opens its draft before that word.

## What is left

`--list` still goes by names, and finds no damage inside a file. The archive also ends a series if one replica's log is too short while the others do not answer.
