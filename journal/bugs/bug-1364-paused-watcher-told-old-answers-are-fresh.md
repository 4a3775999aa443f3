# 1364: A watcher that had been paused was told that old answers were fresh

- **Found by** a tester of 0.4.0 (a model).
- **How it showed.** A Java client that was stopped for 6 s then gave dozens of buffered answers as fresh.
- **Cause.** That of [bug 1363](bug-1363-slow-watcher-told-old-answers-are-fresh.md), with the client's own buffer in the place of the node's. Neither client counted a sleep of its machine, and the TypeScript client gave a busy loop the answer that was waiting before its timer could mark that stale.
- **Fix.** Answers age from when they were sent, by a clock that counts sleep, and are judged again when the program takes them.
- **Test.** Those of bug 1363, which were seen to fail and to pass.
- **Cost.** A watch that waits looks at the clock four times a second.
