# 3433: Half an emoji was sent as a question mark

- **Found by** a tester who read the code against public reports and specifications (a model).
- **How it showed.** In `half-emoji-is-sent-as-question-mark`, the provider got `?`, and the callback was told `Done`. Two customers' names could share a key in the same way.
- **Cause.** A call is stored as UTF-8, which has no form for half a surrogate pair.
- **Fix.** An update that asks for such a body, customer or URL is refused with `bad_request`.
- **Test.** `OutsideCallsTest.halfACharacterIsRefused`.
- **Cost.** It changes an update's result, so it begins with cluster version 7.
