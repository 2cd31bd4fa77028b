/** What a store asks of the system about its pages of memory, which Java has no words for. */
package io.cutline.shard.memory;
