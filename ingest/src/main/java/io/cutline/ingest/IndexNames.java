package io.cutline.ingest;

import io.cutline.core.ErrorCode;
import java.util.List;

/** What a client says in place of an index. A form that is not served is refused, and never taken for a name that nothing has. */
public final class IndexNames {
    private static final int MOST = 1024;

    private IndexNames() {}

    /** Names and patterns, from a list with commas. */
    public static List<String> split(String given) {
        List<String> names = List.of((given.equals("_all") ? "*" : given).split(",", MOST + 1));
        if (names.size() > MOST) {
            throw ErrorCode.BAD_REQUEST.error("a search may list ", MOST, " names");
        } else if (given.contains("<") || given.contains(":")) {
            throw ErrorCode.BAD_REQUEST.error(
                    "date math and other clusters are not supported: name the indices of [", given, "]");
        } else if (names.contains("_all")) {
            throw ErrorCode.BAD_REQUEST.error("_all must stand alone: use * in a list");
        }
        return names;
    }

    /** For a request that takes one index or alias. */
    public static String requireOne(String given) {
        List<String> names = split(given);
        if (names.size() > 1 || names.getFirst().contains("*")) {
            throw ErrorCode.BAD_REQUEST.error(
                    "this request takes one name, and no pattern or list such as [", given, "]");
        }
        return given;
    }
}
