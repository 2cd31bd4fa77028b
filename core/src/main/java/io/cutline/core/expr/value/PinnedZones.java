package io.cutline.core.expr.value;

import com.google.common.base.Suppliers;
import io.cutline.core.wire.WireIn;
import io.cutline.core.wire.WireOut;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneOffsetTransitionRule.TimeDefinition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * One JDK's rules for the regions, in a form that a log and a commit can keep. They stand for {@link ZoneEdition#JDK} on every replica,
 * whichever JDK that has. See journal/bugs/356-earlier-dates-differ-by-jdk.md.
 *
 * <p>The text has a line for each region whose rules are not the shipped ones: its name, and then either {@code =} and the shipped region
 * that has those rules, or {@code :} and the rules themselves. It is stored, so its form must never change.
 */
public final class PinnedZones {
    private static final ScopedValue<PinnedZones> CHOSEN = ScopedValue.newInstance();

    /** A node meets only as many as its clusters have had JDKs. */
    private static final Map<String, PinnedZones> BY_TEXT = new ConcurrentHashMap<>();

    private static final Supplier<PinnedZones> OF_THIS_JDK = Suppliers.memoize(() -> of(Map.of()));

    /** Each region has the rules that come with the build. */
    public static final PinnedZones SHIPPED = new PinnedZones("");

    private final String text;
    private final Map<String, ZoneRules> ownRules = new HashMap<>();

    private PinnedZones(String text) {
        this.text = text;
        text.lines()
                .map(line -> line.split(" ", 3))
                .forEach(words -> ownRules.put(
                        words[0], words[1].equals("=") ? shipped(words[2]).orElseThrow() : read(words[2])));
    }

    public static PinnedZones decode(String text) {
        return BY_TEXT.computeIfAbsent(text, PinnedZones::new);
    }

    public static PinnedZones ofThisJdk() {
        return OF_THIS_JDK.get();
    }

    /** Those of this JDK, but for some regions. */
    public static PinnedZones of(Map<String, ZoneRules> others) {
        Map<String, String> ofJdk = new TreeMap<>();
        Map<String, String> shippedByRules = new HashMap<>();
        Map<String, String> ofShipped = new HashMap<>();
        for (String region : ZoneId.getAvailableZoneIds().stream().sorted().toList()) {
            if (!region.startsWith(ShippedZoneRules.PREFIX)) {
                ofJdk.put(
                        region,
                        written(others.getOrDefault(region, ZoneId.of(region).getRules())));
                shipped(region).map(PinnedZones::written).ifPresent(rules -> {
                    ofShipped.put(region, rules);
                    shippedByRules.putIfAbsent(rules, region);
                });
            }
        }
        return decode(ofJdk.entrySet().stream()
                .filter(region -> !region.getValue().equals(ofShipped.get(region.getKey())))
                .map(region -> region.getKey()
                        + Optional.ofNullable(shippedByRules.get(region.getValue()))
                                .map(" = "::concat)
                                .orElseGet(() -> " : " + region.getValue())
                        + "\n")
                .collect(Collectors.joining()));
    }

    public String encoded() {
        return text;
    }

    public <T> T call(Supplier<T> work) {
        return ScopedValue.where(CHOSEN, this).call(work::get);
    }

    /** The region's rules in the {@link #call} under way. Empty outside one, and for a region that is newer than those. */
    public static Optional<ZoneRules> currentRulesOf(ZoneId region) {
        return CHOSEN.isBound() ? CHOSEN.get().rulesOf(region.getId()) : Optional.empty();
    }

    Optional<ZoneRules> rulesOf(String region) {
        return Optional.ofNullable(ownRules.get(region)).or(() -> shipped(region));
    }

    private static Optional<ZoneRules> shipped(String region) {
        try {
            return Optional.of(ZoneEdition.SHIPPED.of(ZoneId.of(region)).getRules());
        } catch (DateTimeException _) {
            return Optional.empty();
        }
    }

    /** Only what the clocks show, and not which of it is standard time. */
    private static String written(ZoneRules rules) {
        WireOut out = new WireOut();
        out.writeLong(rules.getOffset(Instant.MIN).getTotalSeconds());
        out.writeCount(rules.getTransitions().size());
        for (ZoneOffsetTransition change : rules.getTransitions()) {
            out.writeLong(change.toEpochSecond());
            out.writeLong(change.getOffsetAfter().getTotalSeconds());
        }
        for (ZoneOffsetTransitionRule rule : rules.getTransitionRules()) {
            out.writeCount(rule.getMonth().getValue());
            out.writeLong(rule.getDayOfMonthIndicator());
            out.writeCount(rule.getDayOfWeek() == null ? 0 : rule.getDayOfWeek().getValue());
            out.writeCount(rule.getLocalTime().toSecondOfDay());
            out.writeBoolean(rule.isMidnightEndOfDay());
            out.writeString(rule.getTimeDefinition().name());
            for (ZoneOffset offset : List.of(rule.getStandardOffset(), rule.getOffsetBefore(), rule.getOffsetAfter())) {
                out.writeLong(offset.getTotalSeconds());
            }
        }
        return Base64.getEncoder().encodeToString(out.toBytes());
    }

    private static ZoneRules read(String written) {
        WireIn in = new WireIn(Base64.getDecoder().decode(written));
        ZoneOffset first = readOffset(in);
        List<ZoneOffsetTransition> changes = new ArrayList<>();
        for (int left = in.readCount(); left > 0; left--) {
            ZoneOffset before = changes.isEmpty() ? first : changes.getLast().getOffsetAfter();
            changes.add(ZoneOffsetTransition.of(
                    LocalDateTime.ofEpochSecond(in.readLong(), 0, before), before, readOffset(in)));
        }
        List<ZoneOffsetTransitionRule> yearly = new ArrayList<>();
        while (in.hasMore()) {
            Month month = Month.of(in.readCount());
            int day = (int) in.readLong();
            int weekday = in.readCount();
            yearly.add(ZoneOffsetTransitionRule.of(
                    month,
                    day,
                    weekday == 0 ? null : DayOfWeek.of(weekday),
                    LocalTime.ofSecondOfDay(in.readCount()),
                    in.readBoolean(),
                    TimeDefinition.valueOf(in.readString()),
                    readOffset(in),
                    readOffset(in),
                    readOffset(in)));
        }
        return ZoneRules.of(first, first, List.of(), changes, yearly);
    }

    private static ZoneOffset readOffset(WireIn in) {
        return ZoneOffset.ofTotalSeconds((int) in.readLong());
    }
}
