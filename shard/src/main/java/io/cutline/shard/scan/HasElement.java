package io.cutline.shard.scan;

import io.cutline.core.data.Column;
import io.cutline.core.data.Mapping;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.Exprs;
import io.cutline.core.expr.Op;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.column.RowSet;
import io.cutline.shard.column.SharedField;
import io.cutline.shard.part.ElementPart;
import io.cutline.shard.part.ElementShard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.apache.lucene.util.ArrayUtil;

/**
 * A document has an element that passes a filter or, if negated, has none: {@link Op#ANY_ELEMENT}, on the elements' own cached
 * columns and postings. Whatever can fail in the filter sees only the elements of visible documents.
 *
 * @param width how many columns the filter reads
 * @param fields gives the elements' field at a position of the scan's columns
 */
record HasElement(List<String> nesting, Filter filter, int width, IntFunction<SharedField> fields, boolean negated)
        implements Condition {
    /** Empty where the rows are themselves elements. */
    static Optional<Condition> of(Expr.Call call, IntFunction<SharedField> outer, boolean negated) {
        if (!(call.arg(0) instanceof Expr.Ref places)
                || outer.apply(places.index()).column().isNested()) {
            return Optional.empty();
        }
        List<String> nesting =
                Mapping.Field.of(outer.apply(places.index()).column()).nesting();
        IntFunction<SharedField> fields = position -> {
            SharedField field = outer.apply(position);
            Column column = field.column();
            return field.sibling(column.isGathered() ? Mapping.Field.of(column).column() : column.in(nesting));
        };
        Expr condition = Exprs.rewrite(
                call.arg(1),
                node -> node instanceof Expr.Call each && each.op() == Op.EACH
                        ? new Expr.Ref(((Expr.Ref) each.arg(0)).index(), each.type())
                        : node);
        return Optional.of(new HasElement(
                nesting,
                Filter.of(condition, new ArrayList<>(), fields),
                Exprs.columns(condition).cardinality(),
                fields,
                negated));
    }

    @Override
    public RowTest bind(Slice slice, MemoryAccount memory, long[] scratch) {
        List<ElementPart> pieces = slice.part().elements(nesting, slice.seqNo());
        return pieces.size() == 1
                ? bindTo(pieces.getFirst(), slice, memory)
                : new ByPieces(pieces, piece -> bindTo(piece, slice, memory));
    }

    /** Tests each document in the piece that has its elements, and holds the columns of one piece at a time. */
    private static final class ByPieces implements RowTest {
        private final List<ElementPart> pieces;
        private final Function<ElementPart, RowTest> binder;
        private int bound = -1;

        /** Null if no document of that piece can pass. */
        private RowTest test;

        ByPieces(List<ElementPart> pieces, Function<ElementPart, RowTest> binder) {
            this.pieces = pieces;
            this.binder = binder;
        }

        @Override
        public int keep(int[] rows, int count) {
            int kept = 0;
            for (int piece = 0, from = 0; from < count; piece++) {
                int to = from;
                while (to < count && !endsBefore(piece, rows[to])) {
                    to++;
                }
                if (to > from) {
                    test = piece == bound ? test : binder.apply(pieces.get(piece));
                    bound = piece;
                    int[] own = Arrays.copyOfRange(rows, from, to);
                    int passed = test == null ? 0 : test.keep(own, own.length);
                    System.arraycopy(own, 0, rows, kept, passed);
                    kept += passed;
                }
                from = to;
            }
            return kept;
        }

        private boolean endsBefore(int piece, int document) {
            return piece < pieces.size() - 1
                    && pieces.get(piece).firstOf(document) == pieces.get(piece).rows();
        }
    }

    private RowTest bindTo(ElementPart elements, Slice slice, MemoryAccount memory) {
        elements.requireRoomFor(width);
        Slice theirs = new Slice(
                elements,
                elements.firstOf(slice.from()),
                elements.firstOf(slice.to()),
                ElementShard.through(slice.seqNo()));
        Scan scan = new Scan(filter, fields, memory);
        SliceFilter bound = theirs.rows() == 0 ? null : scan.bind(theirs);
        if (bound == null) {
            return negated ? (_, count) -> count : null;
        }
        return new OnSlice(elements, scan, bound, negated);
    }

    private static final class OnSlice implements RowTest {
        private final ElementPart elements;
        private final Scan scan;
        private final SliceFilter filter;
        private final boolean negated;
        private final int[] run = new int[Scan.RUN_ROWS];

        /** By an element's distance from the first of the run, its document's place among those that are being tested. */
        private final int[] places = new int[Scan.RUN_ROWS];

        private byte[] matched = {};

        OnSlice(ElementPart elements, Scan scan, SliceFilter filter, boolean negated) {
            this.elements = elements;
            this.scan = scan;
            this.filter = filter;
            this.negated = negated;
        }

        @Override
        public int keep(int[] rows, int count) {
            matched = ArrayUtil.grow(matched, count);
            Arrays.fill(matched, 0, count, (byte) 0);
            int size = 0;
            for (int place = 0, end = 0; place < count; place++) {
                int first = place > 0 && rows[place] == rows[place - 1] + 1 ? end : elements.firstOf(rows[place]);
                end = elements.firstOf(rows[place] + 1);
                for (int element = first; element < end; element++) {
                    if (size > 0 && element - run[0] >= run.length) {
                        test(size);
                        size = 0;
                    }
                    run[size++] = element;
                    places[element - run[0]] = place;
                }
            }
            test(size);
            int kept = 0;
            for (int place = 0; place < count; place++) {
                rows[kept] = rows[place];
                kept += matched[place] ^ (negated ? 1 : 0);
            }
            return kept;
        }

        private void test(int size) {
            scan.among(filter, run, size, (_, passed, count) -> {
                for (int i = 0; i < count; i++) {
                    matched[places[passed[i] - run[0]]] = 1;
                }
                return true;
            });
        }

        /** Fewer documents than this are tested sooner than postings are built. */
        @Override
        public long shortcutCost() {
            return Scan.RUN_ROWS;
        }

        @Override
        public Shortcut shortcut() {
            SliceFilter.Route route = negated ? null : filter.cheapestRoute(filter.rowsInPassingBlocks());
            return route == null ? null : new Shortcut(route.shortcut().rows(), into -> collect(route, into));
        }

        private void collect(SliceFilter.Route route, RowSet into) {
            scan.along(route, filter, (_, passed, count) -> {
                for (int i = 0, holder = 0; i < count; i++) {
                    holder = elements.holderOf(passed[i], holder);
                    into.add(holder);
                }
                return true;
            });
        }
    }
}
