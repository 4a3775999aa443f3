# Bug 66: `log` stopped early, and exited with 0

Found by the tester of public reports about other systems (a model).

## How it showed

After five applications had each been upgraded, `log` showed none of ten updates, and no message.

## Cause

A node answers with nothing while it loads the code that ran the next block, and the command took that for the end. With five old
releases the load never ended, since each displaced another.

## Fix

`Catalogs` already kept all the releases that one row awaits. The command now asks again until it has reached the height that the node
had at its start, and fails after 30 s without a block.

## Test

`LogCommandTest`, which was seen to fail with the command's change undone.

## Scripts

`log-command-stops-short` passes, with all ten updates in each of three runs, and with `CONTROL=1`.

## Cost

None.
