package io.cutline.shard.scan;

import io.cutline.core.memory.MemoryAccount;
import io.cutline.shard.column.Postings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/** A prefilter for an OR. It rules out the blocks and the rows that every alternative does, and its postings are those of all alternatives. */
record AnyOf(List<List<Condition>> alternatives) implements Condition {
    @Override
    public RowTest bind(Slice slice, MemoryAccount memory, long[] scratch) {
        List<SliceFilter> possible = alternatives.stream()
                .map(conditions -> SliceFilter.bind(conditions, slice, memory, scratch))
                .filter(Objects::nonNull)
                .toList();
        return possible.isEmpty() ? null : new Bound(possible);
    }

    private record Bound(List<SliceFilter> alternatives) implements RowTest {
        @Override
        public int keep(int[] rows, int count) {
            int[] left = Arrays.copyOf(rows, count);
            int[] passing = new int[count];
            int failed = count;
            for (int i = 0; i < alternatives.size() && failed > 0; i++) {
                System.arraycopy(left, 0, passing, 0, failed);
                failed = remove(left, failed, passing, alternatives.get(i).keep(-1, passing, failed));
            }
            return remove(rows, count, left, failed);
        }

        /** Takes some of the rows, which are given in the same order, out of their list, and counts the rest. */
        private static int remove(int[] rows, int count, int[] some, int fewer) {
            int next = 0;
            int i = 0;
            for (; next < fewer; i++) {
                int row = rows[i];
                rows[i - next] = row;
                next += row == some[next] ? 1 : 0;
            }
            System.arraycopy(rows, i, rows, i - fewer, count - i);
            return count - fewer;
        }

        @Override
        public boolean skipsBlocks() {
            return alternatives.stream().allMatch(SliceFilter::skipsBlocks);
        }

        @Override
        public boolean mayPass(int block) {
            for (SliceFilter alternative : alternatives) {
                if (alternative.mayPass(block)) {
                    return true;
                }
            }
            return false;
        }

        @Override
        public long shortcutCost() {
            return Postings.lookUpCost(alternatives.size());
        }

        @Override
        public Shortcut shortcut() {
            List<Shortcut> all = new ArrayList<>();
            for (SliceFilter alternative : alternatives) {
                SliceFilter.Route route =
                        alternative.cheapestRoute(alternative.slice().rows());
                if (route == null) {
                    return null;
                }
                all.add(route.shortcut());
            }
            return new Shortcut(
                    all.stream().mapToLong(Shortcut::rows).sum(),
                    into -> all.forEach(each -> each.collect().accept(into)));
        }

        @Override
        public void noteVisited(long visited) {
            alternatives.forEach(alternative -> alternative.noteVisited(visited));
        }
    }
}
