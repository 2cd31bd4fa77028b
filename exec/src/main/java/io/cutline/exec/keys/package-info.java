/**
 * Join keys that travel as numbers.
 *
 * <p>A keyword goes as its code in the dictionary of the node that read it from a shard, its <em>origin</em>, together with that
 * dictionary's name. Each node that it reaches translates it into a dictionary of its own, and asks the node that it came from for any
 * text that it lacks. So whoever passes numbers on can spell them, no node needs a new peer, and nothing depends on the origin once its
 * rows have arrived. Whatever goes wrong, the same keys are sent again as text.
 */
package io.cutline.exec.keys;
