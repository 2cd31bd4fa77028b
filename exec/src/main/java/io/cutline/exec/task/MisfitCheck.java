package io.cutline.exec.task;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.Column;
import io.cutline.core.data.FieldOption;
import io.cutline.core.data.Mapping;
import io.cutline.core.data.Table;
import io.cutline.shard.Misfit;
import io.cutline.shard.ShardStore;
import io.cutline.shard.document.FieldFit;
import io.cutline.shard.document.RereadDates;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Refuses a fragment if a document at its cut has a value that one of its fields would give as NULL, or a date on which replicas may differ. It comes before every way of
 * reading, so columns, projections, join indices and numberings may all hold NULL for such a value. See journal/late-fields.md.
 */
final class MisfitCheck {
    private final String index;
    private final boolean onlyEstimates;
    private final Optional<Column> key;

    /** Each as the column of its own table. */
    private final Set<Column> fields = new LinkedHashSet<>();

    private final Set<Column> dates = new LinkedHashSet<>();
    private final Fragment.Target target;

    MisfitCheck(Fragment fragment) {
        target = fragment.target();
        index = fragment.target().checkedAs();
        onlyEstimates = onlyEstimates(fragment);
        key = keyOf(fragment);
        if (!index.isEmpty() && !onlyEstimates) {
            fragment.scan().columns().forEach(this::add);
            key.ifPresent(this::add);
        }
    }

    /** Whether it would be the same for this call of the same {@link Program}. */
    boolean suitsCall(Fragment fragment) {
        return onlyEstimates == onlyEstimates(fragment) && key.equals(keyOf(fragment));
    }

    private static boolean onlyEstimates(Fragment fragment) {
        return fragment.goal() == Fragment.Goal.SAMPLE
                || fragment.scan().share().isPresent();
    }

    private static Optional<Column> keyOf(Fragment fragment) {
        return switch (fragment.numbers().orElse(null)) {
            case ByNumbers.Select select -> Optional.of(select.key());
            case ByNumbers.Fetch fetch -> Optional.of(fetch.key());
            case ByNumbers.Join _ -> Optional.empty();
            case null -> Optional.empty();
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
                    // An ambiguous date is well formed, so it is never passed over.
                    .filter(field -> !field.has(FieldOption.IGNORE_MALFORMED) || RereadDates.holdsDates(field))
                    .filter(field -> !Table.isPosition(field))
                    .forEach(field -> fields.add(field.column()));
        }
    }

    void require(Readers readers, ShardStore store) {
        if ((fields.isEmpty() && dates.isEmpty()) || readers.havePassed(this)) {
            return;
        }
        for (Column field : dates) {
            readers.findDoubtfulDate(
                            field,
                            reader -> store.findDoubtfulDate(
                                    target.index(), reader, target.pin().isPresent(), field))
                    .ifPresent(id -> refuseDate(id, field));
        }
        for (Column field : fields) {
            readers.findMisfit(field).ifPresent(misfit -> refuse(misfit, field));
        }
        readers.notePassed(this);
    }

    private void refuse(Misfit misfit, Column field) {
        throw ErrorCode.DATATYPE_MISMATCH.error(
                "document [%s] of index [%s] has a value from before field [%s] was mapped, which does not fit it: %s. "
                        .formatted(misfit.id(), index, field.name(), misfit.reason()),
                misfit.reason().equals(FieldFit.AMBIGUOUS)
                        ? "Write it with an offset, or delete the document. To take a guess, "
                        : "Mend or delete the document. To read such values as NULL, give the field \"ignore_malformed\": true, or ",
                "SET cutline.ignore_malformed = on");
    }

    private void refuseDate(String id, Column field) {
        throw ErrorCode.DATATYPE_MISMATCH.error(
                "document [%s] of index [%s] has a date in [%s] that an earlier build read by its JDK's time zone rules, and other rules give "
                        .formatted(id, index, field.name()),
                "it another instant. That is settled soon after finish-upgrade, for later cuts, or by writing the document again. ",
                "To take this replica's instant, SET cutline.ignore_malformed = on");
    }
}
