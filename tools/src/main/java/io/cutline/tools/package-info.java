/** The commands that move documents into and out of a cluster. They are clients, and use only the public interface. */
package io.cutline.tools;
