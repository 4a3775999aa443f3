# 3484: An export had a row twice, if a resharding switched at its end

- **Found by** a tester of the clients (a model).
- **How it showed.** A table of 200 rows gave 201, with one key in two shards (`export-in-resharding-has-rows-twice`).
- **Cause.** The export asked only the last page's group whether the shards had changed, and the groups switch one by one.
- **Fix.** It also asks for the first page. The first shard's group decides a resharding, so no frame shows another group's switch without it.
- **Test.** `TableExportTest.aReshardingThatOnlyTheFirstShardsGroupHasMadeIsNoticed`.
- **Cost.** One more page for each table.
