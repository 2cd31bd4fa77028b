package io.cutline.sql.session;

import io.cutline.core.ErrorCode;
import io.cutline.core.access.Limit;
import io.cutline.sql.Prepared;
import io.cutline.sql.Session;
import java.time.Duration;
import java.util.Optional;

/** The session's {@code statement_timeout} and that of its role, for work that is outside any statement and looks at the clock itself. */
final class TimeLimit implements Session.Arrival {
    private final SqlService.Host host;
    private final Settings settings;
    private final long startNanos;

    TimeLimit(SqlService.Host host, Settings settings, Duration spent) {
        this.host = host;
        this.settings = settings;
        startNanos = host.scheduler().nanoTime() - spent.toNanos();
    }

    /** From any thread. */
    Duration age() {
        return Duration.ofNanos(host.scheduler().nanoTime() - startNanos);
    }

    /** Describes the limit that has passed, if one has. */
    Optional<String> passed() {
        Duration age = age();
        Duration own = settings.duration(Setting.STATEMENT_TIMEOUT);
        return host.caller()
                .limit(Limit.Resource.STATEMENT_TIMEOUT)
                .filter(byRole -> age.toMillis() >= byRole.value())
                .map(Limit::describe)
                .or(() -> Optional.of(CancellationToken.STATEMENT_TIMEOUT)
                        .filter(_ -> !own.isZero() && age.compareTo(own) >= 0));
    }

    @Override
    public void check() {
        passed().ifPresent(limit -> {
            throw ErrorCode.CANCELLED.error("canceling statement due to ", limit);
        });
    }

    @Override
    public void countTowards(Prepared statement) {
        if (statement instanceof PreparedDelivery delivery) {
            countTowards(delivery.query());
        } else if (statement instanceof PreparedQuery query) {
            query.wasPrepared(startNanos, host.scheduler().nanoTime());
        }
    }
}
