# The heap that reads may take

A 30 kb genome with 900,000 regions puts them all in one list. A join unpacks it into 18 MB, and thirty such queries on each node ended two of three nodes with `OutOfMemoryError`. Only the gateway's sorts and groups had a budget.

An estimate for each request would have had to be the worst case, and would have refused small groupings. An account passed as an argument would have reached into every reader. So the account is a scoped value: whatever allocates with the data calls `WorkMemory.take` first, and all is given back when the range is done. Shards have a quarter of the heap together, apart from the gateway's share, so a large sort cannot starve its own reads. The first 256 KiB are free, so a small census is answered while large work is refused. A refusal is `OVERLOADED`, and the gateway asks another replica.

Ninety of those joins at once on three nodes now all succeed, in 0.8 to 1.5 s.

`nearest` over 900,000 long regions ran on for 50 s after its query had timed out, since only each family checked. A check for each row and each step of a sweep fixed that, but doubled a join of long lists once checks also read the clock. They are now made after every 16,384 regions looked at. With a time-out of 2 s, the three nodes used 0.7 CPU seconds in the two seconds that followed half a second later.
