package io.cutline.exec.keys;

import io.cutline.core.data.CodedText;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.data.Origins;
import io.cutline.core.data.Origins.Run;
import io.cutline.core.data.Vector;
import io.cutline.core.wire.BitPacking;
import io.cutline.core.wire.Codec;
import io.cutline.core.wire.WireIn;
import io.cutline.core.wire.WireOut;
import io.cutline.shard.column.Dictionary;
import io.cutline.shard.column.Spellings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * A column of keywords as it travels.
 *
 *
 * @param news the text of numbers that the receiver is unlikely to know
 */
public record KeyNumbers(Origins origins, List<Spellings> news) {
    public static final Codec<KeyNumbers> CODEC = new Codec<>() {
        private final Codec<UUID> name = Codec.of(UUID.class);
        private final Codec<Spellings> spellings = Codec.of(Spellings.class);

        @Override
        public void write(WireOut out, KeyNumbers keys) {
            out.writeCount(keys.numbers().length);
            for (Run run : keys.runs()) {
                name.write(out, run.dictionary());
                out.writeCount(run.to() - run.from());
                BitPacking.write(out, keys.numbers(), run.from(), run.to());
            }
            out.writeCount(keys.news.size());
            keys.news.forEach(some -> spellings.write(out, some));
        }

        @Override
        public KeyNumbers read(WireIn in) {
            int[] numbers = new int[in.readLength(BitPacking.BLOCK)];
            List<Run> runs = new ArrayList<>();
            for (int from = 0; from < numbers.length; from = runs.getLast().to()) {
                runs.add(new Run(name.read(in), from, from + in.readCount()));
                BitPacking.read(in, numbers, from, runs.getLast().to());
            }
            List<Spellings> news = new ArrayList<>();
            for (int left = in.readLength(); left > 0; left--) {
                news.add(spellings.read(in));
            }
            return new KeyNumbers(new Origins(numbers, runs), news);
        }
    };

    /** If more than one key in this many is new, a dictionary is being filled, and its receivers had better ask for what they lack. */
    private static final int KEYS_PER_NEW = 8;

    /** Whether {@link #of} takes it. */
    public static boolean canNumber(Vector keys) {
        CodedText coded = ObjectVector.codesOf(keys);
        return coded != null && coded.origins().isPresent();
    }

    /** Keywords as a scan gave them, with this node as their origin. Other text stays as it is. */
    public static Vector originatingHere(Vector keys) {
        if (ObjectVector.codesOf(keys) instanceof CodedText(Dictionary dictionary, int[] codes, var _)) {
            return new ObjectVector(
                    new CodedText(dictionary, codes, Optional.of(Origins.of(dictionary.name(), codes))));
        }
        return keys;
    }

    public static KeyNumbers of(Vector keys) {
        CodedText coded = ObjectVector.codesOf(keys);
        Origins origins = coded.origins().orElseThrow();
        return new KeyNumbers(origins, news(coded, origins.runs()));
    }

    private static List<Spellings> news(CodedText keys, List<Run> runs) {
        Dictionary dictionary = (Dictionary) keys.dictionary();

        int[] codes = keys.codes();
        int[] numbers = keys.origins().orElseThrow().numbers();
        int[] newRows = new int[codes.length / KEYS_PER_NEW + KEYS_PER_NEW];
        int count = 0;
        for (Run run : runs) {
            int firstNew = dictionary.firstNew(run.dictionary());
            for (int row = run.from(); row < run.to(); row++) {
                if (numbers[row] >= firstNew) {
                    if (count == newRows.length) {
                        return List.of();
                    }
                    newRows[count++] = row;
                }
            }
        }
        List<Spellings> news = new ArrayList<>();
        int next = 0;
        for (Run run : runs) {
            int first = next;
            while (next < count && newRows[next] < run.to()) {
                next++;
            }
            if (next > first) {
                int[] rows = Arrays.copyOfRange(newRows, first, next);
                news.add(dictionary.spell(run.dictionary(), pick(numbers, rows), pick(codes, rows), 0));
            }
        }
        return news;
    }

    private static int[] pick(int[] values, int[] rows) {
        int[] picked = new int[rows.length];
        Arrays.setAll(picked, i -> values[rows[i]]);
        return picked;
    }

    int[] numbers() {
        return origins.numbers();
    }

    List<Run> runs() {
        return origins.runs();
    }
}
