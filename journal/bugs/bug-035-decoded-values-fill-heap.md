# Bug 35: one read ended every node that tried it

Found by the tester of reads and readers (a model).

## How it showed

A read passed one `byte[]` of 150 KB to 8,000 callees, and all three replicas ran out of memory in turn. Another scanned 25
MB of rows that held sets.

## Cause

Rows were counted by their encoded bytes, and the copies of arguments and results not at all. The codecs run outside the
budget.

## Fix

Codecs report what they build, value by value, to a `HeapAccount` that belongs to the run: in decoding, in parsing, in
copying for a recipient, and when a set is indexed. A read reserves that in the node's room for reads every 64 KiB, and is
refused in the middle of a value if there is none. An update may have 20% of the heap, and other work 64 MiB. The refusal
halts the run, so no code can catch it.

It is no part of `allocation_bytes`, so that budget means what it did.

## Test

`DecodedValuesTest`: shared arrays and lists, a result that is taken again and again, sets, and records whose fields are all
at their defaults, in reads and in an update. All were seen to fail without the fix.

## Scripts

`shared-argument-fills-heap` failed before the fix. After it, it and `decoded-rows-fill-heap` pass, also with `CONTROL=1`.

## Cost

A thread-local lookup for each decoded value. The count includes values that the code has let go of, so a call that decodes
more than a fifth of the heap in all is refused, though it may have fitted.
