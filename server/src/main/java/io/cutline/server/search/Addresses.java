package io.cutline.server.search;

import com.google.common.net.InetAddresses;
import com.google.common.primitives.Ints;
import io.cutline.core.data.Type;
import java.util.ArrayList;
import java.util.List;

/** An {@code ip} is kept as it was written, and {@code ::ffff:10.0.0.1} and {@code ::ffff:a00:1} are the address 10.0.0.1. */
final class Addresses {
    private Addresses() {}

    /** A text that sorts as the address does: all its groups, each with four digits. */
    static Sql sortKey(Sql address) {
        Sql groups = Sql.of(
                "CASE WHEN strpos(?, ':') = 0 THEN '0:0:0:0:0:ffff:' || ?"
                        + " ELSE replace(lower(btrim(?, '[]')), '::', ':' || repeat('0:', 8 - regexp_count(?, ':'))) END",
                address,
                address,
                address,
                address);
        return Sql.of(
                "regexp_replace('0000' || regexp_replace(?, '[:.]', ':0000', 'g'), ?, ?, 'g')",
                groups,
                Sql.text("[0-9a-f]*([0-9a-f]{4})"),
                Sql.text("\\1"));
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
