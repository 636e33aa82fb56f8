# One user's listings get every listing of other users refused

**State:** fixed

**Test:** `ShardLimitsTest.oneUsersStalledListingsRefuseNobodyElse`

Found by an independent model-run tester of faults. One reader left 52 listings unread on each of three nodes. All 15 small listings of another user got 429.

**Cause.** A shard had 128 places for listings, and a request did not name its user. Listings that waited for a heavy place kept theirs.

**Fix.** A listing that waits [holds no calls](waiting-listings-exhaust-gateway-heap.md). That ends the case shown, but four running listings on each of 32 gateways would do the same. So a request names its user, and a shard keeps further places for users who hold fewer than 16: for listings, for long counts and for calls of any kind. Nobody has fewer places than before.

Places were not enough. By their size, about a hundred stalled listings fill a shard's memory first. So once three quarters of that are taken, only users who hold few get a further listing or long count.

**Script.** Exit 1 before, 0 after. The test was seen to fail with either part switched off.

**Cost.** A shard may have 512 threads, where it had 384.

**Left.** The memory is judged as a call begins. Listings that all begin in the same moment can still fill it.
