package io.cutline.core.expr.eval;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.SqlArray;
import io.cutline.core.data.Type;
import io.cutline.core.expr.Expr;
import io.cutline.core.expr.eval.RowFunction.Body;
import io.cutline.core.expr.value.JsonOutput;
import io.cutline.core.expr.value.JsonText;
import io.cutline.core.expr.value.Jsonb;
import java.util.Optional;

/** The operators and functions on JSON. */
final class JsonFunctions {
    private JsonFunctions() {}

    static Optional<Body> find(Expr.Call call) {
        Body body = switch (call.op()) {
            case JSON_PART ->
                a -> switch (a.get(1)) {
                    case String name -> JsonText.member(a.text(0), name);
                    case SqlArray path -> JsonText.path(a.text(0), path);
                    default ->
                        call.type() == Type.JSONB
                                ? Jsonb.element(a.text(0), a.whole(1))
                                : JsonText.element(a.text(0), a.whole(1));
                };
            case JSON_TEXT -> a -> JsonText.text(a.text(0));
            case TO_JSON ->
                a -> JsonOutput.write(
                        a.get(0),
                        JsonOutput.Form.valueOf(a.text(1)),
                        a.count() > 2 ? " " : "",
                        a.count() > 2 ? a.text(2) : "",
                        a);
            case JSONB_CONTAINS -> a -> Jsonb.contains(a.text(0), a.text(1));
            case JSONB_HAS -> a -> Jsonb.has(a.text(0), a.text(1));
            case JSON_TYPEOF -> a -> JsonText.kind(a.text(0));
            case JSON_ARRAY_LENGTH -> a -> arrayLength(a.text(0));
            default -> null;
        };
        return Optional.ofNullable(body);
    }

    private static long arrayLength(String json) {
        long length = JsonText.length(json);
        if (length < 0) {
            throw ErrorCode.BAD_REQUEST.error("cannot get array length of a non-array");
        }
        return length;
    }
}
