# 1280: A backfill could miss the new shards of a split

Seed 144 of `RunTest` ended a pass with a count of 136, for 96 rows. A log of the driver's answers showed why.

A driver that began on a service with one shard sent its steps to the service's name, and named shards only once a node had refused that. After a split, a node that had not yet heard of it
gave every such step to the first shard. The driver took that shard's progress for the others', and reported success though two shards had not been visited.

The driver now names shards as soon as any answer shows more than one, and asserts that. The seed is unchanged.
