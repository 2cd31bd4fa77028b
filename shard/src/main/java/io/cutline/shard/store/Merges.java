package io.cutline.shard.store;

import io.cutline.core.cpu.Deferrable;
import io.cutline.shard.part.Conversion;
import io.cutline.shard.part.NeededEntries;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.FilterMergePolicy;
import org.apache.lucene.index.MergeScheduler;
import org.apache.lucene.index.MergeTrigger;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IOConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has Lucene run a {@link MergePlan}, only when asked and on the thread that asks, leaving out what no reader needs.
 * When none is due, one older segment is converted. Until then it takes no part in merges.
 */
final class Merges extends FilterMergePolicy {
    private static final Logger LOG = LoggerFactory.getLogger(Merges.class);

    /** A conversion can wait, so it leaves this much of the disk to the logs. */
    private static final long SPARE_DISK_BYTES = 64 << 20;

    /** With less than this free, garbage does not wait for more. */
    private static final long ROOMY_DISK_BYTES = 1 << 30;

    /** For so long after a flush of so many rows, a shard is taken to be loading. */
    private static final Duration LOADING = Duration.ofSeconds(30);

    private static final int ROWS_OF_LOAD = 1 << 14;
    private static final ScopedValue<Boolean> ADDING = ScopedValue.newInstance();

    /**
     * @param needed the entries to keep
     * @param ending how many of those were superseded so lately that readers may still see them
     * @param archiver saves those of the others that pins see
     */
    record Served(
            FixedBitSet needed,
            int ending,
            long elements,
            int bufferBytes,
            boolean isOlder,
            IOConsumer<CodecReader> archiver) {}

    /** By name. */
    private volatile Map<String, Served> served = Map.of();

    private final int garbagePercent;
    private final LongSupplier freeDiskBytes;
    private final LongSupplier nanoTime;
    private volatile long loadingUntilNanos;
    private final AtomicBoolean converted = new AtomicBoolean();

    /** Segments whose conversion did not read back as the original. They stay as they are. */
    private final Set<String> inconvertible = ConcurrentHashMap.newKeySet();

    /** Null while none runs. */
    private volatile Converting converting;

    Merges(int shard, LongSupplier freeDiskBytes, LongSupplier nanoTime) {
        super(NoMergePolicy.INSTANCE);
        this.nanoTime = nanoTime;
        loadingUntilNanos = nanoTime.getAsLong();
        this.freeDiskBytes = freeDiskBytes;
        garbagePercent = MergePlan.garbagePercent(shard);
    }

    /** Lucene asks for merges whenever it has been given a whole segment. */
    static void withoutMerging(ScopedValue.CallableOp<Long, IOException> adding) throws IOException {
        ScopedValue.where(ADDING, true).call(adding);
    }

    private static boolean isAskedFor(MergeTrigger trigger) {
        return trigger == MergeTrigger.EXPLICIT && !ADDING.isBound();
    }

    void noteFlush(int rows) {
        if (rows >= ROWS_OF_LOAD) {
            loadingUntilNanos = nanoTime.getAsLong() + LOADING.toNanos();
        }
    }

    private boolean isLoading() {
        return nanoTime.getAsLong() - loadingUntilNanos < 0;
    }

    /** Says what the next merge may leave out. Older word is still true, since garbage stays garbage. */
    void keepOnly(Map<String, Served> bySegment) {
        served = bySegment;
    }

    @Override
    public MergeSpecification findMerges(MergeTrigger trigger, SegmentInfos infos, MergeContext context) {
        if (!isAskedFor(trigger)) {
            return null;
        }
        Map<String, Served> known = served;
        List<SegmentCommitInfo> segments = infos.asList();
        List<MergePlan.Size> sizes = new ArrayList<>();
        boolean canWait = freeDiskBytes.getAsLong() >= ROOMY_DISK_BYTES;
        for (SegmentCommitInfo segment : segments) {
            // A segment that readers have yet to see is left alone.
            Served kept = known.get(segment.info.name);
            boolean busy = kept == null
                    || kept.isOlder()
                    || context.getMergingSegments().contains(segment);
            int entries = segment.info.maxDoc();
            sizes.add(
                    busy
                            ? new MergePlan.Size(entries, 0, 0, 0, 0, true)
                            : new MergePlan.Size(
                                    entries,
                                    kept.needed().cardinality(),
                                    canWait ? kept.ending() : 0,
                                    kept.elements(),
                                    kept.bufferBytes(),
                                    false));
        }
        MergeSpecification merges = new MergeSpecification();
        MergePlan.choose(sizes, garbagePercent, isLoading())
                .map(run -> mergeOf(segments.subList(run.from(), run.to()), known))
                .or(() -> conversionAmong(segments, known))
                .ifPresent(merges::add);
        return merges;
    }

    private static OneMerge mergeOf(List<SegmentCommitInfo> run, Map<String, Served> known) {
        return new OneMerge(run) {
            @Override
            public CodecReader wrapForMerge(CodecReader reader) throws IOException {
                Served segment = known.get(((SegmentReader) reader).getSegmentName());
                segment.archiver().accept(reader);
                return new NeededEntries(reader, segment.needed());
            }
        };
    }

    /** The smallest first, which makes room for the next. A segment's files are written, and then copied into one. */
    private Optional<OneMerge> conversionAmong(List<SegmentCommitInfo> segments, Map<String, Served> known) {
        ToLongFunction<SegmentCommitInfo> keptBytes = segment ->
                bytesOf(segment) * known.get(segment.info.name).needed().cardinality() / segment.info.maxDoc();
        return segments.stream()
                .filter(segment -> converting == null && !inconvertible.contains(segment.info.name))
                .filter(segment -> known.containsKey(segment.info.name)
                        && known.get(segment.info.name).isOlder())
                .min(Comparator.comparingLong(keptBytes))
                .filter(segment -> 2 * keptBytes.applyAsLong(segment) + SPARE_DISK_BYTES <= freeDiskBytes.getAsLong())
                .map(segment -> {
                    converting =
                            new Converting(segment, known.get(segment.info.name).needed());
                    return converting;
                });
    }

    private static long bytesOf(SegmentCommitInfo segment) {
        try {
            return segment.sizeInBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Whether a merge's segment may take the place of its originals. If not, Lucene will throw it away. */
    boolean approve(SegmentReader written) throws IOException {
        Converting merge = converting;
        return merge == null || !written.getSegmentName().equals(merge.into) || merge.approve(written);
    }

    /** Whether a segment has been converted since the last call. */
    boolean takeConverted() {
        return converted.getAndSet(false);
    }

    private final class Converting extends OneMerge {
        private final FixedBitSet needed;
        private volatile String into;
        private Conversion conversion;

        Converting(SegmentCommitInfo segment, FixedBitSet needed) {
            super(List.of(segment));
            this.needed = needed;
        }

        @Override
        public void setMergeInfo(SegmentCommitInfo written) {
            super.setMergeInfo(written);
            into = written.info.name;
        }

        @Override
        public CodecReader wrapForMerge(CodecReader reader) throws IOException {
            conversion = new Conversion(reader, needed);
            return conversion;
        }

        boolean approve(SegmentReader written) throws IOException {
            if (!conversion.isFaithful(written, this::giveWay)) {
                SegmentInfo original = segments.getFirst().info;
                LOG.error(
                        "Segment {} in {} keeps its older format, since its copy differs", original.name, original.dir);
                inconvertible.add(original.name);
                setAborted();
            }
            return !isAborted();
        }

        private void giveWay() throws IOException {
            Deferrable.giveWay(this::isAborted);
            checkAborted();
        }

        @Override
        public void mergeFinished(boolean success, boolean segmentDropped) {
            converted.compareAndSet(false, success);
            converting = null;
        }
    }

    @Override
    public boolean useCompoundFile(SegmentInfos infos, SegmentCommitInfo merged, MergeContext context) {
        return true;
    }

    /** Runs merges on the thread that asked for them. A flush never finds itself running one. */
    static final class OnCaller extends MergeScheduler {
        private final AtomicLong finished = new AtomicLong();

        long finished() {
            return finished.get();
        }

        @Override
        public void merge(MergeSource source, MergeTrigger trigger) throws IOException {
            OneMerge merge = isAskedFor(trigger) || trigger == MergeTrigger.ADD_INDEXES ? source.getNextMerge() : null;
            if (merge != null) {
                source.merge(merge);
                finished.addAndGet(isAskedFor(trigger) ? 1 : 0);
            }
        }

        @Override
        public Directory wrapForMerge(OneMerge merge, Directory files) {
            return new MergeOutputs(merge, files);
        }
    }
}
