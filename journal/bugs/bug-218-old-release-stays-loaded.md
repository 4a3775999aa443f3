# Bug 218: with several applications, an old release could stay loaded past the bound

Found by a rehearsal of CI, where `UpgradesTest.oldVersionsAreUnloaded` failed in one run of two.

## How it showed

A node held 150 MB of code, which is three versions of 50 MB. It may hold the one that runs, and one spare.

## Cause

`Catalogs` holds the releases of a row that it awaits, so that two spare ones do not displace each other. It did so for any row with
two releases, even if one of them was running. If nothing asked for that row again, its old release stayed.

## Fix

It holds them only if more than one is spare. The system test is unchanged.

## Test

`CatalogsTest.anOldReleaseIsNotHeldBecauseAnotherApplicationRuns`, seen to fail without the fix. No tester has tried the fix.

## Cost

Two large spare releases that different rows need can unload each other, as they can with one application.
