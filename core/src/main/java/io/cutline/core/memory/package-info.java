/** How code that allocates for a query tells that query's budget beforehand. */
package io.cutline.core.memory;
