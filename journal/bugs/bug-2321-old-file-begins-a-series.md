# 2321: An old cluster.toml made the archive begin a series

- **Found by** the output of the script `archive-meets-changes`, before any release.
- **How it showed.** After a group was added, each restart of the archive took a new base, and left a gap.
- **Cause.** The archive compared its last moment's groups with the file's, before it had asked the nodes.
- **Fix.** A series ends only once a replica has named other groups.
- **Test.** That script now counts the series. Its output had one too many before.
