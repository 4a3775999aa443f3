# 3432: A packed reply, or one in another charset, reached its callback garbled

- **Found by** a tester who read the code against public reports and specifications (a model).
- **How it showed.** In `compressed-reply-reaches-callback-garbled`, a gzip body was given to the callback as `Done` with rubbish. Latin-1 letters became U+FFFD.
- **Cause.** No `Accept-Encoding` was sent, and each body was read leniently as UTF-8.
- **Fix.** Requests ask for `identity`. `ReplyText` unpacks gzip and deflate with Netty's decoder, reads strictly in the named charset, and drops a byte order mark. A 2xx that cannot be read exactly ends its call as unknown, and a refusal keeps what can be read.
- **Test.** `ExchangeTest.aBodyIsReadAsItsHeadSays` and `aBodyThatCannotBeReadExactlyIsNotWhole`.
- **Cost.** A 2xx with a binary body was `Done` with rubbish, and is now unknown.
- **Two bugs that the fix made,** found by a tester of it (a model). A plain body under an unknown coding, such as `binary`, was unknown (`unknown-content-encoding-spoils-plain-reply`), so only codings that pack are now unpacked. JSON in UTF-8 that was labelled Latin-1 was garbled, and is now read as UTF-8 if it can be. `ExchangeTest.aBodyIsReadAsItsHeadSays` has both.
