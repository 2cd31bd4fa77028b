/**
 * Plants a bug in a node as it starts, to show that the tests which drive real processes can fail. Nothing of this is in
 * the product, which has no hook for it either.
 */
package io.cutline.planted;
