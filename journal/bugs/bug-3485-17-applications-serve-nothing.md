# 3485: With 17 applications, a restarted node served nothing

- **Found by** a tester of applications at the edges of the limits (a model).
- **How it showed.** No shared node or reader became ready (`restart-with-17-applications-serves-nothing`).
- **Cause.** A node with no group remembered 16 wanted jars, so each request displaced the next one's.
- **Fix.** Only jars that the present deployment does not name count toward that number.
- **Test.** `BorrowedCodeTest.aRestartedNodeServesAnyNumberOfApplications` failed without the fix.
