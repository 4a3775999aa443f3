# 1445: `torn` missed a row that was lent when a replica started

Found by the author of `torn` (a model), who had noted it in the manual.

## How it showed

A replica that had started during a long loan called its list complete, without that row.

## Cause

`LoanHistory` saw only loans that began after its first block, and assumed that earlier ones end within 10 s.

## Fix

It notes the end of a loan whose beginning it has not seen. The state says which groups had borrowed from the table. An
amendment's lender is not known, so that row is named for any group.

## Test

`LostLoanTest.aReplicaThatStartedWhileTheRowWasLentNamesItAsTorn` failed without the fix, for a lender and for a borrower, and
passes with it.

## Cost

A few sound rows may be named too.
