package io.cutline.exec.coordinator;

import io.cutline.core.cpu.CpuScheduler;
import io.cutline.core.data.Vector;
import io.cutline.shard.join.ClassSource;
import io.cutline.shard.join.NumberSource;
import io.cutline.shard.join.Origin;
import io.cutline.shard.numbering.ClassCode;
import io.cutline.shard.numbering.ClassPage;
import io.cutline.shard.numbering.ClassSet;
import io.cutline.shard.numbering.NumberingName;
import io.cutline.shard.numbering.PassingClasses;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Expands a set of classes to its keys, by plain loops over every row that the origin had at the set's bases. */
record PlainClasses(NumberSource source, Origin origin, ClassSet set) {
    record Member(Object key, int tag) {}

    /** Empty if some replica no longer has its base. */
    Optional<List<Member>> members() {
        List<Member> members = new ArrayList<>();
        for (int shard = 0; shard < origin.shards(); shard++) {
            if (!addBase(shard, members)) {
                return Optional.empty();
            }
        }
        int[] tags = set.changed().tags();
        IntStream.range(0, tags.length)
                .filter(change -> tags[change] >= 0)
                .forEach(change -> members.add(new Member(set.changed().keys().get(change), tags[change])));
        for (int change = 0; change < tags.length; change++) {
            if (tags[change] < 0
                    && !members.remove(new Member(set.changed().keys().get(change), ~tags[change]))) {
                throw new AssertionError("a set lost a member that its classes did not have");
            }
        }
        return Optional.of(members);
    }

    private boolean addBase(int shard, List<Member> members) {
        var subject =
                new ClassSource.Subject(origin, set.history(), set.classes().columns());
        long seqNo = set.baseSeqNos()[shard];
        Optional<NumberingName> name = Optional.empty();
        for (int from = 0, count = 1; from < count; ) {
            var wanted = new ClassSource.PageWanted(shard, seqNo, name, from);
            ClassPage page = CpuScheduler.await(source.pages(subject, List.of(wanted)))
                    .getFirst()
                    .orElse(null);
            if (page == null || page.seqNo() != seqNo || !add(page, members)) {
                return false;
            }
            name = Optional.of(page.extent().name());
            from = page.to();
            count = page.extent().count();
        }
        return true;
    }

    private boolean add(ClassPage page, List<Member> members) {
        var range = new NumberSource.Range(page.extent().name(), page.from(), page.to());
        Vector keys = CpuScheduler.await(source.spell(List.of(range)))
                .getFirst()
                .filter(spelling -> spelling.to() == page.to())
                .map(spelling -> spelling.toVector(origin.key().type()))
                .orElse(null);
        for (int run = 0, row = 0, first = 0; keys != null && run < page.runs().length; run++) {
            int length = page.runs()[run];
            int tag = length < 0 ? PassingClasses.NO_TAG : tagOf(page, row++);
            for (int number = first; tag != PassingClasses.NO_TAG && number < first + length; number++) {
                if (!keys.isNull(number)) {
                    members.add(new Member(keys.get(number), tag));
                }
            }
            first += length < 0 ? ~length : length;
        }
        return keys != null;
    }

    private int tagOf(ClassPage page, int row) {
        PassingClasses classes = set.classes();
        int[] places = new int[classes.axes().size()];
        for (int axis = 0; axis < places.length; axis++) {
            ClassCode code =
                    page.classes().codes().get(axis).get(page.classes().places().get(axis)[row]);
            places[axis] = classes.axes().get(axis).codes().indexOf(code);
        }
        boolean passes = classes.boxes().stream()
                .anyMatch(box -> box.sides().stream()
                        .allMatch(side -> IntStream.of(side.codes()).anyMatch(place -> place == places[side.axis()])));
        return passes ? classes.tagAt(places) : PassingClasses.NO_TAG;
    }
}
