package io.cutline.core.expr.value;

import static io.cutline.core.expr.value.Intervals.SECOND;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.data.Interval;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneRules;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds a time zone by any of the names that PostgreSQL takes. The rules of the regions are those that {@link ZoneEdition#SHIPPED come with the build}. */
public final class Zones {
    private static final int MAX_NAME_LENGTH = 255;
    private static final Pattern HOURS = Pattern.compile(" *+[-+]?(?:\\d++\\.?+\\d*+|\\.\\d++)");
    private static final Pattern INTERVAL = Pattern.compile("interval *+'([^']*+)'", Pattern.CASE_INSENSITIVE);

    /** The abbreviations in wide use, each with the one offset that PostgreSQL gives it. */
    private static final String ABBREVIATED = """
            -10:00 HST, -09:00 AKST, -08:00 PST AKDT, -07:00 MST PDT, -06:00 CST MDT, -05:00 EST CDT COT PET,
            -04:00 AST EDT, -03:30 NST, -03:00 ADT BRT, -02:30 NDT, +00:00 UTC UCT UT GMT Z ZULU WET,
            +01:00 CET MET MEZ BST WAT, +02:00 CEST MEST MESZ EET IST SAST, +03:00 EEST EAT IDT, +05:00 PKT, +05:45 NPT,
            +07:00 ICT, +08:00 HKT AWST MYT PHT, +09:00 JST KST, +09:30 ACST, +10:00 AEST, +10:30 ACDT, +11:00 AEDT,
            +12:00 NZST, +13:00 NZDT""";

    /** The other abbreviations that PostgreSQL knows. The offsets of many have changed over the years. */
    private static final Set<String> RARE = Set.of("""
            ACSST ACT ACWST AESST AFT ALMST ALMT AMST AMT ANAST ANAT ARST ART AWSST AZOST AZOT AZST AZT BDST BDT BNT
            BORT BOT BRA BRST BTT CADT CAST CCT CETDST CHADT CHAST CHUT CKT CLST CLT CXT DAVT DDUT EASST EAST EETDST
            EGST EGT FET FJST FJT FKST FKT FNST FNT GALT GAMT GEST GET GFT GILT GYT IOT IRKST IRKT IRT JAYT KDT KGST KGT
            KOST KRAST KRAT LHDT LHST LIGT LINT LKT MAGST MAGT MART MAWT METDST MHT MMT MPT MSD MSK MUST MUT MVT NFT
            NOVST NOVT NUT NZT OMSST OMST PETST PETT PGT PKST PMDT PMST PONT PWT PYST PYT RET SADT SCT SGT TAHT TFT TJT
            TKT TMT TOT TRUT TVT ULAST ULAT UYST UYT UZST UZT VET VLAST VLAT VOLT VUT WADT WAKT WAST WDT WETDST WFT WGST
            WGT XJT YAKST YAKT YAPT YEKST YEKT""".split("\\s+", -1));

    /** The names of the time zone database that the JDK leaves out, each with one that has the same rules. */
    private static final Map<String, String> ALIASES =
            Map.of("EST", "Etc/GMT+5", "MST", "Etc/GMT+7", "HST", "Etc/GMT+10", "ROC", "Asia/Taipei");

    /** Both by the name in upper case. */
    private static final Map<String, Zone> ABBREVIATIONS = new HashMap<>();

    private static final Map<String, String> REGIONS = new HashMap<>();

    static {
        for (String group : ABBREVIATED.split(",\\s+", -1)) {
            String[] words = group.split(" ", -1);
            for (int i = 1; i < words.length; i++) {
                ABBREVIATIONS.put(
                        words[i], new Zone(words[i], ZoneOffset.of(words[0]).getTotalSeconds()));
            }
        }
        ZoneId.getAvailableZoneIds().stream()
                .filter(id -> !id.startsWith(ShippedZoneRules.PREFIX))
                .forEach(id -> REGIONS.put(id.toUpperCase(Locale.ROOT), id));
        ALIASES.keySet().forEach(id -> REGIONS.put(id, id));
    }

    private static final Map<String, Zone> USED_REGIONS = new ConcurrentHashMap<>();

    private Zones() {}

    /** A value of the setting {@code TimeZone}: hours east of Greenwich, an interval, a region or a POSIX zone. */
    public static Zone ofSetting(String value) {
        Matcher interval = INTERVAL.matcher(value);
        if (interval.matches()) {
            return east(seconds(IntervalText.parse(interval.group(1))));
        } else if (HOURS.matcher(value).matches()) {
            return east((long) (Double.parseDouble(value) * 3600));
        }
        return regionOrPosix(value).orElseThrow(() -> unknown(value));
    }

    /** The zone of {@code AT TIME ZONE}, or of a timestamp's text: an abbreviation, a region or a POSIX zone. */
    public static Zone named(String name) {
        return find(name).orElseThrow(() -> missing(name));
    }

    public static Optional<ZoneOffset> offsetOf(String abbreviation) {
        return Optional.ofNullable(ABBREVIATIONS.get(abbreviation))
                .map(zone -> ZoneOffset.ofTotalSeconds((int) zone.offsetSeconds(0)));
    }

    public static Optional<Zone> find(String name) {
        return Optional.ofNullable(ABBREVIATIONS.get(name.toUpperCase(Locale.ROOT)))
                .or(() -> regionOrPosix(name));
    }

    /**
     * The text for which {@link #named} gives a session's zone. The region CET has summer time and the abbreviation CET has
     * none, so such a region is written after a colon, as in POSIX.
     */
    public static String unambiguousName(Zone zone) {
        return (ABBREVIATIONS.containsKey(zone.name()) ? ":" : "") + zone.name();
    }

    /** The zone that is so far east of Greenwich. */
    public static Zone of(Interval offset) {
        return new Zone("", seconds(offset));
    }

    private static long seconds(Interval offset) {
        if (offset.months() != 0 || offset.days() != 0) {
            throw ErrorCode.BAD_REQUEST.error("an interval that is a time zone must not include months or days");
        }
        return offset.micros() / SECOND;
    }

    /** Named as PostgreSQL names it: {@code <+05:30>-05:30}. */
    private static Zone east(long seconds) {
        String iso = TimeText.appendOffset(new StringBuilder(), seconds).toString();
        return PosixZone.parse("<" + iso + ">" + (seconds < 0 ? "+" : "-") + iso.substring(1))
                .orElseThrow(() -> ErrorCode.BAD_REQUEST.error("the offset from UTC is out of range"));
    }

    private static Optional<Zone> regionOrPosix(String name) {
        if (name.length() > MAX_NAME_LENGTH) {
            return Optional.empty();
        }
        String id = REGIONS.get(name.substring(name.startsWith(":") ? 1 : 0).toUpperCase(Locale.ROOT));
        return id == null
                ? PosixZone.parse(name)
                : Optional.ofNullable(USED_REGIONS.computeIfAbsent(id, Zones::region));
    }

    /** Null for one that only a newer JDK has. */
    private static Zone region(String id) {
        ZoneRules rules;
        try {
            rules = ZoneEdition.SHIPPED.of(ZoneId.of(id, ALIASES)).getRules();
        } catch (DateTimeException _) {
            return null;
        }
        if (rules.isFixedOffset()) {
            return new Zone(id, rules.getOffset(Instant.EPOCH).getTotalSeconds());
        }
        return new Zone(id, new RegionOffsets(rules));
    }

    /** A region's clocks are always within a day of UTC. Those of a zone that is given by its offset may be almost a week from it. */
    public static boolean isRegion(String name) {
        return REGIONS.containsKey(name.toUpperCase(Locale.ROOT));
    }

    static boolean isRareAbbreviation(String name) {
        return RARE.contains(name.toUpperCase(Locale.ROOT));
    }

    /** The error for a name that {@link #find} does not know. */
    static CutlineException missing(String name) {
        return isRareAbbreviation(name)
                ? ErrorCode.UNSUPPORTED.error(
                        "the abbreviation ", name, " is not supported: name a region or an offset")
                : unknown(name);
    }

    private static CutlineException unknown(String name) {
        return ErrorCode.BAD_REQUEST.error("time zone \"", name, "\" not recognized");
    }
}
