# A quarter of Harborline, after the fixes of memory and of returning nodes

## The questions

They were written down before any machine was borrowed. Twelve data nodes of 8 cores are the fewest that have a node's real share of orders and also four sets of replicas, from which on a summary's holder is used.

1. Does a node's return still stall the other nodes' joins ([903](bugs/903-a-returning-origin-stalls-joins.md))? And a zone's?
2. Do the usual joins go on beside a burst of changes, a reshape of the suppliers and a move of their alias? Neither of the last two has run at real size.
