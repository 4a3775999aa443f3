# Bug 380: `replace` called the current folder out of date if only a stale machine answered

Suspected by a reader of the code (a model), and shown by its fixer (a model).

## How it showed

Every node was down but a machine from before `rotate authority`. `replace --force` of that machine, from the folder in which the rotation
ran, said only to use that folder.

## Cause

All that the command sees is another authority's certificate. A folder from before the rotation sees the same, and must be refused (bug 271).

## Fix

It still refuses, but names the machines, and says to stop them if this is the current folder.

## Test

`LatestKeysTest`, seen to fail before.

## Scripts

`stale-machine-outdates-folder` failed before. It passes, also with `CONTROL=1`.

## Cost

None.
