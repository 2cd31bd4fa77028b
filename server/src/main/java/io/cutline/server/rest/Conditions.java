package io.cutline.server.rest;

import io.cutline.core.ErrorCode;
import io.cutline.shard.Write;
import java.math.BigInteger;
import java.util.Optional;
import java.util.function.Function;

/** What a write requires of the document that it meets. It has at most one of the two. */
record Conditions(Optional<Write.Expected> expected, Optional<Write.External> external) {
    static final String IF_SEQ_NO = "if_seq_no";
    static final String IF_TERM = "if_primary_term";
    static final String VERSION = "version";
    static final String VERSION_TYPE = "version_type";

    /** The version that OpenSearch's high-level client sends with every create. */
    private static final String IF_ABSENT = "-4";

    static final Conditions NONE = new Conditions(Optional.empty(), Optional.empty());

    /** @param given looks up a parameter of a request, or a key of a bulk's action */
    static Conditions of(Action action, Function<String, Optional<String>> given) {
        Optional<Long> seqNo = given.apply(IF_SEQ_NO).map(text -> count(IF_SEQ_NO, text));
        Optional<Long> term = given.apply(IF_TERM).map(text -> count(IF_TERM, text));
        if (seqNo.isPresent() != term.isPresent()) {
            throw ErrorCode.BAD_REQUEST.error("if_seq_no and if_primary_term must be given together");
        }
        Optional<String> version =
                given.apply(VERSION).filter(text -> action != Action.CREATE || !text.equals(IF_ABSENT));
        Optional<Write.External> external = external(version, given.apply(VERSION_TYPE));
        if (seqNo.isPresent() && external.isPresent()) {
            throw ErrorCode.BAD_REQUEST.error("if_seq_no cannot be used with a version");
        }
        return new Conditions(seqNo.map(number -> new Write.Expected(number, term.orElseThrow())), external);
    }

    private static Optional<Write.External> external(Optional<String> version, Optional<String> type) {
        return switch (type.orElse("internal")) {
            case "internal" -> {
                if (version.isPresent()) {
                    throw ErrorCode.BAD_REQUEST.error(
                            "version needs version_type external or external_gte; otherwise use if_seq_no");
                }
                yield Optional.empty();
            }
            case "external", "external_gt" -> Optional.of(new Write.External(required(version), false));
            case "external_gte" -> Optional.of(new Write.External(required(version), true));
            default ->
                throw ErrorCode.BAD_REQUEST.error(
                        "version_type must be internal, external or external_gte, but is [", type.orElseThrow(), "]");
        };
    }

    private static long required(Optional<String> version) {
        return count(VERSION, version.orElseThrow(() -> ErrorCode.BAD_REQUEST.error("version_type needs a version")));
    }

    static long count(String name, String text) {
        if (!text.matches("\\d{1,19}") || new BigInteger(text).bitLength() >= Long.SIZE) {
            throw ErrorCode.BAD_REQUEST.error(
                    name, " must be a whole number that is not negative, but is [", text, "]");
        }
        return Long.parseLong(text);
    }
}
