# Bug 3602: a short silence of many groups made further silences

Found by a tester of overload that outlasts its cause (a model).

## How it showed

With 100 groups on three shared nodes and 50 updates a second, each node was frozen for 2 s in turn. From 4 to 20 s after the last thaw, 652 and 323 of 800 updates were served.
The script is `short-silence-of-many-groups-feeds-itself`.

## Cause

A replica remembers the last seal of each group that was silent for 1 s, and each of its bulletins repeats them all for 3 s. For each one that it heard, `FormerSeals.hear` went through its whole list three times.
So a bulletin cost the square of the groups, and a node has a replica of each. Once a round took 1 s, it made the next silence.

## Fix

The list is a map by group and name, in the order in which its entries expire. A row costs one look-up, and old entries leave from the front, once for each bulletin. What a node keeps and repeats has not changed.

Each replica still merges its own bulletins, which took a fifth to a quarter of a node's thread while those 100 groups started. One table for each process would save most of that, but a replica's table also holds
the evidence that its own group has lost blocks, so it was left alone.

## Test

`FormerSealsTest` counts the looks at entries' ages. A bulletin of 800 rows took 320,400 before, and must take under 1,600. Its other five tests fix what is kept and repeated, and pass on the old code too.

On six quiet cores the script and its control each served 798 of 800 updates, with no bad second.

## Cost

None.
