# 1809: A node that ran alone hid a leap from `replace`

Found by the tester of the fixes to rejoining (a model). The fix of bug 1509 had left it.

## How it showed

One node of a cluster that had lost updates was started alone. After `replace --force` of another, a saved proof no longer verified.

## Cause

With no leader the node had applied nothing of its log, and told its checkpoint's stamp, from before the leap.

## Fix

Each replica also tells the stamp of its log's last block, and the command takes the later.

## Test

`LeaptStampsTest.andThoseThatOnlyItsLogShows` failed without the command's half of the fix, and passes with it.
`LostHistoryTest.aNodeThatStartsAloneTellsHowFarItsLogGoes` failed without the node's. The script is `lone-node-hides-leap-from-replace`.

## Cost

One more gauge.
