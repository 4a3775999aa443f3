# Bug 2442: some limits, Java properties and options were taken and not obeyed

## Cause

`cluster.toml` took retired limits and raised a short `idempotency_ms`, for the sake of old files. Nothing looked at `-Dstillframe.*` as a whole. `export --from` and `archive --list` ignored the options of a running cluster.

## Fix

Each is refused. A file from before cluster version 6 still opens, and `upgrade` writes its limits as they are obeyed. `bench` keeps taking its idle options, since other programs pass one list of them to every run.

## Test

`KeyLifeTest`, `JavaPropertiesTest` and `IdleOptionsTest`.
