# 3482: An erasure reordered failed messages

- **Found by** a tester of the operator's tools (a model).
- **How it showed.** Three failed messages set a price to 10, 20 and 30. After an erasure of a field that only the first had, `messages retry --all` left 10 (`erasure-reorders-failed-messages`).
- **Cause.** The sweep removed the message and kept it again, which numbers it after the others.
- **Fix.** It is rewritten in its place.
- **Test.** `ErasedFailuresTest` failed without the fix.
