package io.cutline.joinindex.scan;

import io.cutline.core.data.Column;
import io.cutline.core.data.Vector;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.joinindex.build.Projections;
import io.cutline.joinindex.slab.Stored;
import io.cutline.shard.ScanSpec;
import io.cutline.shard.column.ColumnCache;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.join.IndexJoin;
import io.cutline.shard.join.JoinIndices;
import io.cutline.shard.join.JoinScanner;
import io.cutline.shard.join.NumberSource;
import io.cutline.shard.join.Origin;
import io.cutline.shard.join.ProjectionState;
import io.cutline.shard.join.Readiness;
import io.cutline.shard.numbering.Extent;
import io.cutline.shard.numbering.NumberSet;
import io.cutline.shard.numbering.Numberings;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** A store's projections, as join indices. */
public final class IndexedJoins implements JoinIndices {
    private final Projections projections;
    private final Readiness readiness;
    private final ColumnCache cache;
    private final BiConsumer<UUID, ScanSpec> checkTerms;

    public IndexedJoins(
            Projections projections, Readiness readiness, ColumnCache cache, BiConsumer<UUID, ScanSpec> checkTerms) {
        this.projections = projections;
        this.readiness = readiness;
        this.cache = cache;
        this.checkTerms = checkTerms;
    }

    @Override
    public JoinScanner scanner(UUID index, ScanSpec spec, List<IndexJoin> joins, MemoryAccount memory) {
        checkTerms.accept(index, spec);
        boolean possible = spec.share().isEmpty()
                && ProjectedScanner.canProject(spec)
                && joins.stream()
                        .skip(1)
                        .allMatch(join -> Stored.hasCodes(spec.columns().get(join.column())))
                && Numberings.canNumber(
                        spec.columns().get(joins.getFirst().column()).in(List.of()));
        Function<Column, SharedField> fields = column -> cache.field(index, column);
        return possible
                ? WindowJoin.before(
                        new IndexedJoin(spec, joins, fields, projections, memory), spec, joins, fields, projections)
                : JoinIndices.NONE.scanner(index, spec, joins, memory);
    }

    @Override
    public Optional<List<NumberSet>> locate(Origin origin, Vector keys) {
        return projections.locate(origin, keys);
    }

    @Override
    public void notice(Origin origin, List<Extent> extents) {
        projections.notice(origin, extents);
    }

    @Override
    public boolean takesClasses() {
        return true;
    }

    @Override
    public boolean areSavedOnesReady() {
        return projections.areSavedOnesReady();
    }

    @Override
    public void learnFrom(NumberSource source) {
        projections.learnFrom(source);
    }

    @Override
    public Readiness readiness() {
        return readiness;
    }

    @Override
    public List<ProjectionState> states() {
        return projections.states();
    }
}
