package io.cutline.sql.catalog;

import io.cutline.core.data.Column;
import io.cutline.metadata.ClusterState;
import java.util.List;
import java.util.Optional;

/** The tables of the schema {@code cutline}, as one caller may see them now. */
public interface BaseTables {
    BaseTables NONE = (_, _) -> Optional.empty();

    /** In a table, it stands for the value that the session's setting of this name has when the statement runs. */
    record SettingValue(String name) {}

    /** Other values are boxed as a vector boxes them. */
    record Table(List<Column> columns, List<List<Object>> rows) {}

    /** @param readable the indices that the caller may read */
    Optional<Table> find(String name, ClusterState readable);
}
