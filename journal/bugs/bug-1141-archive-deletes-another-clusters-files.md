# 1141: Another cluster could delete an archive's files

- **Found by** reading commit `add0c5520`. No release had the feature.
- **How it showed.** A second cluster, such as a restored one, would have gone on in the first one's folder, and deleted its files as old.
- **Cause.** The folder did not say whose it was.
- **Fix.** The file `cluster-ID` names the cluster, each frame comes with its cluster's id, and the command ends if they differ. A folder with two such files is refused.
- **Test.** `ArchiveTest.itLeavesAnotherClustersFolderAlone` fails without the check. The system test tries it with a restored cluster.
