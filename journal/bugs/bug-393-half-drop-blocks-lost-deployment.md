# Bug 393: after an interrupted `drop` and a lost return of the service, a group stayed apart

Found by the tester of the fixes to commands (a model).

## How it showed

A group kept only the mark of an unfinished drop. It had lost the end of that drop, and the deployment that brought the service back.
`deploy` asked for the drop, and `drop` for the deployment. The only way on deleted the new service's rows in the other groups.

## Cause

Only a drop in all groups took the mark away, and the others ran the service again.

## Fix

The mark bars the service's return, so all that a marked group holds of it is old. If another group runs the service, a group that is apart
finishes the drop alone (`LostDropJob`), and takes the mark away last. `status` then asks for the deployment, which it takes.

| What it holds | Becomes of it |
|---|---|
| Rows, timers and failed messages | They are deleted |
| Messages to the service's shards in this group | They fail, and their callbacks hear that |
| Messages to its shards elsewhere | They are forgotten, since those groups have failed them |
| Messages from the service | They still run, without their callbacks |

No counts need raising: [names](../message-names.md) keep the old messages and outcomes apart from the new service's.

## Test

`LostDropTest`, which fails with the step taken out, as one of `HistoryBugs`.

## Scripts

`half-drop-blocks-lost-deployment` fails on 0.3.0, and passes now.

## Cost

The answer to a group that is apart lists the services that run. A callback that ran only in the lost updates does not run again.
