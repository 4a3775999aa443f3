# Bug 345: a jar that had run could not return, if its initializer had become too dear

Found by the tester of the fixes to commands (a model).

## How it showed

A refusal told the operator to deploy a jar that 0.1.0 had run. That was refused, since its initializer is over today's budget, and was named again.

## Cause

`Deployer` held every jar to the budget for new ones, though a node loads one that has been accepted with more leeway.

## Fix

A jar on the list of past releases is loaded as accepted. A reader has no such list, and still refuses it.
`stillframe deploy` asks the lowest node that is ready.

## Test

`UnloadableApplicationTest.aJarThatHasRunCanReturnThoughItsConstantsHaveBecomeDearer`, seen to fail without the fix.

## Scripts

`named-jar-cannot-be-shown`.

## Cost

None.
