# 3475: The manual's runbook overwrote right edits

- **Found by** a tester of archives, backups and rows (a model).
- **How it showed.** Bodies that users had typed after the mended deployment were put back to their old values (`runbook-undoes-edits-made-after-the-fix`).
- **Cause.** It exported until `latest`, and undid every change of the field, so each `was` matched. The dry run printed only counts.
- **Fix.** It ends at the mended deployment, and selects only the changes that show the bug, so `was` is the damaged value. A dry run lists each change.
- **Test.** The script runs the manual's own text, and is among the quick ones. It failed with the old text.
