package io.cutline.shard.codec;

import java.io.IOException;
import org.apache.lucene.util.BytesRef;

/** Writes any text as the codes of a vocabulary, for a {@link CodeTable} to read. */
final class TextEncoder {
    private final Vocabulary vocabulary;
    private final int[] codes;
    private final byte[] widths;
    private final BitWriter out;

    /** Whether a reader would put a space before a word that came now. */
    private boolean afterWord;

    /** The last text that was one symbol, as most shapes are, or null. */
    private BytesRef wholeText;

    private int wholeSymbol;

    TextEncoder(Vocabulary vocabulary, Huffman code, BitWriter out) {
        this.vocabulary = vocabulary;
        this.out = out;
        codes = code.codes();
        widths = code.widths();
    }

    void add(BytesRef text) throws IOException {
        afterWord = false;
        if (wholeText != null && wholeText.bytesEquals(text)) {
            put(wholeSymbol);
        } else {
            add(0, text.bytes, text.offset, text.offset + text.length);
        }
    }

    private void add(int level, byte[] text, int from, int to) throws IOException {
        switch (vocabulary.grain(level)) {
            case WORD -> addWords(level, text, from, to);
            case PAIR -> addPairs(level, text, from, to);
            case RUN, SLOTS, SLOT -> addStretches(level, text, from, to);
        }
    }

    private void addStretches(int level, byte[] text, int from, int to) throws IOException {
        for (int at = from, end; at < to; at = end) {
            end = vocabulary.grain(level).end(text, at, to);
            int symbol = vocabulary.symbolOf(level, text, at, end);
            if (symbol == Pieces.NONE) {
                add(level + 1, text, at, end);
                continue;
            }
            put(symbol);
            if (level == 0 && at == from && end == to) {
                wholeText = vocabulary.spelling(symbol);
                wholeSymbol = symbol;
            }
        }
    }

    private void addWords(int level, byte[] text, int from, int to) throws IOException {
        for (int at = from, end; at < to; at = end) {
            boolean spaced = afterWord && text[at] == ' ' && at + 1 < to && Grain.WORD.isWord(text[at + 1]);
            int start = spaced ? at + 1 : at;
            boolean isWord = Grain.WORD.isWord(text[start]);
            end = Grain.WORD.end(text, start, to);
            boolean mayHaveCode = isWord ? spaced == afterWord : end > start + 1;
            int symbol = mayHaveCode ? vocabulary.symbolOf(level, text, start, end) : Pieces.NONE;
            if (symbol != Pieces.NONE) {
                put(symbol);
                afterWord = isWord;
                continue;
            }
            if (spaced) {
                put(' ');
            }
            addPairs(level + 1, text, start, end);
        }
    }

    private void addPairs(int level, byte[] text, int from, int to) throws IOException {
        for (int at = from, end; at < to; at = end) {
            end = Grain.PAIR.end(text, at, to);
            int symbol = end > at + 1 ? vocabulary.symbolOf(level, text, at, end) : Pieces.NONE;
            if (symbol != Pieces.NONE) {
                put(symbol);
                continue;
            }
            for (int each = at; each < end; each++) {
                put(Byte.toUnsignedInt(text[each]));
            }
        }
    }

    private void put(int symbol) throws IOException {
        out.add(Integer.toUnsignedLong(codes[symbol]), widths[symbol]);
        afterWord = false;
    }
}
