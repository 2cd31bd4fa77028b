/** Accounts for the memory that a node holds. */
package io.cutline.core.memory;
