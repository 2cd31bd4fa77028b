package io.cutline.harness.dashboards;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.LocalDateTime;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FeedTest {
    @Test
    void aTableKeepsItsSizeAndShapeWhileAllItsRowsAreReplaced() {
        var company = new Helpdesk(0.01, 7);
        var random = new SplittableRandom(7);
        Table tickets = company.tables.getFirst();
        Map<String, Write> rows = new HashMap<>();
        for (int number = 0; number < tickets.size; number++) {
            Write write = company.write(tickets, number, 1, random, false);
            rows.put(write.id(), write);
        }
        long unsolvedBefore = unsolved(rows);

        var feed = new Feed(company, 1);
        for (LocalDateTime end = company.time(2.1); feed.now().isBefore(end); ) {
            feed.bulk(random).stream()
                    .filter(write -> write.table().equals(tickets))
                    .forEach(write -> rows.compute(write.id(), (_, _) -> write.deletes() ? null : write));
        }

        assertThat(rows.keySet()).allMatch(id -> Integer.parseInt(id) >= tickets.size);
        assertThat(rows.size()).isCloseTo(tickets.size, withinPercentage(1));
        assertThat(unsolved(rows)).isCloseTo(unsolvedBefore, withinPercentage(25));
    }

    private static long unsolved(Map<String, Write> tickets) {
        return tickets.values().stream()
                .filter(ticket -> !ticket.values().contains("solved"))
                .count();
    }
}
