# 3554: an update's waits for the timekeepers leave too little for its others (open)

**Found by** the simulator, in seed 4401177 at `cee5240e`. It is what remains of bug 3271.

**How it showed.** An update with a deadline of 1 s, in a calm group of one, ended in `outcome_unknown`. It had been committed. The link between the cluster's two processes lost packets, and delayed others by up to 463 ms.

**Cause.** Print statements gave these times, in seconds:

| From | To | The update |
|--:|--:|---|
| 5.00 | 5.03 | Gathered with others at its sender |
| 5.03 | 5.55 | Had reached its leader, and had no job yet. By the code, it waited in `OrderGate` for the timekeepers |
| 5.55 | 5.65 | Yielded to a claim for two blocks, and was committed |
| 5.65 | 6.00 | Had no reply. By the code, that was held for the timekeepers |

A leader lets a reply out for its deadline's sake only once the two waits for the timekeepers come to 875 ms (`OrderGate.isOverdue`). That leaves 125 ms of a second for all else, and here all else took about 130 ms.

**Fix.** None was tried. One to try: count from the update's arrival, and not only its two waits, and keep the rule that those must have taken half of its time (`Replies.isLastChanceOf`).
Its price is that the group goes alone more often, which fails the reads that join it with others.
