# Bug 2940: `ZoneOffset.of(name, aliases)` gave a zone with the JDK's rules

Fixed. Found by reading `allowed.txt`. It is in 0.5.0.

## Cause

`ZoneOffset` inherits the static `ZoneId.of(String, Map)`. A wildcard covers a member if the class declares any method of that name, and `ZoneOffset` declares `of(String)`.
So replicas with different JDKs could compute different times.

## Fix

The call now goes to `Zones`, like every other way to a named zone. Such a jar still loads, and gets the built-in rules. `TimeZonesTest` has the case.
