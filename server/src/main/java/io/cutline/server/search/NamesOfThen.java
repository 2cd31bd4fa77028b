package io.cutline.server.search;

import io.cutline.core.ErrorCode;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.FormerNames;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.NamedCut;
import io.cutline.plan.algebra.Lists;
import java.util.List;
import java.util.function.Predicate;

/** What indices were called at a named cut. An alias may have stood for some that are in it and for others that are not. */
record NamesOfThen(NamedCut cut, ClusterState now) {
    /** They are not if an earlier version made the cut, or if the metadata had forgotten it. */
    boolean areAllKnown() {
        return !cut.everyIndex().isEmpty();
    }

    /** Its own name comes first. The index is as {@link NamedCut#laidOver} shows it. */
    List<String> of(IndexInfo index) {
        return cut.everyIndex().containsKey(index.name()) ? of(index.name()) : FormerNames.namesOf(index);
    }

    private List<String> of(String index) {
        return Lists.concat(List.of(index), cut.everyIndex().get(index));
    }

    /** The indices whose names are wanted. Throws if the cut lacks one. */
    List<String> select(Predicate<List<String>> wanted) {
        List<String> found = cut.everyIndex().keySet().stream()
                .filter(index -> wanted.test(of(index)))
                .toList();
        if (!cut.indices().stream()
                .filter(then -> then.in(now).isPresent())
                .map(NamedCut.Covered::name)
                .toList()
                .containsAll(found)) {
            throw ErrorCode.CUT_DOES_NOT_COVER.error(
                    "cut [", cut.name(), "] does not cover every index that these names stood for");
        }
        return found;
    }

    /** Throws if an index of the cut may have had an alias of this pattern, unknown to the cut. The present cannot rule that out. */
    void requireKnown(String pattern) {
        if (!areAllKnown()
                && cut.indices().stream()
                        .noneMatch(then ->
                                then.name().equals(pattern) || then.aliases().contains(pattern))) {
            throw ErrorCode.CUT_DOES_NOT_COVER.error(
                    "cut [",
                    cut.name(),
                    "] has not kept every alias that this search may depend on. Name the indices that it should read");
        }
    }
}
