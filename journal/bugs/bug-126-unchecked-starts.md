# Bug 126: a hand edit of `version` passed, any data was adopted, and a new node listed no methods

Found by a reader of the code (a model).

## How it showed

None had been seen. The tests show all three on real processes.

## Cause

`Identity` did not hold the version. `Adoption` took all data without an identity for that of 0.1.0. The OpenAPI document was
made from whatever code had been loaded.

## Fix

The identity names the version from 3 on, and one that names none means 2. Data with newer blocks and no identity is refused
until an operator creates `data/adopt`. A node that is not ready and knows no application answers `unavailable` for the
document.

## Test

`MixedFilesTest.aHandEditOfTheVotesOrTheVersionIsRefused`, `newerDataThatDoesNotSayWhoseItIsTakesAnOperatorsWord`, and
`OwnDataTest.aClusterOnEmptyVolumesWaitsForItsBootstrapWhichNeverHidesALoss`. Each was seen to fail without its fix.

## Scripts

It has none.

## Cost

None.
