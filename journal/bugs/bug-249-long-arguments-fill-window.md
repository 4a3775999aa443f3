# Bug 249: updates with long arguments filled the heap through the snapshots

Found by a developer (a model), in the heap dump that explained the rest of bug 76.

## How it showed

Three clients sent arguments of 1.9 MB to an update that writes one number. With a heap of 128 MiB, a replica ran out of memory
after 38 of them. With 256 MiB it lived through two runs, at the 8 a second that the machine managed.

## Cause

A height's changes share the array of their log entry, which also holds each update's argument and reply. The window of
snapshots counted only the changes, and so kept 10 s of arguments, whatever their size.

## Fix

The window, and a follower's bound on what it has yet to apply, count the whole entry.

## Test

`KeptEntriesTest`. Without the fix each replica held 82 MiB on a heap of 64.

## Scripts

`long-arguments-fill-window` failed before the fix. It passes after it, also with `CONTROL=1`.

## Cost

Under long arguments or replies the window is shorter than 10 s, as it is under large writes.
