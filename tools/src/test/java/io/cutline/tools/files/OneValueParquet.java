package io.cutline.tools.files;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.zip.CRC32;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;

/** Writes what DuckDB cannot: a page with a checksum, and any logical type. */
final class OneValueParquet {
    private OneValueParquet() {}

    static byte[] of(SchemaElement column, long value) throws IOException {
        return of(
                column.setType(Type.INT64),
                littleEndian(Long.BYTES).putLong(value).array());
    }

    static byte[] of(SchemaElement column, byte[] value) throws IOException {
        byte[] magic = ParquetRows.MAGIC.getBytes(StandardCharsets.US_ASCII);
        var checksum = new CRC32();
        checksum.update(value);
        var out = new ByteArrayOutputStream();
        out.write(magic);
        Util.writePageHeader(
                new PageHeader(PageType.DATA_PAGE, value.length, value.length)
                        .setCrc((int) checksum.getValue())
                        .setData_page_header(new DataPageHeader(1, Encoding.PLAIN, Encoding.RLE, Encoding.RLE)),
                out);
        out.write(value);
        int size = out.size() - magic.length;
        var chunk = new ColumnChunk(magic.length)
                .setMeta_data(new ColumnMetaData(
                        column.getType(),
                        List.of(Encoding.PLAIN),
                        List.of(column.getName()),
                        CompressionCodec.UNCOMPRESSED,
                        1,
                        size,
                        size,
                        magic.length));
        var schema = List.of(
                new SchemaElement("rows").setNum_children(1), column.setRepetition_type(FieldRepetitionType.REQUIRED));
        Util.writeFileMetaData(new FileMetaData(1, schema, 1, List.of(new RowGroup(List.of(chunk), size, 1))), out);
        out.write(littleEndian(Integer.BYTES)
                .putInt(out.size() - size - magic.length)
                .array());
        out.write(magic);
        return out.toByteArray();
    }

    static ByteBuffer littleEndian(int bytes) {
        return ByteBuffer.allocate(bytes).order(ByteOrder.LITTLE_ENDIAN);
    }
}
