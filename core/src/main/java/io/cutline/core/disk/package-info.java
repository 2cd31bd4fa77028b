/** What every module that stores files needs of the disk. */
package io.cutline.core.disk;
