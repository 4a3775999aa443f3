# 3333: A revoked admin key read the slow calls

- **Found by** a tester of client keys (a model), in `revoked-admin-reads-slow-calls`.
- **How it showed.** A request for `/v1/admin/calls` sent its head before `key revoke`, and its body afterwards. It got the argument of a later call.
- **Cause.** That path and its `/trace` had a way of their own past `Routes.serve`, which judges the key again once the body has come.
- **Fix.** They go through `serve`, as every other administrative path does, so a trace also counts among the commands under way.
- **Test.** `EndedAccessTest.norDoesOneForTheSlowCalls`.
- **Cost.** None.
