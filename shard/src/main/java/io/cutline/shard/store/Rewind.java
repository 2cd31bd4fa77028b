package io.cutline.shard.store;

import io.cutline.shard.codec.SegmentCodec;
import io.cutline.shard.feed.Seal;
import io.cutline.shard.numbering.Epochs;
import io.cutline.shard.part.EarlierEntries;
import io.cutline.shard.part.MappingHistory;
import io.cutline.shard.part.NeededEntries;
import io.cutline.shard.part.SegmentLayout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongPredicate;
import java.util.regex.Pattern;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.DirectoryReader;
import org.apache.lucene.index.FilterMergePolicy;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.index.MergePolicy.OneMerge;
import org.apache.lucene.index.MergeTrigger;
import org.apache.lucene.index.NoMergePolicy;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.SegmentReader;
import org.apache.lucene.store.Directory;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.packed.PackedInts;
import org.apache.lucene.util.packed.PackedLongValues;

/** Makes a copy of a shard's commit into a new shard, which is as the original was at an earlier number, and has applied no log. */
public final class Rewind {
    private static final Pattern OF_LUCENE = Pattern.compile("segments_[0-9a-z]+|_[0-9a-z]+\\w*\\.\\w+");

    /** No pool knows of a merge's memory here, so they run one at a time. */
    private static final Object MERGING = new Object();

    private Rewind() {}

    /** Whether the copy needs this one of a commit's files. The others belong to the original's log. */
    public static boolean needs(String name) {
        return OF_LUCENE.matcher(name).matches();
    }

    /** Throws unless the commit of these files has every row that a reader at the number sees. */
    public static void requirePossible(Path folder, List<String> names, long seqNo) throws IOException {
        try (Directory files = LuceneShardStore.map(folder)) {
            String commit = SegmentInfos.getLastCommitSegmentsFileName(names.toArray(String[]::new));
            reaching(seqNo, SegmentInfos.readCommit(files, commit).getUserData());
        }
    }

    private static CommitData reaching(long seqNo, Map<String, String> data) throws IOException {
        CommitData commit = CommitData.from(data);
        if (seqNo < commit.floorSeqNo() || seqNo > commit.progress().maxSeqNo()) {
            throw new IOException("the shard's files go from number %d to %d, which leaves out %d"
                    .formatted(commit.floorSeqNo(), commit.progress().maxSeqNo(), seqNo));
        }
        return commit;
    }

    /** Changes the folder, durably, and gives the seal that it had. Only the segments that have later writes are written afresh. */
    public static Seal to(long seqNo, Path folder) throws IOException {
        try (Directory files = LuceneShardStore.map(folder)) {
            CommitData old =
                    reaching(seqNo, SegmentInfos.readLatestCommit(files).getUserData());
            PackedLongValues.Builder ended = PackedLongValues.monotonicBuilder(PackedInts.COMPACT);
            String sideTable = SideTable.rewind(old.sideTable(), old.sideTableFloor(), seqNo, ended::add);
            LongPredicate isEnded = among(ended.build().iterator());
            Trims trims = new Trims();
            long documents = 0;
            try (DirectoryReader reader = DirectoryReader.open(files)) {
                for (LeafReaderContext leaf : reader.leaves()) {
                    EarlierEntries earlier = EarlierEntries.of(leaf.reader(), seqNo, isEnded);
                    documents += earlier.liveRows();
                    if (earlier.entries().cardinality() < leaf.reader().maxDoc()) {
                        trims.kept.put(((SegmentReader) leaf.reader()).getSegmentName(), earlier.entries());
                    }
                }
            }
            Progress was = old.progress();
            Progress progress =
                    new Progress(-1, seqNo, documents, was.clock(), was.expiredThroughMillis(), Epochs.NONE);
            MappingHistory.Encoded history =
                    MappingHistory.decode(old.mappingHistory()).encode(seqNo);
            commit(files, trims, new CommitData(progress, seqNo, seqNo, sideTable, "", history, "", ""));
            return was.seal();
        }
    }

    /** Says whether a number is among these. Both they and the numbers asked about must rise. */
    private static LongPredicate among(PackedLongValues.Iterator rising) {
        long[] next = {-1};
        return number -> {
            while (next[0] < number && rising.hasNext()) {
                next[0] = rising.next();
            }
            return next[0] == number;
        };
    }

    private static void commit(Directory files, Trims trims, CommitData data) throws IOException {
        Merges.OnCaller scheduler = new Merges.OnCaller();
        IndexWriterConfig config = new IndexWriterConfig()
                .setCodec(new SegmentCodec())
                .setIndexSort(SegmentLayout.ORDER)
                .setCommitOnClose(false)
                .setMergePolicy(trims)
                .setMergeScheduler(scheduler);
        try (IndexWriter writer = new IndexWriter(files, config)) {
            for (int i = 0; i < trims.kept.size(); i++) {
                synchronized (MERGING) {
                    writer.maybeMerge();
                }
            }
            if (scheduler.finished() != trims.kept.size()) {
                throw new IOException("Lucene did not run every merge that it was given");
            }
            writer.setLiveCommitData(data.entries());
            writer.commit();
        }
    }

    /** Merges each of some segments by itself, so that it keeps its place. */
    private static final class Trims extends FilterMergePolicy {
        /** By segment, the entries that stay. */
        final Map<String, FixedBitSet> kept = new HashMap<>();

        Trims() {
            super(NoMergePolicy.INSTANCE);
        }

        @Override
        public MergeSpecification findMerges(MergeTrigger trigger, SegmentInfos infos, MergeContext context) {
            MergeSpecification merges = new MergeSpecification();
            infos.asList().stream()
                    .filter(segment -> trigger == MergeTrigger.EXPLICIT && kept.containsKey(segment.info.name))
                    .limit(1)
                    .forEach(segment -> merges.add(new OneMerge(List.of(segment)) {
                        @Override
                        public CodecReader wrapForMerge(CodecReader reader) {
                            return new NeededEntries(reader, kept.get(segment.info.name));
                        }
                    }));
            return merges;
        }

        @Override
        public boolean useCompoundFile(SegmentInfos infos, SegmentCommitInfo merged, MergeContext context) {
            return true;
        }
    }
}
