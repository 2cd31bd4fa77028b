package io.cutline.core.expr.value;

import com.google.common.collect.Sets;
import java.time.DayOfWeek;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneRules;
import java.time.zone.ZoneRulesProvider;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.threeten.bp.Instant;

/**
 * Gives {@code java.time} the time zone rules that come with this build, under ids of their own, beside the JDK's. They decide what
 * instant a logged document has, so newer ones must come as another {@link ZoneEdition}.
 */
final class ShippedZoneRules extends ZoneRulesProvider {
    static final String PREFIX = "cutline~";

    /** The library leaves these out. */
    private static final Set<String> ALSO_IN_ETC = Set.of("UTC", "GMT", "GMT0");

    private static final Set<String> REGIONS =
            Set.copyOf(Sets.union(org.threeten.bp.zone.ZoneRulesProvider.getAvailableZoneIds(), ALSO_IN_ETC));

    static {
        registerProvider(new ShippedZoneRules());
    }

    private ShippedZoneRules() {}

    /** Throws DateTimeException if there is no such region. */
    static ZoneId region(String name) {
        return ZoneId.of(PREFIX + name);
    }

    @Override
    protected Set<String> provideZoneIds() {
        return REGIONS.stream().map(PREFIX::concat).collect(Collectors.toSet());
    }

    private static String listed(String id) {
        String name = id.substring(PREFIX.length());
        return ALSO_IN_ETC.contains(name) ? "Etc/" + name : name;
    }

    @Override
    protected NavigableMap<String, ZoneRules> provideVersions(String id) {
        return new TreeMap<>(Map.of(
                org.threeten.bp.zone.ZoneRulesProvider.getVersions(listed(id)).lastKey(), provideRules(id, false)));
    }

    @Override
    protected ZoneRules provideRules(String id, boolean forCaching) {
        var rules = org.threeten.bp.zone.ZoneRulesProvider.getRules(listed(id), false);
        ZoneOffset first = offset(rules.getOffset(Instant.MIN));
        ZoneOffset standard = first;
        List<ZoneOffsetTransition> ofStandard = new ArrayList<>();
        List<ZoneOffsetTransition> ofClocks = new ArrayList<>();
        for (var change : rules.getTransitions()) {
            ofClocks.add(transition(
                    change.toEpochSecond(), offset(change.getOffsetBefore()), offset(change.getOffsetAfter())));
            // The library lists only changes of the clocks. Nothing here asks what is standard time between those.
            ZoneOffset next = offset(rules.getStandardOffset(change.getInstant()));
            if (!next.equals(standard)) {
                ofStandard.add(transition(change.toEpochSecond(), standard, next));
                standard = next;
            }
        }
        return ZoneRules.of(
                first,
                first,
                ofStandard,
                ofClocks,
                rules.getTransitionRules().stream()
                        .map(ShippedZoneRules::yearly)
                        .toList());
    }

    private static ZoneOffsetTransition transition(long second, ZoneOffset before, ZoneOffset after) {
        return ZoneOffsetTransition.of(LocalDateTime.ofEpochSecond(second, 0, before), before, after);
    }

    private static ZoneOffsetTransitionRule yearly(org.threeten.bp.zone.ZoneOffsetTransitionRule rule) {
        return ZoneOffsetTransitionRule.of(
                Month.of(rule.getMonth().getValue()),
                rule.getDayOfMonthIndicator(),
                rule.getDayOfWeek() == null
                        ? null
                        : DayOfWeek.of(rule.getDayOfWeek().getValue()),
                LocalTime.ofSecondOfDay(rule.getLocalTime().toSecondOfDay()),
                rule.isMidnightEndOfDay(),
                ZoneOffsetTransitionRule.TimeDefinition.valueOf(
                        rule.getTimeDefinition().name()),
                offset(rule.getStandardOffset()),
                offset(rule.getOffsetBefore()),
                offset(rule.getOffsetAfter()));
    }

    private static ZoneOffset offset(org.threeten.bp.ZoneOffset offset) {
        return ZoneOffset.ofTotalSeconds(offset.getTotalSeconds());
    }
}
