# One round for all of a node's groups

## The log

A busy log gathers its batches in memory, where the journal has made them durable, and gives them to its file every 200 ms.
