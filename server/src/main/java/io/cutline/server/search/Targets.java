package io.cutline.server.search;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.Glob;
import io.cutline.core.access.Caller;
import io.cutline.core.access.Right;
import io.cutline.core.data.FieldType;
import io.cutline.core.data.Mapping;
import io.cutline.cut.Cut;
import io.cutline.cut.ReadView;
import io.cutline.ingest.IndexNames;
import io.cutline.metadata.ClusterState;
import io.cutline.metadata.Followers;
import io.cutline.metadata.FormerNames;
import io.cutline.metadata.IndexInfo;
import io.cutline.metadata.MetadataView;
import io.cutline.metadata.NamedCut;
import io.cutline.plan.algebra.Lists;
import io.cutline.server.rest.HiddenNames;
import io.cutline.server.rest.UnheededOptions;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The indices that a search names, and the fields of theirs that it has relied on. */
public final class Targets {
    /** Each is an arm of a union. */
    static final int MAX_INDICES = 256;

    /** A search may name it where it is not mapped. */
    private static final String USUAL_SUB_FIELD = ".keyword";

    private final List<String> names;
    private final boolean mayBeMissing;
    private final Caller caller;
    private final String cutName;
    private final Optional<NamesOfThen> namesOfThen;
    private final List<IndexInfo> indices;
    private final Set<String> fieldsUsed = new HashSet<>();
    private final Set<String> fieldsChecked = new HashSet<>();
    private boolean readsAliases;
    private boolean passesOverAMember;

    /** @param names of indices and aliases, and patterns, with commas between them. After a pattern, a minus takes some away */
    Targets(String names, boolean mayBeMissing, Caller caller, ClusterState state) {
        this(names, mayBeMissing, caller, state, "");
    }

    /** @param cutName by which a cut was asked for, if any was */
    Targets(String names, boolean mayBeMissing, Caller caller, ClusterState state, String cutName) {
        this.cutName = cutName;
        namesOfThen = NamedCut.readyAs(cutName, state).map(cut -> new NamesOfThen(cut, state));
        this.names = IndexNames.split(names);
        this.mayBeMissing = mayBeMissing;
        this.caller = caller;
        indices = resolveIn(state);
    }

    /** A leased state may lack a new index. A search of no index takes no cut that would show that, so it asks the metadata's leader. */
    static Targets in(MetadataView catalog, Function<ClusterState, Targets> resolve) {
        try {
            Targets found = resolve.apply(catalog.leased().join());
            if (!found.indices.isEmpty()) {
                return found;
            }
        } catch (CutlineException e) {
            if (e.code() != ErrorCode.INDEX_NOT_FOUND) {
                throw e;
            }
        }
        return resolve.apply(catalog.syncWhileLeased().join());
    }

    private List<IndexInfo> resolveIn(ClusterState now) {
        ClusterState state =
                NamedCut.readyAs(cutName, now).map(cut -> cut.laidOver(now)).orElse(now);
        Optional<NamesOfThen> known = namesOfThen.filter(NamesOfThen::areAllKnown);
        Map<String, IndexInfo> found = new TreeMap<>();
        for (String name : names) {
            if (Glob.takesAway(name, names)) {
                namesOfThen.ifPresent(then -> then.requireKnown(name.substring(1)));
                found.values().removeIf(index -> isCalled(name.substring(1), namesOf(index)));
            } else if (!name.contains("*")) {
                named(state, name).forEach(index -> found.put(index.name(), index));
            } else if (known.isEmpty()) {
                namesOfThen.ifPresent(then -> then.requireKnown(name));
                matching(name, state, caller).forEach(index -> found.put(index.name(), index));
            }
        }
        known.ifPresent(then -> then.select(this::wants).forEach(index -> found.put(index, state.requireIndex(index))));
        if (found.size() > MAX_INDICES) {
            throw ErrorCode.BAD_REQUEST.error(
                    "a search may read ", MAX_INDICES, " indices, but this names ", found.size());
        }
        List<IndexInfo> selected = List.copyOf(found.values());
        HiddenNames.requireNoneMatched(names, selected, state);
        UnheededOptions.requireNoneFor(selected, state);
        return selected;
    }

    /** The indices that may hold documents, that the caller may read, and that have a name or an alias of this pattern. */
    public static List<IndexInfo> matching(String pattern, ClusterState state, Caller caller) {
        return state.shown().indices().values().stream()
                .filter(index -> index.mayHoldDocuments() && caller.may(Right.READ, index.name()))
                .filter(index -> isCalled(pattern, FormerNames.namesOf(index)))
                .toList();
    }

    private static boolean isCalled(String pattern, List<String> called) {
        return called.stream().anyMatch(name -> Glob.matches(pattern, name));
    }

    /** Its own, and its aliases at the cut. */
    List<String> namesOf(IndexInfo index) {
        return namesOfThen.map(then -> then.of(index)).orElseGet(() -> FormerNames.namesOf(index));
    }

    /** Only a pattern passes over what the caller may not read. */
    private boolean wants(List<String> called) {
        if (includes(called)) {
            called.stream()
                    .filter(names::contains)
                    .forEach(name -> caller.requireBehind(name, Right.READ, called.getFirst()));
        }
        return includes(called) && caller.may(Right.READ, called.getFirst());
    }

    /** On each index, and on each alias by which one was named. */
    void require(Right right) {
        for (IndexInfo index : indices) {
            caller.require(right, index.name());
            names.stream().filter(index.aliases()::containsKey).forEach(alias -> caller.require(right, alias));
        }
    }

    private List<IndexInfo> named(ClusterState state, String name) {
        caller.require(Right.READ, name);
        List<IndexInfo> named = state.named(name);
        if (named.isEmpty() && mayBeMissing) {
            namesOfThen.ifPresent(then -> then.requireKnown(name));
        }
        named.forEach(index -> caller.requireBehind(name, Right.READ, index.name()));
        // A new member of an alias can take long to open. If it has by the cut, holdAt notices.
        List<IndexInfo> filled = Lists.filter(named, IndexInfo::mayHoldDocuments);
        if (!filled.isEmpty()) {
            passesOverAMember |= filled.size() < named.size();
            return filled;
        }
        return named.isEmpty() && !mayBeMissing ? List.of(state.requireIndex(name)) : named;
    }

    /** By name. */
    List<IndexInfo> indices() {
        return indices;
    }

    int shards() {
        return indices.stream().mapToInt(index -> index.settings().shards()).sum();
    }

    /** Whether any name is an alias or a pattern, or is missing. */
    private boolean isIndirect() {
        return !names.stream()
                .allMatch(
                        name -> indices.stream().anyMatch(index -> index.name().equals(name)));
    }

    /** Whether the answer rests on some index's not having a field, or not having opened. */
    boolean missesAField() {
        return passesOverAMember
                || indices.stream()
                        .anyMatch(index -> fieldsUsed.stream()
                                .anyMatch(field -> index.mapping().field(field).isEmpty()));
    }

    /**
     * What the names and the fields have been taken for, as far as that can change while the cut stays. Rights go by the present, and so
     * does the mapping, whose late fields cover earlier documents.
     */
    Stream<String> identities() {
        return indices.stream().map(index -> index.uuid() + " " + index.epoch() + " " + fieldsThatMayComeLate(index));
    }

    /** Whether the same request at the same cut may yet get other {@link #identities}. */
    boolean mayResolveOtherwise() {
        boolean goesByRights = !caller.rights().equals(Caller.UNRESTRICTED.rights())
                && names.stream().anyMatch(name -> name.contains("*"));
        return goesByRights
                || indices.stream()
                        .anyMatch(index -> !fieldsThatMayComeLate(index).isEmpty());
    }

    /** Those that the index lacks, though its documents so far would have values in them if they were mapped. */
    private List<String> fieldsThatMayComeLate(IndexInfo index) {
        Mapping mapping = index.mapping();
        return fieldsUsed.stream()
                .filter(field -> !field.startsWith("_") && mapping.field(field).isEmpty())
                .filter(field -> mapping.mayHoldUnmapped(field)
                        || (field.endsWith(USUAL_SUB_FIELD)
                                && mapping.field(field.substring(0, field.length() - USUAL_SUB_FIELD.length()))
                                        .isPresent()))
                .sorted()
                .toList();
    }

    boolean someIndexLacks(String field) {
        return indices.stream().anyMatch(index -> index.mapping().field(field).isEmpty());
    }

    /** Notes that the answer depends on the aliases of its indices, and not only on which those are. */
    void noteAliases() {
        namesOfThen.ifPresent(then -> then.requireKnown("*"));
        readsAliases = true;
    }

    /** Whether no index was deleted, and no alias changed, in a way that would have given other hits at the cut. */
    boolean wereNamedSoAt(Cut cut, FormerNames formerNames) {
        return !(readsAliases || isIndirect())
                || (formerNames.hasSeen(cut.metadataVersion(), cut.indices().keySet())
                        && formerNames
                                .since(cut.metadataVersion())
                                .filter(all -> all.stream().noneMatch(this::differsBy))
                                .isPresent());
    }

    /** The same, by the names that a named cut has kept. It was asked for by its id. */
    boolean areNamedSoIn(Cut cut, ClusterState state) {
        return cut.name()
                .flatMap(name -> NamedCut.withPin(name.pin(), state))
                .map(named -> new NamesOfThen(named, state))
                .filter(NamesOfThen::areAllKnown)
                .filter(then ->
                        Set.copyOf(then.select(this::wants)).equals(Set.copyOf(Lists.map(indices, IndexInfo::name))))
                .filter(then -> !readsAliases
                        || indices.stream().allMatch(index -> then.of(index).equals(namesOf(index))))
                .isPresent();
    }

    private boolean differsBy(FormerNames.Former former) {
        boolean was = !Followers.isHidden(former.names().getFirst())
                && caller.may(Right.READ, former.names().getFirst())
                && includes(former.names());
        boolean is = indices.stream().anyMatch(index -> index.uuid().equals(former.index()));
        return was != is || (is && readsAliases);
    }

    private boolean includes(List<String> called) {
        return Glob.selects(names, called);
    }

    /** Whether the names and the fields that were used mean at the cut what they were taken for. The state must be from after the cut. */
    boolean holdAt(Cut cut, ClusterState state) {
        List<IndexInfo> now;
        try {
            now = resolveIn(state);
        } catch (CutlineException _) {
            return false;
        }
        ReadView view = new ReadView(cut, state);
        return now.size() == indices.size()
                && IntStream.range(0, now.size()).allMatch(i -> isAlike(indices.get(i), now.get(i)))
                && now.stream().allMatch(index -> view.hasNamesOf(index, !isNamedItself(index)));
    }

    private boolean isNamedItself(IndexInfo index) {
        return names.stream().anyMatch(name -> Glob.matches(name, index.name()));
    }

    private boolean isAlike(IndexInfo then, IndexInfo now) {
        return then.uuid().equals(now.uuid())
                && then.epoch() == now.epoch()
                && fieldsChecked.stream().noneMatch(now.mapping()::mayHoldUnmapped)
                && now.mapping().startsWith(then.mapping())
                && now.mapping().fields().stream()
                        .skip(then.mapping().fields().size())
                        .noneMatch(added -> fieldsUsed.stream().anyMatch(used -> isAtOrBelow(added, used)));
    }

    static boolean isAtOrBelow(Mapping.Field field, String name) {
        return field.name().startsWith(name)
                && (field.name().length() == name.length() || field.name().charAt(name.length()) == '.');
    }

    /** Notes that the answer depends on whether there is such a field. */
    void note(String field) {
        fieldsUsed.add(field);
    }

    /** A document is taken to lack a field that its index does not map, but only where the mapping makes sure of that. */
    void use(String field) {
        if (fieldsChecked.contains(field)) {
            return;
        }
        note(field);
        boolean mapped = indices.stream().anyMatch(index -> maps(index, field));
        if (!mapped && (field.contains("*") || field.startsWith("_") || field.length() > Mapping.MAX_NAME_LENGTH)) {
            throw Options.unsupported(
                    "the field [" + field + "]", "name one that is mapped, _id, _index, _shard or _seq_no");
        }
        indices.stream().filter(index -> index.mapping().mayHoldUnmapped(field)).forEach(index -> refuse(field, index));
        fieldsChecked.add(field);
    }

    private static void refuse(String field, IndexInfo index) {
        throw maps(index, field)
                ? ErrorCode.UNDEFINED_COLUMN.error(
                        "object [", field, "] may have unmapped fields in [", index.name(), "]. Name its fields")
                : ErrorCode.UNDEFINED_COLUMN.error(
                        "field [",
                        field,
                        "] is not mapped in [",
                        index.name(),
                        "], whose documents may have it all the same. Add it to the mapping, which covers the earlier documents too");
    }

    private static boolean maps(IndexInfo index, String field) {
        return index.mapping().fields().stream().anyMatch(known -> isAtOrBelow(known, field));
    }

    Stream<Scope> scopes() {
        return IntStream.range(0, indices.size()).mapToObj(place -> new Scope(this, place, List.of()));
    }

    /** The rows that each index gives, one after another. */
    Sql union(Function<Scope, Sql> rows) {
        return Sql.join(" UNION ALL ", scopes().map(scope -> Sql.of("(?)", rows.apply(scope))));
    }

    /** A field to sort or aggregate by, as the index with the widest type has it. Empty if none does. */
    Optional<Field> comparable(String name) {
        List<Field> all = scopes().flatMap(scope -> scope.field(name).stream()).toList();
        for (Field field : all) {
            if (field.kind() == Field.Kind.WORDS) {
                throw Options.unsupported("sorting or aggregating the text field [" + name + "]", "use a keyword");
            } else if (field.kind() != all.getFirst().kind()) {
                throw ErrorCode.BAD_REQUEST.error(
                        "field [", name, "] has different types in the indices that are searched");
            }
        }
        return all.stream()
                .max(Comparator.comparing(Field::type)
                        .thenComparing(field -> field.mapped().type() == FieldType.DATE_NANOS));
    }
}
