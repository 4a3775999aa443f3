# 1902: A row with two equal members was not checked for further ones

Left by the fix of bug 1742, and shown in a test by the fixer of wrong answers (a model).

## How it showed

A stored set had `ann`, `ANN` and `amy`, of which the first two were equal. A jar whose `equals` took all three for one was accepted.

## Cause

The check asked only whether each version found any equal members, and excused the row if the deployed one did.

## Fix

`EqualMembers` notes which members of each set are equal. A jar is refused if it finds a pair that the deployed version does not.

## Test

`LookalikesTest.equalMembersExcuseNoFurtherOnes` failed without the fix, and passes with it.

## Cost

A deployment looks up each member once more, in a set that has equal ones.
