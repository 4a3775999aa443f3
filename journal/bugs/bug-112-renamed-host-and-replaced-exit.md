# Bug 112: a host could not be renamed under TLS, and a replaced machine exited with 1

- **Found by** the tester of the operator's tools (a model), on 0.2.0.
- **How it showed.** A node whose host was edited ran, but nothing that checks names could reach it. A replaced machine that had the new
  `cluster.toml` exited with 1, so the manual's unit restarted it for ever.
- **Cause.** The certificate names the host of `init`, and only `replace` or a rotation, which needs every node, issued another. A difference of
  generations was an ordinary failure to start.
- **Fix.** A node refuses a certificate that does not name its host, and says what to run. `rotate certificates --renamed` issues one wherever a
  host or a name is missing, with no node up. A folder of an earlier generation than the file's exits with 78, before its keys are looked at.
- **Test.** `RenamedHostTest` and `ReplaceTest.theNewHostTakesOverAndTheOldOneStaysOut`. Each failed without its fix. `edit-host-tls` and
  `replaced-exit-status` pass.
- **Cost.** A node that has been running under an edited host needs that command before its next start.
