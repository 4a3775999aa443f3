# 3437: A success with long headers was sent again and again

- **Found by** a tester who read the code against public reports and specifications (a model).
- **How it showed.** In `long-reply-headers-repeat-call`, a 200 with 9 kB of cookies counted as "not HTTP" until the call's time was up.
- **Cause.** Netty's defaults allow 8 KiB of headers, and refuse bare line feeds and repeated lengths. The status was then discarded.
- **Fix.** Replies may have 64 KiB of headers, and those forms. If headers still cannot be read, the status counts, so a 2xx ends as unknown after one request.
- **Test.** `ExchangeTest.headsThatBrowsersTakeAreTaken` and `aBodyThatCannotBeReadExactlyIsNotWhole`.
