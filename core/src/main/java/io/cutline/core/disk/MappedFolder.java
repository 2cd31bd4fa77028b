package io.cutline.core.disk;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.lucene.store.MMapDirectory;
import org.apache.lucene.store.NoLockFactory;

/** A folder of mapped files that reports a failed sync of its names. It has no lock file: a node locks its whole data folder. */
public final class MappedFolder extends MMapDirectory {
    public MappedFolder(Path folder) throws IOException {
        super(folder, NoLockFactory.INSTANCE);
    }

    @Override
    public void syncMetaData() throws IOException {
        Durable.syncFolder(getDirectory());
    }
}
