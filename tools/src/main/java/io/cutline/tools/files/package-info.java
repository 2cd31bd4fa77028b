/** The commands that move documents between files and a cluster. They are plain clients, with their user's rights. */
package io.cutline.tools.files;
