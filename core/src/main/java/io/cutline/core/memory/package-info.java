/**
 * Accounts for the memory that a node holds. There is one {@link io.cutline.core.memory.MemoryPool}, with a {@link
 * io.cutline.core.memory.ChildPool} for each {@link io.cutline.core.memory.MemoryUse}. Under a child, a query has a
 * {@link io.cutline.core.memory.Memory} account of its own, which gives everything back when it is closed.
 */
package io.cutline.core.memory;
