# What the fixes of 0.3.0 cost a census

The fixes charge a census's memory in bytes, check for its timeout in more loops, and share the heavy lane. To see what that costs, release 0.2.0 (`bdbe2ca`) and the new code ran in turn, three runs each, on a machine with 32 AMD EPYC cores that did nothing else. Each had three nodes and 200 synthetic genomes of 20 Mb:

```sh
seqshard bench --size 20M --rate 500 --warm-up 5 --seconds 15 --check 1
seqshard bench costs --size 20M --all --seconds 4 --check 1 --only single/promoter,alu/promoter,alu/gene,satellite
```

| | 0.2.0 | `d75aaa6` | medians |
| --- | --- | --- | --- |
| wait at 500 a second, p50, ms | 1.43, 1.66, 1.48 | 1.56, 1.61, 1.61 | 1.09 |
| the same, p99 | 9.81, 9.89, 9.16 | 9.80, 10.82, 10.26 | 1.05 |
| CPU ms, a single motif in promoters | 4.39, 5.14, 2.98 | 4.38, 4.37, 4.75 | 1.00 |
| a repeat in promoters | 5.21, 5.28, 3.61 | 4.57, 4.63, 5.05 | 0.89 |
| a repeat in genes | 6.98, 12.38, 17.85 | 11.41, 11.56, 8.72 | 0.92 |
| a satellite | 2.51, 8.66, 3.74 | 5.47, 5.59, 4.53 | 1.46 |
| CPU seconds of the whole run | 244, 253, 253 | 251, 248, 252 | 0.99 |

No count was wrong and no census failed. The runs of one build differ by more than the builds do, since the nodes are still compiling. So a cost of a tenth would not show here, and nothing was timed on a large cluster.

The same again once loads were charged too, with `c1e3b72`. The machine was not as quiet: its cores waited for the host 11, 14 and 1 s in the runs of 0.2.0, and 130, 51 and 1 s in the others. In the one quiet pair, the last, the waits are alike and the CPU time is 7% higher.

| | 0.2.0 | `c1e3b72` | medians |
| --- | --- | --- | --- |
| wait at 500 a second, p50, ms | 1.71, 1.39, 1.45 | 2.23, 1.95, 1.47 | 1.34 |
| the same, p99 | 9.88, 9.57, 9.44 | 12.66, 11.70, 9.69 | 1.22 |
| CPU ms, a single motif in promoters | 4.06, 3.93, 4.34 | 4.57, 5.70, 4.58 | 1.13 |
| a repeat in promoters | 5.16, 6.15, 5.43 | 5.22, 5.14, 5.18 | 0.95 |
| a repeat in genes | 14.42, 16.60, 11.59 | 14.83, 13.84, 10.78 | 0.96 |
| a satellite | 5.69, 5.96, 7.52 | 6.04, 6.24, 5.13 | 1.01 |
| CPU seconds of the whole run | 262, 251, 237 | 282, 276, 254 | 1.10 |

And once all budgets shared one room, which adds a lock to each lease of over 64 KiB, with `a1d8e5f`. The machine was quiet. Our second run was the worst of the six.

| | 0.2.0 | `a1d8e5f` | medians |
| --- | --- | --- | --- |
| wait at 500 a second, p50, ms | 1.61, 1.70, 1.85 | 1.63, 2.11, 1.62 | 0.96 |
| the same, p99 | 10.15, 10.76, 10.90 | 9.54, 12.40, 9.54 | 0.89 |
| CPU ms, a single motif in promoters | 4.66, 4.80, 4.91 | 4.22, 5.18, 5.21 | 1.08 |
| a repeat in promoters | 5.06, 5.31, 5.16 | 4.91, 4.17, 5.00 | 0.95 |
| a repeat in genes | 13.76, 17.31, 14.50 | 9.81, 15.70, 10.39 | 0.72 |
| a satellite | 4.53, 5.20, 6.96 | 5.75, 6.60, 6.76 | 1.27 |
| CPU seconds of the whole run | 256, 254, 264 | 247, 279, 253 | 0.99 |

And after the last changes to the planner and to replies, with `437a0f6`. Each of our runs took more CPU time than any of 0.2.0's.

| | 0.2.0 | `437a0f6` | medians |
| --- | --- | --- | --- |
| wait at 500 a second, p50, ms | 1.53, 1.50, 1.52 | 1.48, 1.72, 1.64 | 1.08 |
| the same, p99 | 9.47, 9.02, 9.54 | 9.07, 9.96, 9.31 | 0.98 |
| CPU ms, a single motif in promoters | 4.03, 4.26, 3.74 | 4.34, 4.59, 4.76 | 1.14 |
| a repeat in promoters | 4.41, 5.23, 4.64 | 4.99, 5.89, 5.21 | 1.12 |
| a repeat in genes | 9.00, 14.86, 10.56 | 10.21, 13.89, 16.49 | 1.32 |
| a satellite | 5.96, 5.65, 5.03 | 5.20, 5.43, 4.86 | 0.92 |
| CPU seconds of the whole run | 242, 236, 242 | 246, 257, 252 | 1.04 |

And after the change to how a query's numbers are read, with `bf9021f`.

| | 0.2.0 | `bf9021f` | medians |
| --- | --- | --- | --- |
| wait at 500 a second, p50, ms | 1.55, 1.57, 1.45 | 1.55, 1.78, 1.70 | 1.10 |
| the same, p99 | 9.85, 10.50, 8.44 | 10.06, 10.69, 10.18 | 1.03 |
| CPU ms, a single motif in promoters | 5.05, 4.19, 4.61 | 4.29, 4.63, 4.12 | 0.93 |
| a repeat in promoters | 5.32, 4.34, 4.53 | 4.95, 5.49, 5.61 | 1.21 |
| a repeat in genes | 12.54, 8.66, 9.71 | 10.28, 10.57, 10.74 | 1.09 |
| a satellite | 5.52, 6.39, 5.80 | 7.68, 5.78, 5.69 | 1.00 |
| CPU seconds of the whole run | 253, 245, 246 | 251, 258, 252 | 1.02 |

An earlier comparison, with `a8e0080`, gave these CPU ms, again 0.2.0 first:

| | 0.2.0 | `a8e0080` |
| --- | --- | --- |
| a single motif in promoters | 4.73, 3.85, 3.38 | 4.25, 2.99, 3.91 |
| a repeat in promoters | 5.52, 5.12, 3.15 | 5.95, 2.61, 5.63 |
| a repeat in genes | 14.84, 9.32, 8.22 | 14.47, 5.91, 7.65 |
| a satellite | 8.83, 5.23, 3.01 | 6.92, 2.28, 3.35 |
