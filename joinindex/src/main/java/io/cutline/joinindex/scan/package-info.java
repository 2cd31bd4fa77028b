/**
 * Scans that read a projection. One that a list of keys selects reads the shards' own parts if there is none. A join by numbers is
 * then declined.
 */
package io.cutline.joinindex.scan;
