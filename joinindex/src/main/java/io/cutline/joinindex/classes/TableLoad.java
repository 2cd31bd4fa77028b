package io.cutline.joinindex.classes;

import io.cutline.core.knob.Knob;
import io.cutline.joinindex.slab.KeyClasses;
import io.cutline.joinindex.slab.LearntNumbers;
import io.cutline.shard.join.ClassSource;
import io.cutline.shard.join.ClassSource.PageWanted;
import io.cutline.shard.join.KeyIds;
import io.cutline.shard.numbering.ClassPage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** Fills a new {@link ClassTable} from an origin's replicas, a few shards at a time. It blocks, and is for one use. */
final class TableLoad {
    /** A table is given up beyond this, which only columns whose values keep changing reach. */
    private static final Knob MOST_CLASSES = new Knob("table_load.most_classes", 1 << 20, 64);

    /** Of so many numbers in all, a small origin is loaded in one round. */
    private static final int NUMBERS_AT_ONCE = 1 << 21;

    private static final int LEAST_SHARDS_AT_ONCE = 8;

    private final ClassSource.Subject subject;
    private final ClassFollower.Host host;
    private final ClassIds classes;
    private final KeyMembers members = new KeyMembers();

    TableLoad(ClassSource.Subject subject, ClassFollower.Host host) {
        this.subject = subject;
        this.host = host;
        classes = new ClassIds(subject.columns().size(), MOST_CLASSES.value());
    }

    /**
     * Empty if some shard's classes or keys are not to be had.
     *
     * @param wanted by shard, a sequence number of some cut. The table begins there, or later if the replica no longer has that
     */
    Optional<ClassTable> run(long[] wanted) {
        long[] seqNos = wanted.clone();
        Deque<PageWanted> waiting = new ArrayDeque<>();
        for (int shard = 0; shard < seqNos.length; shard++) {
            waiting.add(new PageWanted(shard, seqNos[shard], Optional.empty(), 0));
        }
        while (!waiting.isEmpty()) {
            List<PageWanted> asked = takeSome(waiting);
            List<ClassPage> pages = new ArrayList<>();
            host.source().pages(subject, asked).join().forEach(page -> page.ifPresent(pages::add));
            Optional<List<LearntNumbers>> learnt = pages.size() < asked.size()
                    ? Optional.empty()
                    : host.learn(pages.stream().map(ClassPage::extent).toList());
            if (learnt.isEmpty()) {
                return Optional.empty();
            }
            for (int i = 0; i < pages.size(); i++) {
                ClassPage page = pages.get(i);
                int shard = asked.get(i).shard();
                add(page, learnt.get().get(i));
                seqNos[shard] = page.seqNo();
                if (page.to() < page.extent().count()) {
                    waiting.addFirst(new PageWanted(
                            shard, page.seqNo(), Optional.of(page.extent().name()), page.to()));
                }
            }
        }
        int[] newIds = new int[classes.count()];
        ClassIds sorted = classes.sorted(newIds);
        members.renumber(newIds);
        return Optional.of(new ClassTable(subject, host.ids(), sorted, members, seqNos, host.tick()));
    }

    /** A shard has given no more numbers than it has had writes. */
    private static List<PageWanted> takeSome(Deque<PageWanted> waiting) {
        List<PageWanted> some = new ArrayList<>();
        for (long numbers = 0;
                !waiting.isEmpty() && (some.size() < LEAST_SHARDS_AT_ONCE || numbers < NUMBERS_AT_ONCE); ) {
            some.add(waiting.removeFirst());
            numbers += some.getLast().seqNo() + 1;
        }
        return some;
    }

    private void add(ClassPage page, LearntNumbers numbers) {
        int withRows = 0;
        for (int run : page.runs()) {
            withRows += run < 0 ? 0 : 1;
        }
        int[] classOfRun = classes.intern(page.classes(), withRows);
        int number = page.from();
        int row = 0;
        for (int run : page.runs()) {
            if (run < 0) {
                number += ~run;
                continue;
            }
            for (int end = number + run; number < end; number++) {
                int id = numbers.id(number);
                if (id != KeyIds.NONE) {
                    members.move(id, KeyClasses.NONE, classOfRun[row]);
                }
            }
            row++;
        }
    }
}
