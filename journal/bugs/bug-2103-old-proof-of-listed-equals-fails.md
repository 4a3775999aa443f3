# 2103: Proofs of 0.4.0 failed if a result held a list of records with their own `equals`

Found by the tester of the core and the clients (a model). The fix of bug 1782 caused it.

## How it showed

A called read returned a record that held such a list. 0.4.0 verified its proof, and this release refused it: the holder's constructor
went over the budget, or changed a text once more.

## Cause

Only the record itself asked whose rules apply. Whatever held it counted as unfit to share under all rules, and was built again at each call.

## Fix

A type notes since when it must be copied: always if it can hold bytes, and since cluster version 5 for an `equals` or a comparator.

## Test

`OlderCopiesTest` failed without the fix, and passes with it. The script is `old-proof-of-listed-equals-fails`.

## Cost

None.
