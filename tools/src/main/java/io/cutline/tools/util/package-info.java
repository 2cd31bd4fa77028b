/** Small things that commands share. */
package io.cutline.tools.util;
