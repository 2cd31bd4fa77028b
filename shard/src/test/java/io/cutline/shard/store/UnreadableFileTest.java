package io.cutline.shard.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.apache.lucene.codecs.CodecUtil;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.IndexOutput;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A mapped page beyond the end of its file gives the same signal as one that the disk cannot read. */
class UnreadableFileTest {
    @Test
    void aPageThatCannotBeReadIsDamage(@TempDir Path folder) throws IOException {
        try (ShardFiles files = new ShardFiles(LuceneShardStore.map(folder))) {
            try (IndexOutput out = files.createOutput("_0.cfs", IOContext.DEFAULT)) {
                for (int i = 0; i < 100_000; i++) {
                    out.writeInt(i);
                }
                CodecUtil.writeFooter(out);
            }
            try (IndexInput in = files.openInput("_0.cfs", IOContext.DEFAULT);
                    FileChannel file = FileChannel.open(folder.resolve("_0.cfs"), StandardOpenOption.WRITE)) {
                // Compiled code hears of the fault later than the interpreter does.
                for (int i = 0; i < 2_000_000; i++) {
                    in.seek(i % 700 * 512L);
                    in.readByte();
                }
                file.truncate(0);
                in.seek(200_000);
                assertThatThrownBy(in::readByte).isInstanceOf(CorruptIndexException.class);
                assertThat(files.damage()).isPresent();
            }
        }
    }
}
