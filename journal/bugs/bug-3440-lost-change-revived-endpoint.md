# 3440: A forced election brought back a former URL

- **Found by** a tester of outside calls and client keys (a model).
- **How it showed.** In `forced-election-revives-old-endpoint`, a group lost the updates that held `endpoint set` and `pause`. It rejoined, and sent the secret to the former URL.
- **Cause.** Each group had its own row, with no order between rows, and rejoining did not compare them.
- **Fix.** The endpoints have [one revision](../endpoint-revisions.md). A group takes the newest from the others' reports, in the block that ends its quarantine.
- **Test.** `OutsideCallsTest.aGroupThatLostAChangeTakesItBeforeItRejoins`, for the first group and for another.
- **Cost.** It begins with the first change under cluster version 7. The row and the report are longer.
