package io.cutline.core.expr.value;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Type;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** A unit or field of time, under every name that PostgreSQL accepts for it. */
public enum Unit {
    MICROSECOND(0, 0, 1, "microsecond microseconds us usec usecs usecond useconds"),
    MILLISECOND(0, 0, 1000, "millisecond milliseconds ms msec msecs msecond mseconds"),
    SECOND(0, 0, Intervals.SECOND, "second seconds s sec secs"),
    MINUTE(0, 0, Intervals.MINUTE, "minute minutes m min mins"),
    HOUR(0, 0, Intervals.HOUR, "hour hours h hr hrs"),
    DAY(0, 1, 0, "day days d"),
    WEEK(0, 7, 0, "week weeks w"),
    MONTH(1, 0, 0, "month months mon mons"),
    QUARTER(3, 0, 0, "quarter qtr"),
    YEAR(12, 0, 0, "year years y yr yrs"),
    DECADE(120, 0, 0, "decade decades dec decs"),
    CENTURY(1200, 0, 0, "century centuries c cent"),
    MILLENNIUM(12_000, 0, 0, "millennium millenniums millennia mil mils"),
    // Fields that have no length.
    DOW(0, 0, 0, "dow"),
    ISODOW(0, 0, 0, "isodow"),
    DOY(0, 0, 0, "doy"),
    ISOYEAR(0, 0, 0, "isoyear"),
    EPOCH(0, 0, 0, "epoch"),
    JULIAN(0, 0, 0, "julian j jd"),
    TIMEZONE(0, 0, 0, "timezone"),
    TIMEZONE_HOUR(0, 0, 0, "timezone_hour timezone_h"),
    TIMEZONE_MINUTE(0, 0, 0, "timezone_minute timezone_m");

    private static final Map<String, Unit> BY_NAME = new HashMap<>();

    static {
        for (Unit unit : values()) {
            for (String name : unit.names.split(" ")) {
                BY_NAME.put(name, unit);
            }
        }
    }

    final int months;
    final int days;
    final long micros;
    private final String names;

    Unit(int months, int days, long micros, String names) {
        this.months = months;
        this.days = days;
        this.micros = micros;
        this.names = names;
    }

    public static Optional<Unit> find(String name) {
        return Optional.ofNullable(BY_NAME.get(name.toLowerCase(Locale.ROOT)));
    }

    public static Unit named(String name) {
        return find(name).orElseThrow(() -> ErrorCode.BAD_REQUEST.error("unit \"", name, "\" not recognized"));
    }

    boolean isOfZone() {
        return this == TIMEZONE || this == TIMEZONE_HOUR || this == TIMEZONE_MINUTE;
    }

    /** No stretch of this unit is longer, in UTC. It is 0 for a field that has no length. */
    public long longestMicros() {
        return TimeUnit.DAYS.toMicros(31L * months + days) + micros;
    }

    boolean hasLength() {
        return months + days + micros > 0;
    }

    CutlineException unsupportedFor(Type type) {
        return ErrorCode.UNSUPPORTED.error(
                "unit \"", name().toLowerCase(Locale.ROOT), "\" not supported for type ", type.sqlName());
    }
}
