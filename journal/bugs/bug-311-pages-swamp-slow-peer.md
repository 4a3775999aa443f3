# Bug 311: over a slow link between nodes, each page of a table was sent several times

Found by the tester of the clients (a model).

## How it showed

A follower read pages through a node whose link to the table's group carried 3 Mbit/s. Small updates through that node failed behind the copies.

## Cause

`GroupPart` asked again after 1 s, while the page of 1 MiB was still on the link.

## Fix

A link already reports that a batch is still arriving. `GroupPart` now counts its second from the last such report of the replica that it asked.
A replica that kept it waiting in this way is not asked first the next time, since another may have a faster link.

## Test

`StrainedFollowerTest.aPageThatIsStillArrivingIsNotAskedForAgain` was seen to fail without the fix, and `aReplicaBehindASlowLinkDelaysOneRequestAndNotEach`
without its second part.

## Scripts

`pages-swamp-slow-peer` passes, also with `CONTROL=1`. The link carried 17 MB for the 80,000 rows.

## Cost

If only one replica's link is slow, one request waits for it, for up to 4.5 s and no longer for 1 s. Nothing that nodes exchange has changed.

A page still takes its link whole, so a small update waits for up to one page. Under about 2 Mbit/s a full page cannot arrive in a request's 4.5 s.
