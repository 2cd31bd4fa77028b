package io.cutline.shard.codec;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.FixedBitSet;

/** The symbols that one column's texts are written in: every byte, and then the frequent pieces of each grain. */
final class Vocabulary {
    static final int BYTES = 256;

    /** How much more one use weighs than none. It keeps a whole sample within what {@link Huffman} takes. */
    private static final int WEIGHT_OF_A_USE = (4 << 20) / TextSample.MOST_BYTES;

    private final TextSample sample;
    private final byte[] text;
    private final Grain[] grains;
    private final Pieces[] kept;

    /** By grain, and then the number of all symbols. */
    private final int[] firstSymbols;

    private final int[] byteUses = new int[BYTES];

    /** @param coarsestFirst ends in words and pairs */
    Vocabulary(TextSample sample, List<Grain> coarsestFirst) {
        this.sample = sample;
        text = sample.bytes().bytes;
        grains = coarsestFirst.toArray(Grain[]::new);
        kept = new Pieces[grains.length];
        firstSymbols = new int[grains.length + 1];
        firstSymbols[0] = BYTES;
        Pieces met = sample.split(grains[0]);
        for (int level = 0; level < grains.length; level++) {
            met = choose(level, met);
            firstSymbols[level + 1] = firstSymbols[level] + kept[level].size();
        }
    }

    /** Keeps the pieces that are worth it, and gives those that the others fall into. */
    private Pieces choose(int level, Pieces met) {
        Grain grain = grains[level];
        FixedBitSet worthy = worthKeeping(grain, met);
        kept[level] = new Pieces(text);
        Pieces finer = new Pieces(text);
        for (int piece = 0; piece < met.size(); piece++) {
            int from = met.start(piece);
            int to = from + met.length(piece);
            if (worthy.get(piece)) {
                kept[level].add(from, to, met.uses(piece));
            } else if (grain == Grain.WORD && to == from + 1 && text[from] == ' ') {
                byteUses[' '] += (int) (met.uses(piece) * (1 - Math.pow(shareOfWordsKept(met, worthy), 2)));
            } else if (level + 1 < grains.length) {
                sample.split(grains[level + 1], from, to, met.uses(piece), finer);
            } else {
                for (int at = from; at < to; at++) {
                    byteUses[Byte.toUnsignedInt(text[at])] += met.uses(piece);
                }
            }
        }
        return finer;
    }

    private FixedBitSet worthKeeping(Grain grain, Pieces met) {
        long[] rising = IntStream.range(0, met.size())
                .filter(piece -> (met.uses(piece) - 1L) * sample.oneIn() >= grain.leastRepeats
                        && met.length(piece) <= CodeTable.LONGEST_PIECE
                        && (met.length(piece) > 1 || grain.isWord(text[met.start(piece)])))
                .mapToLong(piece -> ((long) met.uses(piece) << Integer.SIZE) | piece)
                .toArray();
        Arrays.sort(rising);
        FixedBitSet worthy = new FixedBitSet(met.size());
        int room = grain.mostBytes;
        for (int i = rising.length - 1; i >= 0 && room >= met.length((int) rising[i]); i--) {
            room -= met.length((int) rising[i]);
            worthy.set((int) rising[i]);
        }
        return worthy;
    }

    private double shareOfWordsKept(Pieces met, FixedBitSet worthy) {
        double all = 1;
        double keptUses = 0;
        for (int piece = 0; piece < met.size(); piece++) {
            if (Grain.WORD.isWord(text[met.start(piece)])) {
                all += met.uses(piece);
                keptUses += worthy.get(piece) ? met.uses(piece) : 0;
            }
        }
        return keptUses / all;
    }

    Grain grain(int level) {
        return grains[level];
    }

    /** Or {@link Pieces#NONE}. */
    int symbolOf(int level, byte[] bytes, int from, int to) {
        int piece = to - from > CodeTable.LONGEST_PIECE ? Pieces.NONE : kept[level].find(bytes, from, to);
        return piece == Pieces.NONE ? Pieces.NONE : firstSymbols[level] + piece;
    }

    /** By symbol. */
    int[] weights() {
        int[] weights = new int[firstSymbols[grains.length]];
        Arrays.setAll(weights, symbol -> {
            int level = levelOf(symbol);
            int uses = level < 0 ? byteUses[symbol] : kept[level].uses(symbol - firstSymbols[level]);
            return Math.max(1, WEIGHT_OF_A_USE * uses);
        });
        return weights;
    }

    BytesRef spelling(int symbol) {
        int level = levelOf(symbol);
        if (level < 0) {
            return new BytesRef(new byte[] {(byte) symbol});
        }
        int piece = symbol - firstSymbols[level];
        return new BytesRef(text, kept[level].start(piece), kept[level].length(piece));
    }

    boolean isWord(int symbol) {
        int level = levelOf(symbol);
        return level >= 0 && grains[level].isWord(text[kept[level].start(symbol - firstSymbols[level])]);
    }

    /** -1 for a byte. */
    private int levelOf(int symbol) {
        int level = -1;
        while (symbol >= firstSymbols[level + 1]) {
            level++;
        }
        return level;
    }
}
