/**
 * Cuts that are kept until they are deleted. Each is a pin in the logs of its groups, and an entry in the metadata. The pins are what
 * counts: the entry is made first and removed last, and is made again from them if it is lost.
 */
package io.cutline.cut.named;
