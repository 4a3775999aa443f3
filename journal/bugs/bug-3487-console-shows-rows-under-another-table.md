# 3487: The console showed one table's rows under another's name

- **Found by** a model that used the console in a browser.
- **How it showed.** After another table was chosen, the old rows stayed, and paging went on through them.
- **Cause.** The choice did not touch the rows.
- **Fix.** Choosing a table or an order clears them, and voids an answer that is on its way.
- **Test.** `web/test/secured.test.js`, in Chromium.
