package io.cutline.shard.store;

import java.io.IOException;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.IOUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A second copy of a shard's list of segments, for salvage. Nothing else says which segments count, which of their rows are
 * superseded, and how far in the log they reach.
 */
final class SpareCommit {
    private static final Logger LOG = LoggerFactory.getLogger(SpareCommit.class);
    private static final String PREFIX = "spare-";

    private SpareCommit() {}

    static String nameFor(String commit) {
        return PREFIX + commit;
    }

    static void write(Directory files, String source, String commit) throws IOException {
        IOUtils.deleteFilesIgnoringExceptions(files, nameFor(commit));
        files.copyFrom(files, source, nameFor(commit), IOContext.DEFAULT);
        files.sync(List.of(nameFor(commit)));
    }

    /** A full disk must not keep the shard closed, and its next commit brings a spare. */
    static void renew(Directory files, String commit) {
        try {
            if (!commitsWithSpares(files).contains(commit) || !isCopyOf(files, commit)) {
                write(files, commit, commit);
                files.syncMetaData();
            }
            dropAllBut(files, commit);
        } catch (IOException e) {
            LOG.warn("Cannot keep a spare of {} in {}: {}", commit, files, e.toString());
        }
    }

    private static boolean isCopyOf(Directory files, String commit) {
        try (IndexInput original = files.openInput(commit, IOContext.READONCE);
                IndexInput spare = files.openInput(nameFor(commit), IOContext.READONCE)) {
            return CheckedInput.blamingDisk(
                    spare, () -> CodecUtil.checksumEntireFile(spare) == CodecUtil.retrieveChecksum(original));
        } catch (IOException damaged) {
            return false;
        }
    }

    static void dropAllBut(Directory files, String commit) throws IOException {
        for (String other : commitsWithSpares(files)) {
            if (!other.equals(commit)) {
                IOUtils.deleteFilesIgnoringExceptions(files, nameFor(other));
            }
        }
    }

    /** The name of the shard's commit, also if only its spare is left. A later spare is of a commit that a crash cut short. */
    static Optional<String> commitIn(Directory files) throws IOException {
        String newest = SegmentInfos.getLastCommitSegmentsFileName(files);
        return newest != null
                ? Optional.of(newest)
                : commitsWithSpares(files).stream()
                        .min(Comparator.comparingLong(SegmentInfos::generationFromSegmentsFileName));
    }

    private static List<String> commitsWithSpares(Directory files) throws IOException {
        return Arrays.stream(files.listAll())
                .filter(name -> name.startsWith(PREFIX))
                .map(name -> name.substring(PREFIX.length()))
                .toList();
    }
}
