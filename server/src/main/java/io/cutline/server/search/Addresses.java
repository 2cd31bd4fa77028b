package io.cutline.server.search;

import com.google.common.net.InetAddresses;
import com.google.common.primitives.Ints;
import io.cutline.core.data.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** An {@code ip} is kept as it was written, and {@code ::ffff:10.0.0.1} and {@code ::ffff:a00:1} are the address 10.0.0.1. */
final class Addresses {
    /** The two hexadecimal digits of each byte, in turn. */
    private static final String BYTES =
            IntStream.range(0, 256).mapToObj("%02x"::formatted).collect(Collectors.joining());

    private Addresses() {}

    /** A text that is the same for every spelling, and sorts as the address does: all eight groups, each with four digits. */
    static Sql keyOf(Sql address) {
        Sql bare = Sql.of("lower(btrim(?, '[]'))", address);
        Sql inHex = Sql.of(
                "CASE WHEN strpos(?, '.') = 0 THEN ? ELSE rtrim(?, '0123456789.') || ? END",
                address,
                bare,
                bare,
                twoGroups(Sql.of("split_part(?, ':', -1)", bare)));
        Sql groups = Sql.of(
                "replace(?, '::', ':' || repeat('0:', 8 - regexp_count(?, ':') - least(strpos(?, '.'), 1)))",
                inHex,
                address,
                address);
        return Sql.of(
                "CASE WHEN strpos(?, ':') = 0 THEN '0000:0000:0000:0000:0000:ffff:' || ?"
                        + " ELSE regexp_replace('0000' || replace(?, ':', ':0000'), ?, ?, 'g') END",
                address,
                twoGroups(address),
                groups,
                Sql.text("[0-9a-f]*([0-9a-f]{4})"),
                Sql.text("\\1"));
    }

    private static Sql twoGroups(Sql dotted) {
        Sql[] bytes = IntStream.rangeClosed(1, 4)
                .mapToObj(place -> Sql.of(
                        "substr(?, 2 * CAST(split_part(?, '.', ?) AS integer) + 1, 2)",
                        Sql.text(BYTES),
                        dotted,
                        Sql.number(place)))
                .toArray(Sql[]::new);
        return Sql.of("? || ? || ':' || ? || ?", bytes);
    }

    /** The shortest spelling of what {@link #keyOf} gave. */
    static String spellingOf(String key) {
        return InetAddresses.toAddrString(InetAddresses.forString(key));
    }

    static Sql isAnyOf(Field field, List<String> terms) {
        List<String> spellings = new ArrayList<>(terms);
        for (String term : terms) {
            if (term.contains("/")) {
                field.requireOrder();
            } else if (!term.matches("[0-9.]+") || !InetAddresses.isInetAddress(term)) {
                throw field.misfit(term);
            }
            int bits = Ints.fromByteArray(InetAddresses.forString(term).getAddress());
            String hex = "%x:%x".formatted(bits >>> Short.SIZE, bits & 0xFFFF);
            // Two colons may stand for either half that is zero, or for both.
            for (String tail : List.of(
                    term, hex, hex.replaceFirst("^0:", ":"), hex.replaceFirst(":0$", "::"), bits == 0 ? ":" : hex)) {
                spellings.add("mapped " + tail);
            }
        }
        return field.anyValue(value -> Sql.of(
                "CASE WHEN strpos(?, ':') = 0 THEN ? ELSE regexp_replace(regexp_replace(lower(btrim(?, '[]')), ?, ?, 'g'), ?, 'mapped ') END = ANY (?)",
                value,
                value,
                value,
                Sql.text("(^|[:.])0+([0-9a-f])"),
                Sql.text("\\1\\2"),
                Sql.text("^(0:0:0:0:0:|[0:]*::[0:]*)ffff:"),
                Sql.array(Type.TEXT, spellings.stream().distinct().toList())));
    }
}
