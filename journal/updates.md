# Where an update is tried, and what certifies it

Applying before the commit has been replaced by [outcomes in the log](outcomes.md), and the choice of a chained update's frame by [order without clocks](order.md).

These choices were made before there was anything to measure, by counting round trips. The alternatives were not built.

## Validating on the leader

The design has every replica check, as it applies a chained update, that what the update read is unchanged since its
frame. That needs a version on every row, or a hash of the reads in every proposal, and every lost race still costs a log
entry and a sync on seven disks.

But a leader's log only grows during its term, so it knows the exact state that its next block will be applied to. It can
run the update there, compare what was read with its own memory of recent writes, and propose only what succeeds. If the
block is ever committed, it is committed on that state. So conflicts, refusals and endless loops never reach the log, and
followers check nothing. The same holds for limits: a replica with another heap or another cluster file still agrees,
because only the leader judges. An update that throws is logged as its failure and not run again, which keeps the JVM's
varying exception texts out of the digest.

A hash of the values read would also have been subtly wrong. If an update follows another of its batch on a counter, the
first conflicts, and a plain update happens to write the same number, the hash matches and the second has seen a state
that never existed.

## Applying before the commit

Applying after the commit takes five messages to each follower before it may serve a height: append, acknowledge, commit,
report the digest, certify. State is copy-on-write, so a replica can apply an entry as soon as it has it and drop the
result if the entry is replaced. The digest then rides on the acknowledgement, and three messages do.

The cost showed later. A replica that replays its log at a start certifies nothing until it has joined, so it kept every
snapshot on the way and could fill its heap. The ledger now drops uncertified heights beyond twice its window.

## Signing on demand

Seven signatures and their checks for each block would be about 0.5 ms of CPU, at up to 200 blocks a second in each group,
and nobody would read them: nodes already trust each other over authenticated links. A height is certified when a majority
has reported its digest on those links. Signatures are made when a proof asks for them.

## One grid of stamps

If each group stamped blocks by its own timer, a held reply would wait for the last of twelve unrelated timers. With every
group cutting at the same multiples of 5 ms, all seal a stamp together and the hold costs one message. A group that has
work twice running also asks for the next few stamps, so that under load its wishes ride on its seals.

The first frame of a chained update is the leader's last stamp, not a new one. Every acknowledged update was held until
this group had sealed it, so that stamp is as fresh as P3 needs, and the other groups have usually sealed it already.

## Receipts for updates without a key

The first plan gave a keyless update `outcome_unknown` whenever its leader changed. Working through repeated and reordered
messages showed that even a refusal could not be trusted: a late copy could commit after the client had been told no.
So the first node names every request, a short-lived receipt in the state recognises it, and a copy is valid for one term
only. A refusal by a later term's leader is then final, and a change of leader costs time and nothing else.
