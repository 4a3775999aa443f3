# 1392: A watch refused an argument that a read takes

**Found by** a tester of 0.4.0 (a model), with the script `watch-refuses-readable-argument`.

**How it showed.** A map whose key ends in half a surrogate pair could be given to a read, but its watch got `bad_request`.

**Cause.** `WatchList` skipped each argument with Jackson's default rules for names. Those refuse half a pair, and also a name of over 50,000 characters.

**Fix.** It takes its rules from `JsonText`, as a read's parser does, and skips a copy of the text in which such escapes are blanked. The argument is still cut from the original.

**Test.** `WatchListTest.aMapsKeysMayBeAnyThatAReadTakes`, which failed before the fix and passes with it.

**Cost.** None.
