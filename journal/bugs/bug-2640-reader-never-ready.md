# Bug 2640: a restarted reader could stay unready for good

Found by random seed 414, once most seeds counted any load as busy. No release had it.

## Cause

A reader asks its peers for a sample of reads, and rehearses once it has its rows and has asked. An answer to its last life's question could come
before its first. It then had a sample, so it never asked, and never began.

## Fix

A sample is enough, however it came. A node that stops being a reader also finishes the rehearsal that it has begun.

## Test

`RehearsalSamplesTest.aSampleThatComesBeforeTheFirstQuestionIsRehearsed`, with a planted bug. No tester has tried the fix.
