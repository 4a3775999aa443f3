# Bug 110: TLS sent no `close_notify`

- **Found by** an earlier tester (a model), on 0.2.0.
- **How it showed.** `openssl s_client` ended with an error after each `Connection: close`.
- **Cause.** The connection was closed from the last reply's listener, inside a flush, where Netty starts no other. The alert was never written.
- **Fix.** `ClientTls` writes the alert, and the socket is closed, or its sending side ended, in a later task. Every close of a client's connection
  goes that way.
- **Test.** `SecuredClusterTest.theLastReplyIsFollowedByCloseNotify`, which failed with the alert taken out. `tls-close-notify` passes.
- **Cost.** None.
