/**
 * Types, and the column batches in which rows travel.
 *
 * <p>A batch or vector is immutable once handed on, so threads and operators share them without copying.
 */
package io.cutline.core.data;
