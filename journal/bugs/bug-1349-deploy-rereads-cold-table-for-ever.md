# 1349: A deployment read a large table again and again

**Found by:** a tester of 0.4.0 (a model), with the script `deploy-rereads-cold-table-for-ever`.

**How it showed:** A deployment that removed an index loaded 282,577 pages, against 139,970 for one that did not.

**Cause:** `Rereads` forgot a verdict as it handed it out. The block that took it then missed a page, which the reading
had evicted, and was discarded, so the reading began anew.

**Fix:** A verdict with no obstacle is kept for as long as its fence is the same.

**Test:** `ColdDeploymentTest`, which counts the pages, seen to fail without the fix and to pass with it.

**Cost:** None.
