package io.cutline.shard.store;

import io.cutline.shard.codec.SegmentCodec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.lucene.codecs.Codec;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.index.SegmentInfo;
import org.apache.lucene.index.SegmentInfos;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.util.StringHelper;
import org.apache.lucene.util.Version;

/** Lets Lucene read a commit though its own file, or the description of one of its segments, is damaged. Changes nothing. */
final class DamagedCommit extends FilterDirectory {
    private final ShardFiles files;
    private final String commit;
    private final String soundCopy;

    private DamagedCommit(ShardFiles files, String commit, String soundCopy) {
        super(files);
        this.files = files;
        this.commit = commit;
        this.soundCopy = soundCopy;
    }

    /** A segment whose description is damaged is listed with that file alone. */
    static SegmentInfos read(ShardFiles files) throws IOException {
        String commit = SpareCommit.commitIn(files)
                .orElseThrow(() -> new CorruptIndexException("there is no commit", files.toString()));
        String soundCopy = files.areSound(List.of(commit)) ? commit : SpareCommit.nameFor(commit);
        files.verify(List.of(soundCopy));
        return SegmentInfos.readCommit(new DamagedCommit(files, commit, soundCopy), commit);
    }

    @Override
    public IndexInput openInput(String name, IOContext context) throws IOException {
        if (IndexFileNames.matchesExtension(name, "si") && !files.areSound(List.of(name))) {
            return standInFor(IndexFileNames.parseSegmentName(name)).openInput(name, context);
        }
        return files.openInput(name.equals(commit) ? soundCopy : name, context);
    }

    private Directory standInFor(String segment) throws IOException {
        Directory memory = new ByteBuffersDirectory();
        Codec codec = new SegmentCodec();
        SegmentInfo info = new SegmentInfo(
                memory,
                Version.LATEST,
                Version.LATEST,
                segment,
                1,
                true,
                false,
                codec,
                Map.of(),
                idOf(segment),
                Map.of(),
                null);
        info.setFiles(List.of());
        codec.segmentInfoFormat().write(memory, info, IOContext.DEFAULT);
        return memory;
    }

    /** In a commit, each segment begins with the length of its name, its name and its id. */
    private byte[] idOf(String segment) throws IOException {
        try (IndexInput input = files.openInput(soundCopy, IOContext.READONCE)) {
            byte[] bytes = new byte[Math.toIntExact(input.length())];
            input.readBytes(bytes, 0, bytes.length);
            String head = (char) segment.length() + segment;
            int start = new String(bytes, StandardCharsets.ISO_8859_1).indexOf(head) + head.length();
            return Arrays.copyOfRange(bytes, start, start + StringHelper.ID_LENGTH);
        }
    }
}
