package io.cutline.exec.task;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Column;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Table;
import io.cutline.shard.Misfit;
import io.cutline.shard.ShardStore;
import io.cutline.shard.document.RereadDates;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Refuses a fragment if a document at its cut has a value that one of its fields would give as NULL, or a date on which replicas may differ. It comes before every way of
 * reading, so columns, projections, join indices and numberings may all hold NULL for such a value. See journal/late-fields.md.
 */
final class MisfitCheck {
    private final String index;

    /** Each as the column of its own table. */
    private final Set<Column> fields = new LinkedHashSet<>();

    private final Set<Column> dates = new LinkedHashSet<>();
    private final Fragment.Target target;

    MisfitCheck(Fragment fragment) {
        target = fragment.target();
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
            if (RereadDates.holdsDates(Mapping.Field.of(column))) {
                dates.add(Mapping.Field.of(column).column());
            }
            Mapping.Field.of(column).withThoseAround().stream()
                    .filter(field -> !field.has(FieldOption.IGNORE_MALFORMED) && !Table.isPosition(field))
                    .forEach(field -> fields.add(field.column()));
        }
    }

    void require(Readers readers, ShardStore store) {
        for (Column field : dates) {
            for (Readers.Position position : readers.opened()) {
                store.findDoubtfulDate(
                                target.index(), position.reader(), target.pin().isPresent(), field)
                        .ifPresent(id -> refuseDate(id, field));
            }
        }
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

    private void refuseDate(String id, Column field) {
        throw ErrorCode.DATATYPE_MISMATCH.error(
                "document [%s] of index [%s] has a date in [%s] that an earlier build read by its JDK's time zone rules, and other rules give "
                        .formatted(id, index, field.name()),
                "it another instant. That is settled soon after finish-upgrade, for later cuts, or by writing the document again. ",
                "To take this replica's instant, SET cutline.ignore_malformed = on");
    }
}
