# Bug 940: a shared node that was a reader could be left with no store

Found on real processes, with heaps of 1,100 MiB on a machine that seemed to have 1,400. No release had it, and no answer was wrong.

## Cause

A reader's store may borrow what its heap does not use, so its size includes the whole heap's. A shared node gave a sixteenth of that size to
its replicas' stores, and the heap then took all of its own back from the reader's part. Where the heaps left less than a fifteenth of one heap, that was more than
the reader had. It held no table, wrote nothing to its disk, and fetched its rows.

## Fix

The replicas share a sixteenth of what the heap cannot take back, as they do under `--store-mb`.

| Option | On that machine |
|---|---|
| A floor under the reader's limit | Not tried. The stores together could take more than the machine has |
| The replicas keep their sixteenth, up to half of what is not borrowed | The reader had 8 MiB, and dropped its tables again and again under scattered writes |
| **A sixteenth of what is not borrowed** | It had 15 MiB, with about 100 MiB of rows on its disk |

On a large machine with the usual heap, the replicas' stores are now about a third as large. They serve only updates' reads of other groups.

## Tests

`NodeSettingsTest`.
