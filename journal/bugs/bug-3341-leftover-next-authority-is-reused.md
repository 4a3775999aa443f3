# 3341: A leftover file made a rotation keep the old authority

- **Found by** a tester of the fixes of keys (a model), in `leftover-next-authority-is-reused`.
- **How it showed.** A second copy of the folder was refreshed during a rotation of the authority, and again after it. A later rotation there succeeded, and left `ca.pem` and `ca.key` as they were.
- **Cause.** Copying deletes nothing, so `ca.key.next` stayed, and any such file passed for a rotation under way.
- **Fix.** `rotate authority` goes on with that file only if `ca.pem` lists its authority after another, and otherwise makes a new one. `--finish` refuses an authority that `ca.pem` lacks, so a retired one cannot return.
  `ca.pem` is written before any node's folder, and is itself compared with those.
- **Test.** `StaleFolderTest.aLeftoverOfAFinishedRotationIsNoNewAuthority`.
- **Cost.** None. In such a copy, `status` still says that the rotation has not finished. While the leftover is the present authority, `--finish` alone repeats its steps, since that looks like an interrupted command.
