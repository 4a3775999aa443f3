# 3479: `put --file` skipped a field that another line made possible

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** A constructor tied two fields. Of 40 lines, 20 were called "as wanted already" and never made, with status 0 (`file-skips-field-that-another-line-frees`).
- **Cause.** A line that the constructor would undo counted as unchanged, by a check from before any line had run.
- **Fix.** The check says what the field would become. Changes are made in rounds, with one line of a row in each, and a hindered line waits for as long as others get further. It is then refused, or made and listed with the value that it got. The rounds replace the retries of taken keys, so `file-that-shifts-unique-keys-takes-quadratic-time` now ends in 10 s, though its checks still grow with the square of the lines.
- **Test.** The script is among the quick ones, and failed without the fix.
- **A bug that the fix made.** A tester of it (a model) found lines refused for a unique key that the same file freed later (`file-refuses-key-that-becomes-free`, also a quick script). A line whose key is taken in passing now waits, and no line is refused in a round that may still change a row.
- **Cost.** Repeating a change whose value the constructor normalises now lists it as refused.
