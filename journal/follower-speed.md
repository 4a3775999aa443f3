# Why following a large table was slow in the clients

Each client took three to four times as long to follow 2 million rows as a program that only fetches the pages.
`clients/time-following.sh [OTHER_CHECKOUT]` measures that, with rows of five fields in four shards, and checks each copy's count and
sum. The node and the client had three cores of a shared machine. The first and last rows were timed in turn, three times each, and the
middle one twice, a few minutes earlier.

| | Only the pages | TypeScript | Its CPU | Java | Its CPU |
|---|--:|--:|--:|--:|--:|
| Before | 2.9 to 4.6 s | 9.6 to 10.9 s | 7.3 to 8.0 s | 12.5 to 14.0 s | 12.7 to 13.1 s |
| With cheaper parsing | 3.3 to 3.9 s | 6.9 to 7.6 s | 4.4 to 4.7 s | 7.5 to 8.6 s | 6.1 to 6.5 s |
| And fetching ahead | 3.2 to 3.7 s | 4.2 to 5.9 s | 4.0 to 4.6 s | 5.5 to 7.0 s | 6.2 to 6.7 s |

**Parsing.** TypeScript called a function for every string and number, to find those that `JSON.parse` would round or move. It now
scans character codes. Java ran a regular expression over each reply twice, built a tree of all its rows only to read the token,
and looked up a record's constructor and its fields' readers for every row. Its tree now leaves out the application's data. Reads
and updates use the same code.

**Fetching ahead.** The node and the client used to take turns. While pages remain, a follower now asks for the next batch before it
decodes the last. It still has one request open at a time, so a node needs no more room. A failure of that request is the next
call's, and the position moves only with a batch that is given out. Once the copy is exact, nothing is fetched ahead, since
changes fetched early would only be older.

Fetching several shards' pages side by side was not tried. It would pass the speed of one node's pages, but a position would need a page
for each shard.
