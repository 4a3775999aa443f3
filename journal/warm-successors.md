# Warm successors

## The problem

When the leading node was replaced under 10,000 updates a second, calls failed for up to 13 s. The successor had never led, and the leads then moved a second time.
[The rules](../core/CONSENSUS.md#leads-under-load) are in the code's guide.
