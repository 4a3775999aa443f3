# Bug 1240: the published test kit lacked a library

Found by a model that built an application from the manual.

## How it showed

Every test of a project that was built against the package failed with `NoClassDefFoundError` for Jackson's `ObjectMapper`.

## Cause

The simulator depends on `jackson-databind`, and its published POM did not say so. `PublishedPomsTest` leaves the simulator out.

## Fix

`cli/src/main/published/simulator.pom` names the library.

## Test

The application's tests failed without the fix, and passed with it. `TutorialTest` passes with the fix, and was not run without it.
