# Bug 3060: after a killed `upgrade`, a second one left `cluster.toml` at the old version

Fixed. Found by killing the command just after the gate opened. It was in no release.

## Cause

Only the command that saw the version rise wrote the file. The second found nothing due, and returned. No data was at risk, since disks and peers have the version too.

## Fix

It brings a file that is behind up to date. `upgrade-with-no-pause` puts the old file back before its second `upgrade`.
