package io.cutline.tools.files;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * A Parquet file that was found to be sound.
 *
 * @param columns as the file names them. DuckDB renames those that differ only in case
 * @param known the types that the index or the user gives
 */
record ParquetFile(Path path, List<String> columns, FileOptions options, Map<String, String> known)
        implements DataFile {
    @Override
    public Proposal propose() throws IOException {
        return new Typed(this::open, options).propose();
    }

    @Override
    public Rows open(Ids ids) throws IOException {
        return new ParquetRows(this, ids);
    }

    @Override
    public Map<String, String> columnTypes(Predicate<String> isSettled) throws IOException {
        Map<String, String> types = propose().types();
        types.values().removeIf(type -> !type.matches(FieldSpec.DECIMAL + ".*|date_nanos|nested"));
        return types;
    }
}
