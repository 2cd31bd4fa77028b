# `standard` got slower

The layout by classes, prepared programs, guests and teams each gained, or cost nothing, in small runs without writes. Together, on the reference set-up beside 20,000 writes a second, they lose.
These are three alternate runs of each build, on a quiet machine. [The raw lines](../results/standard-after-the-new-layout.txt) have the commands. No checked answer was wrong.

| | 09c368c4 | cfe2736b |
| --- | --- | --- |
| at 300 joins a second: p50, ms | 9.0, 9.3, 8.9 | 8.1, 8.8, 8.1 |
| p99, ms | 25.8, 28.1, 27.6 | 30.5, 30.5, 29.0 |
| `buyer`'s p99, ms | 38, 40, 43 | 49, 56, 57 |
| busy cores | 7.2, 7.7, 7.5 | 8.2, 9.1, 8.6 |
| offered 5,000 a second: answers a second | 2,133, 1,733, 2,070 | 1,522, 1,670, 1,926 |
| the bulks' p99 then, ms | 185, 214, 220 | 515, 384, 291 |

[The causes](a-join-on-the-reference.md) were found later. The suspects were the guests, which apply the small indices' writes on every node, the upkeep of classes and stored sums, and more code to compile in a warm-up of 40 s.
