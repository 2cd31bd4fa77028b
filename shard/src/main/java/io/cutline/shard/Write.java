package io.cutline.shard;

import io.cutline.core.data.Column;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import io.cutline.core.wire.Tag;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** One change to one document, or to how a shard numbers or keeps them. Sources are the client's JSON, unparsed. */
public sealed interface Write {
    /** The import round of a copy that no deletion by query can have overtaken. */
    int ENDLESS_ROUND = Integer.MAX_VALUE;

    String id();

    /** The documents, or parts of one, that it carries. */
    default List<byte[]> sources() {
        return switch (this) {
            case Index index -> List.of(index.source());
            case Create create -> List.of(create.source());
            case Update update ->
                update.upsert().map(upsert -> List.of(update.doc(), upsert)).orElseGet(() -> List.of(update.doc()));
            case UpdateBySpelling update -> update.request().sources();
            case Copy copy -> copy.source().map(List::of).orElse(List.of());
            case Delete _, Renumber _, Pinning _, PinZones _, KeepDeletes _, SetSeal _ -> List.of();
        };
    }

    /** Whether it is a client's change to a document, which a sealed shard refuses. */
    default boolean needsOpenShard() {
        return switch (this) {
            case Index _, Create _, Update _, UpdateBySpelling _, Delete _ -> true;
            case Copy _, Renumber _, Pinning _, PinZones _, KeepDeletes _, SetSeal _ -> false;
        };
    }

    /** The same, for a document that an import read in this round. It is refused once that has ended. With 0 it is a client's own, and no copy. */
    default Write readInRound(int round) {
        return switch (this) {
            case Index index -> new Index(index.id(), index.source(), index.expected(), index.external(), round);
            case Create create ->
                new Create(create.id(), create.source(), create.external(), round, create.hasEarlierZones());
            default -> this;
        };
    }

    /** Whether it may make a row whose dates go by the shipped rules. From its shard's first such write on, every row's do. */
    default boolean needsShippedZones() {
        return !sources().isEmpty() && !(this instanceof Create create && create.hasEarlierZones());
    }

    /** Replaces the document, or adds it. */
    @Tag(0)
    record Index(
            String id,
            byte[] source,
            Optional<Expected> expected,
            @Added(tag = 1) Optional<External> external,
            @Since(8) @Added(tag = 2) int importRound)
            implements Write {
        public Index(String id, byte[] source, Optional<Expected> expected, Optional<External> external) {
            this(id, source, expected, external, 0);
        }

        public Index(String id, byte[] source, Optional<Expected> expected) {
            this(id, source, expected, Optional.empty());
        }
    }

    /**
     * Adds the document, unless one has this id. With an external version, a remembered delete stops it too.
     *
     * @param hasEarlierZones whether it is restored from below wire level 8, so that its dates must be read as they were then
     */
    @Tag(1)
    record Create(
            String id,
            byte[] source,
            @Added(tag = 1) Optional<External> external,
            @Since(8) @Added(tag = 2) int importRound,
            @Since(9) @Added(tag = 3) boolean hasEarlierZones)
            implements Write {
        public Create(String id, byte[] source, Optional<External> external) {
            this(id, source, external, 0, false);
        }

        public Create withEarlierZones() {
            return new Create(id, source, external, importRound, true);
        }

        public Create(String id, byte[] source) {
            this(id, source, Optional.empty());
        }
    }

    /**
     * Merges {@code doc} into the document, by path. If there is none, adds {@code upsert} or fails.
     *
     * @param detectNoop whether nothing is written if nothing would change
     */
    @Tag(80)
    record Update(String id, byte[] doc, Optional<byte[]> upsert, Optional<Expected> expected, boolean detectNoop)
            implements Write {
        public Update(String id, byte[] doc, Optional<byte[]> upsert, Optional<Expected> expected) {
            this(id, doc, upsert, expected, false);
        }
    }

    /** An update in a log of format 4, whose replay must give what its first run gave. Only keys that are spelled alike merge. */
    @Tag(2)
    record UpdateBySpelling(String id, byte[] doc, Optional<byte[]> upsert, Optional<Expected> expected)
            implements Write {
        public Update request() {
            return new Update(id, doc, upsert, expected);
        }
    }

    @Tag(3)
    record Delete(
            String id,
            Optional<Expected> expected,
            @Added(tag = 1) Optional<External> external) implements Write {
        public Delete(String id, Optional<Expected> expected) {
            this(id, expected, Optional.empty());
        }
    }

    /**
     * Begins an epoch of numbers for a key, in which the rows are sorted by some columns. It takes no sequence number.
     *
     * @param replaces the key's newest epoch, or 0 if it has none. Any other is a conflict
     * @param asOf a recent sequence number at which it begins, so that a cut which was taken before can use it
     */
    @Tag(4)
    record Renumber(
            Column key,
            List<Column> order,
            long replaces,
            @Added(tag = 1) Optional<Long> asOf) implements Write {
        public Renumber(Column key, List<Column> order, long replaces) {
            this(key, order, replaces, Optional.empty());
        }

        /** It is about no document, so this only names it in messages. */
        @Override
        public String id() {
            return "_renumber";
        }
    }

    /**
     * One step in the life of one of the shard's {@link Pins}. It takes no sequence number, and may be repeated.
     *
     * @param seqNo empty for the newest
     */
    @Tag(90)
    record Pinning(UUID pin, Step step, Optional<Long> seqNo, String label) implements Write {
        public enum Step {
            @Tag(0)
            HOLD,
            @Tag(1)
            FIX,
            /** Leaves a pin that has been fixed. */
            @Tag(2)
            END_HOLD,
            @Tag(3)
            RELEASE
        }

        public Pinning(UUID pin, Step step) {
            this(pin, step, Optional.empty(), "");
        }

        public boolean letsGo() {
            return step == Step.END_HOLD || step == Step.RELEASE;
        }

        @Override
        public String id() {
            return "_pin";
        }
    }

    /**
     * Says by which rules the shard's rows from below wire level 8 are read. Only the first has an effect. It takes no sequence number.
     *
     * @param rules as {@link io.cutline.core.expr.value.PinnedZones} encodes them
     */
    @Since(9)
    @Tag(56)
    record PinZones(String rules) implements Write {
        @Override
        public String id() {
            return "_zones";
        }
    }

    /**
     * Moves a named feed's hold on tombstones. It takes no sequence number, and may be repeated.
     *
     * @param sinceMillis by the log's clock. Empty ends the hold
     */
    @Since(9)
    @Tag(62)
    record KeepDeletes(String feed, Optional<Long> sinceMillis) implements Write {
        @Override
        public String id() {
            return "_feed";
        }
    }

    /** An order to the shard's {@link io.cutline.shard.feed.Seal}. It takes no sequence number, and may be repeated. */
    @Since(9)
    @Tag(63)
    record SetSeal(UUID index, long turn, boolean closed) implements Write {
        @Override
        public String id() {
            return "_seal";
        }
    }

    /**
     * Makes a document of a sealed shard what it is in another index. Its version is set and not compared, since a document that was deleted
     * and forgotten begins again at 1.
     *
     * @param source empty for a delete
     * @param page rises within a turn, with each reading of that index
     */
    @Since(9)
    @Tag(64)
    record Copy(String id, Optional<byte[]> source, long version, long turn, long page) implements Write {
        /** In place of a turn, for the replay of a log that may have lost the orders to the seal. */
        public static final long UNFENCED = -1;

        public Copy unfenced() {
            return new Copy(id, source, version, UNFENCED, 0);
        }
    }

    /** {@code if_seq_no} and {@code if_primary_term}. */
    record Expected(long seqNo, long term) {
        /** For a writer that read the number at a cut. Within an index's epoch, a number names one write. */
        public static final long ANY_TERM = -1;

        public boolean isMetBy(Version found) {
            return found.seqNo() == seqNo && (found.term() == term || term == ANY_TERM);
        }
    }

    /** The version that the client gives the write. It must be above that of the document or of its remembered delete, or may equal it. */
    record External(long version, boolean orEqual) {}
}
