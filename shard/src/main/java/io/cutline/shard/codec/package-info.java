/**
 * How a segment's columns lie on disk: a Lucene codec whose doc values are our own. Any value can be read without its neighbours, and a
 * column is written as it streams past.
 *
 * <p>Numbers are packed in blocks ({@code Numbers}). Texts and shapes have a Huffman code over their frequent pieces ({@code
 * CodedTexts}). Keywords are numbers into a sorted list of such texts ({@code Keywords}). Ids have a hash table and a filter ({@code
 * IdColumn}). Each holds values only for the rows that have one ({@code Presence}).
 *
 * <p>What the readers here make of their bytes is fixed. A change needs a codec of a new name, and a new format of the data folder.
 */
package io.cutline.shard.codec;
