# Bug 279: a client that keeps reading a large reply slowly is closed as stalled

This bug is open.

- **Found by** the tester of the clients (a model).
- **How it shows.** A client read an answer of 8.5 MB at 20 KB/s, with no pause. The node closed after 30 s, and the reply ended at 3.9 MB.
- **Cause.** A node sees a reply move only when the kernel asks for more, which it does once a third of its buffer of 4 MB is free.
- **Tried.** With `TCP_NOTSENT_LOWAT` at 256 KiB the script passed, but that caused [bug 296](bug-296-slower-reader-closed.md), and was undone.
- **Left to try.** Ask the kernel how much the client has acknowledged, before closing.
- **Script.** `slow-reader-closed`.
