# Bug 2640: a restarted reader could stay unready for good

Found by random seeds 414 and 30, once most seeds counted any load as busy.

## Cause

A reader asks its peers for a sample of reads, and rehearses once it has its rows and has asked. An answer to its last life's question could come
before its first. It then had a sample, so it never asked, and never began.

In seed 30 a node stopped being a reader while it held a sample. Only readers gave the rehearsal turns, so it never ended.

## Fix

A sample is enough, however it came. A node that stops being a reader also finishes the rehearsal that it has begun.

## Test

`RehearsalSamplesTest.aSampleThatComesBeforeTheFirstQuestionIsRehearsed` and `aNodeThatStopsBeingAReaderWhileItHoldsASampleBecomesReady`, each with a planted bug. No tester has tried the fix.
