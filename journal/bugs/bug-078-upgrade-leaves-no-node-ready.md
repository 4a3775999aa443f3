# Bug 78: after an upgrade, a large constant or a limit on data left no node ready

Found by an earlier tester (a model).

## How it showed

An application that 0.1.0 had deployed, with a constant map of 600,000 entries, loaded on no node of 0.2.0, and no fix could be deployed.
Under `ulimit -d`, a node could not map its store.

## Cause

Every start held an accepted jar to today's prices of its initializers. `Region` mapped its whole store writable at once.

## Fix

The budget binds only a new deployment, and a jar that cannot be loaded can be replaced. `Region` reserves its addresses read-only, makes
them writable in steps, and stops growing where the system refuses.

## Test

`UnloadableApplicationTest` and `RegionTest`. Each was seen to fail with its half of the fix undone.

## Scripts

`upgrade-initializer` and `upgrade-store-map` pass. They have no control.

## Cost

None.
