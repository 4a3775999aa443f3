# 1164: A frame of lost blocks was called fresh

During a forced election, a reader gave a resumed watch a lost value, at a frame 40 s old, and called it fresh. `bad_token` followed 0.9 s later. That was seen in one run on real processes.

A reader dates a frame by asking the leader how far it has sealed. A forced leader answered with its old seal, which lay before the reader's frame, so that frame seemed to have everything. Ordinary reads use the same dates.

The leader of a group that keeps apart now answers only once it has sealed its clock's present time. `SealsTest` shows the old answer without that rule. Naming the history in each answer would not rest on that clock
being past the lost frames, but would change every node's dating.

The cause was found by reading, and no simulated run has shown the wrong answer. So the bug stays listed until runs on real processes confirm the fix.
