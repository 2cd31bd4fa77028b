/** Statements and documents that are within the limits, and ask for far more memory than a node has. */
package io.cutline.acceptance.memory;
