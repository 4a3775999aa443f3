# 3446: Webhooks refused URLs that browsers take

- **Found by** a tester who read the code against public reports and specifications (a model).
- **How it showed.** In `webhook-refuses-urls-that-browsers-take`, a host with `_` or `ü`, or a query with `|`, failed for good.
- **Cause.** `java.net.URI` follows RFC 2396.
- **Fix.** `Destination` splits the URL, spells the host with `IDN`, and escapes the rest. It still refuses `_` under HTTPS, where the JDK accepts no certificate for it, and `ß`, which the JDK would spell as another domain. The message names both remedies.
- **Test.** `OutsideClientTest.aCustomersUrlIsReadAsBrowsersReadIt`.
