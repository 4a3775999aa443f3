# 1394: A page of an index printed an array's identity

**Found by** a tester of 0.4.0 (a model), with the script `index-page-prints-identity`.

**How it showed.** A service joined an `IndexPage` of `byte[]` rows to a text. Nodes gave different answers for one state, the honest proof failed, and an update that stored the text was refused.

**Cause.** The API's records are not rewritten, so `Values` lists those that can hold a service's values. It lacked `IndexPage`.

**Fix.** It is listed, and so is printed, hashed and paid for by its parts. The API's other records that service code can reach hold only texts.

**Test.** `ApiRecordsTest`, which failed for `IndexPage` before the fix, and passes with it.

**Cost.** Printing or comparing a page now pays for its rows.
