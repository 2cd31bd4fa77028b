package io.cutline.tools.files;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;

/** Compares a Parquet file with what its footer says. DuckDB, which reads the values, looks neither at checksums nor for what is left over. */
final class ParquetFooter {
    private static final int TAIL_BYTES = Integer.BYTES + ParquetRows.MAGIC.length();

    /** DuckDB reads a longer decimal as a double. */
    private static final int MOST_DIGITS = 38;

    private static final int MOST_DEPTH = 100;

    private ParquetFooter() {}

    /** The names of the columns. Throws if the file is damaged, or would be misread. */
    static List<String> checkedColumns(Path path) throws IOException {
        try (FileChannel file = FileChannel.open(path)) {
            long start = footerStart(file);
            FileMetaData footer = Util.readFileMetaData(from(file, start));
            long end = ParquetRows.MAGIC.length();
            for (RowGroup group : footer.getRow_groups()) {
                for (ColumnChunk chunk : group.getColumns()) {
                    if (!chunk.isSetMeta_data() || chunk.isSetCrypto_metadata()) {
                        throw new IOException("it has an encrypted column");
                    } else if (chunk.getMeta_data().getNum_values() > 0) {
                        end = Math.max(end, checkPages(file, chunk.getMeta_data()));
                    }
                }
            }
            requireOneFile(from(file, end), start - end);
            Iterator<SchemaElement> schema = footer.getSchema().iterator();
            return children(next(schema), schema, 0);
        }
    }

    private static long footerStart(FileChannel file) throws IOException {
        long tailStart = Math.max(0, file.size() - TAIL_BYTES);
        byte[] tail = Arrays.copyOf(from(file, tailStart).readAllBytes(), TAIL_BYTES);
        int length = ByteBuffer.wrap(tail).order(ByteOrder.LITTLE_ENDIAN).getInt();
        if (!new String(tail, StandardCharsets.ISO_8859_1).endsWith(ParquetRows.MAGIC)
                || length < 0
                || length > tailStart) {
            throw new IOException("it begins as Parquet, but does not end so");
        }
        return tailStart - length;
    }

    /** Gives the position after the last. */
    private static long checkPages(FileChannel file, ColumnMetaData column) throws IOException {
        long start = column.getDictionary_page_offset() > 0
                ? Math.min(column.getDictionary_page_offset(), column.getData_page_offset())
                : column.getData_page_offset();
        var pages = new CheckedInputStream(from(file, start), new CRC32());
        long values = 0;
        boolean isSound = true;
        while (isSound && values < column.getNum_values()) {
            PageHeader page = Util.readPageHeader(pages);
            pages.getChecksum().reset();
            pages.skipNBytes(page.getCompressed_page_size());
            isSound = !page.isSetCrc()
                    || page.getCrc() == (int) pages.getChecksum().getValue();
            values += page.isSetData_page_header() ? page.getData_page_header().getNum_values() : 0;
            values += page.isSetData_page_header_v2()
                    ? page.getData_page_header_v2().getNum_values()
                    : 0;
        }
        if (!isSound || values != column.getNum_values()) {
            throw new IOException("the column %s is damaged: its pages do not match %s"
                    .formatted(
                            String.join(".", column.getPath_in_schema()), isSound ? "the footer" : "their checksums"));
        }
        return start + column.getTotal_compressed_size();
    }

    /** Between the last page and the footer lie only indexes, unless one file ends there and another begins. */
    private static void requireOneFile(InputStream gap, long length) throws IOException {
        long seam = ByteBuffer.wrap(ParquetRows.MAGIC.repeat(2).getBytes(StandardCharsets.ISO_8859_1))
                .getLong();
        long lastBytes = 0;
        for (long left = length; left > 0; left--) {
            lastBytes = (lastBytes << Byte.SIZE) | gap.read();
            if (lastBytes == seam) {
                throw new IOException("it is several Parquet files, one after another; load each by itself");
            }
        }
    }

    private static List<String> children(SchemaElement group, Iterator<SchemaElement> schema, int depth)
            throws IOException {
        if (depth > MOST_DEPTH) {
            throw new IOException("its schema is over " + MOST_DEPTH + " deep");
        }
        List<String> names = new ArrayList<>();
        Set<String> taken = new HashSet<>();
        for (int i = 0; i < group.getNum_children(); i++) {
            SchemaElement child = next(schema);
            String name = child.getName();
            if (!taken.add(depth == 0 ? name : name.toLowerCase(Locale.ROOT))) {
                throw new IOException("two fields of %s are called %s; rename one"
                        .formatted(depth == 0 ? "each row" : group.getName(), name));
            } else if (child.getPrecision() > MOST_DIGITS) {
                throw new IOException("%s is a decimal of over %d digits; save it with fewer, or as text"
                        .formatted(name, MOST_DIGITS));
            }
            names.add(name);
            children(child, schema, depth + 1);
        }
        return names;
    }

    private static SchemaElement next(Iterator<SchemaElement> schema) throws IOException {
        if (!schema.hasNext()) {
            throw new IOException("its schema is damaged");
        }
        return schema.next();
    }

    /** Valid until the next call. It is closed with the file. */
    private static InputStream from(FileChannel file, long position) throws IOException {
        if (position < 0) {
            throw new IOException("its footer is damaged");
        }
        return new BufferedInputStream(Channels.newInputStream(file.position(position)));
    }
}
