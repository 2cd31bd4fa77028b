package io.cutline.exec.task;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Column;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Table;
import io.cutline.shard.Misfit;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Refuses a fragment if a document at its cut has a value that one of its fields would give as NULL. It comes before every way of
 * reading, so columns, projections, join indices and numberings may all hold NULL for such a value. See journal/late-fields.md.
 */
final class MisfitCheck {
    private final String index;

    /** Each as the column of its own table. */
    private final Set<Column> fields = new LinkedHashSet<>();

    MisfitCheck(Fragment fragment) {
        index = fragment.target().checkedAs();
        boolean onlyEstimates = fragment.goal() == Fragment.Goal.SAMPLE
                || fragment.scan().share().isPresent();
        if (!index.isEmpty() && !onlyEstimates) {
            Stream.concat(fragment.scan().columns().stream(), keyOf(fragment)).forEach(this::add);
        }
    }

    private static Stream<Column> keyOf(Fragment fragment) {
        return switch (fragment.numbers().orElse(null)) {
            case ByNumbers.Select select -> Stream.of(select.key());
            case ByNumbers.Fetch fetch -> Stream.of(fetch.key());
            case ByNumbers.Join _ -> Stream.empty();
            case null -> Stream.empty();
        };
    }

    /** A nested field that does not fit would have no elements, so a table's rows rest on those around them. */
    private void add(Column column) {
        Mapping.Field.nested(column.nesting()).forEach(nested -> fields.add(nested.column()));
        if (!Column.HIDDEN.contains(column.in(List.of()))) {
            Mapping.Field.of(column).withThoseAround().stream()
                    .filter(field -> !field.has(FieldOption.IGNORE_MALFORMED) && !Table.isPosition(field))
                    .forEach(field -> fields.add(field.column()));
        }
    }

    void require(Readers readers) {
        for (Column field : fields) {
            readers.findMisfit(field).ifPresent(misfit -> refuse(misfit, field));
        }
    }

    private void refuse(Misfit misfit, Column field) {
        throw ErrorCode.DATATYPE_MISMATCH.error(
                "document [%s] of index [%s] has a value from before field [%s] was mapped, which does not fit it: %s. "
                        .formatted(misfit.id(), index, field.name(), misfit.reason()),
                "Mend or delete the document. To read such values as NULL, give the field \"ignore_malformed\": true, ",
                "or SET cutline.ignore_malformed = on");
    }
}
