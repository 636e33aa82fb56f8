# Machines of 4 GiB vanished, perhaps for lack of memory

**State:** not reproduced

**Test:** `e2e/memory.test.js`, for the heap

In [the run on 400 machines](../full-size.md), 8 vanished in 95 minutes, and nobody saw why (KB23). Memory outside the heap is in no budget, so we measured it.

**Method.** Three nodes had the default heap of 1 GiB and saw two cores each. Five times a second we added up `RssAnon`, `RssShmem`, `VmPTE` and `VmSwap` from each one's `/proc/PID/status`. That is the heap, direct buffers, stacks, code and page tables. Mapped files are left out, since the system can drop them.

For 72 s, all of this ran at once:

- a load of two unrelated genomes of 40 Mb, with its build;
- 300 clients that counted a repeat of 8,000 copies in 24 samples, for 24,327 answers;
- 90 listings of regions that nobody read;
- six clients of batches of 200 guides;
- six clients of sorts, which were all refused, by a lane or as they outgrew their memory.

**Result.** The nodes peaked at 1,445, 1,421 and 1,431 MiB, with up to 535 threads. None ended. That leaves about 2.6 GiB of a machine of 4 GiB for the system and the files. An [earlier run](repeat-censuses-end-a-node.md) also gave 1.4 GiB.

**Not covered.** TLS, hundreds of peers, genomes of 3 Gb, and the kernel's socket buffers. So this shows that a node fits under such a load, and does not explain the eight machines.
