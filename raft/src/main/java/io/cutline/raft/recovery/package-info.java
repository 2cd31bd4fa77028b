/** How a replica whose disk may have gone back comes to take part again. It knows nothing of Ratis, and so runs in a simulation. */
package io.cutline.raft.recovery;
