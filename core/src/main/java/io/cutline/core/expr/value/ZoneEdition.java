package io.cutline.core.expr.value;

import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/** Whose rules a region's clocks go by. A row keeps the edition that it was written under. See journal/bugs/k18-zone-rules-differ.md. */
public enum ZoneEdition {
    /** As in earlier builds. Nodes may differ, until a shard has {@link PinnedZones}. */
    JDK,
    SHIPPED;

    /** Fixed offsets, and zones that the database has dropped, whose rules no JDK will change. */
    private static final Pattern UNCHANGING = Pattern.compile("(UTC?|GMT)([-+].*)?|SystemV/.*");

    private static final ScopedValue<ZoneEdition> CHOSEN = ScopedValue.newInstance();

    /** That of the {@link #call} under way, or else the shipped one. */
    public static ZoneEdition current() {
        return CHOSEN.orElse(SHIPPED);
    }

    public <T> T call(Supplier<T> work) {
        // The usual case need bind nothing.
        return this == SHIPPED && current() == SHIPPED
                ? work.get()
                : ScopedValue.where(CHOSEN, this).call(work::get);
    }

    /** One of the JDK's zones with these rules, and perhaps another id. Throws DateTimeException if they lack it. */
    public ZoneId of(ZoneId named) {
        return this == JDK
                        || named instanceof ZoneOffset
                        || UNCHANGING.matcher(named.getId()).matches()
                ? named
                : ShippedZoneRules.region(named.getId());
    }

    /** What was given to {@link #of}. No client may see or send any other id. */
    public static ZoneId named(ZoneId zone) {
        return zone.getId().startsWith(ShippedZoneRules.PREFIX)
                ? ZoneId.of(zone.getId().substring(ShippedZoneRules.PREFIX.length()))
                : zone;
    }
}
