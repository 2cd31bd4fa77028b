package io.cutline.sql.session;

import io.cutline.core.cpu.Team;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;

/** The statements that wait for some planners. The next is of the team that has had the least of their time for its share. Thread-safe. */
final class PlannerQueue<T> {
    /** A team that has less than this waiting is not why the planners are late. */
    private static final long BACKLOG_NANOS = Duration.ofMillis(50).toNanos();

    /** Beyond this many teams, those that have nothing waiting are forgotten. */
    private static final int TEAMS_KEPT = 256;

    record Turn<T>(Team team, T work) {}

    private static final class OfTeam<T> {
        final Queue<T> waiting = new ArrayDeque<>();

        /** The time that it has had, divided by its share. */
        long virtualNanos;

        long meanNanos;
    }

    private final Map<Team, OfTeam<T>> teams = new LinkedHashMap<>();

    /** The most with which a team has been given a turn. One that was idle has saved nothing up. */
    private long virtualNanos;

    /** Whether one more of this team would wait behind a backlog of its own. */
    synchronized boolean hasBacklogOf(Team team) {
        OfTeam<T> own = teams.get(team);
        return own != null && own.waiting.size() * own.meanNanos > BACKLOG_NANOS;
    }

    synchronized void add(Team team, T work) {
        if (teams.size() >= TEAMS_KEPT) {
            teams.values().removeIf(other -> other.waiting.isEmpty());
        }
        OfTeam<T> own = teams.computeIfAbsent(team, _ -> new OfTeam<>());
        own.virtualNanos = Math.max(own.virtualNanos, virtualNanos);
        own.waiting.add(work);
    }

    /** Once for each {@link #add}. */
    synchronized Turn<T> take() {
        Map.Entry<Team, OfTeam<T>> next = teams.entrySet().stream()
                .filter(entry -> !entry.getValue().waiting.isEmpty())
                .min(Comparator.comparingLong(entry -> entry.getValue().virtualNanos))
                .orElseThrow();
        virtualNanos = Math.max(virtualNanos, next.getValue().virtualNanos);
        return new Turn<>(next.getKey(), next.getValue().waiting.remove());
    }

    synchronized void charge(Team team, long nanos) {
        OfTeam<T> own = teams.get(team);
        if (own != null) {
            own.virtualNanos += nanos / team.share();
            own.meanNanos += (nanos - own.meanNanos) / 8;
        }
    }
}
