package io.cutline.shard.store;

import io.cutline.shard.codec.SegmentCodec;
import io.cutline.shard.part.NeededEntries;
import io.cutline.shard.part.SegmentLayout;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.index.CodecReader;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.index.IndexWriterConfig;
import org.apache.lucene.index.LogDocMergePolicy;
import org.apache.lucene.index.SegmentCommitInfo;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.store.Directory;

/**
 * An {@link Archive} that has yet to be written. That is a merge in all but its destination.
 *
 * @param rows of one segment or several, which may overlap in sequence
 */
record ArchiveWriter(List<NeededEntries> rows, String source, List<Archive.Sight> sights, int bufferBytes) {
    /** Its files are durable when this returns. */
    Archive writeTo(Directory shard, long number) throws IOException {
        Directory folder = new ArchiveFolder(shard, number);
        try (IndexWriter writer = new IndexWriter(folder, config())) {
            writer.addIndexes(rows.toArray(CodecReader[]::new));
            writer.commit();
        }
        List<String> files = new ArrayList<>();
        long bytes = 0;
        for (String name : folder.listAll()) {
            files.add(ArchiveFolder.prefixOf(number) + name);
            bytes += folder.fileLength(name);
        }
        return new Archive(number, source, sights, bufferBytes, bytes, files);
    }

    private static IndexWriterConfig config() {
        return new IndexWriterConfig(null)
                .setOpenMode(IndexWriterConfig.OpenMode.CREATE)
                .setCodec(new SegmentCodec())
                .setIndexSort(SegmentLayout.ORDER)
                .setCommitOnClose(false)
                .setMergeScheduler(new SerialMergeScheduler())
                .setMergePolicy(new LogDocMergePolicy() {
                    @Override
                    public boolean useCompoundFile(SegmentInfos all, SegmentCommitInfo merged, MergeContext context) {
                        return true;
                    }
                });
    }
}
