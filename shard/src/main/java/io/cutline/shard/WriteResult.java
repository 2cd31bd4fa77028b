package io.cutline.shard;

import io.cutline.core.ErrorCode;
import io.cutline.core.wire.Tag;
import java.util.Optional;

/** What became of one write. Only {@link Applied} changed a document. */
public sealed interface WriteResult {
    /** Whether its status is 429 or 5xx, after which clients send a write again. */
    default boolean invitesResend() {
        return this instanceof Failed failed && failed.code().httpStatus() >= ErrorCode.OVERLOADED.httpStatus();
    }

    enum Effect {
        @Tag(0)
        CREATED,
        @Tag(1)
        UPDATED,
        @Tag(2)
        DELETED
    }

    @Tag(0)
    record Applied(Effect effect, Version version) implements WriteResult {}

    /** A delete found no document. It names the delete that is remembered, if any: an earlier one, or itself. */
    @Tag(1)
    record NothingToDelete(Optional<Version> deleted) implements WriteResult {}

    /** An update found its values there already. The document keeps this version. */
    @Tag(80)
    record Unchanged(Version version) implements WriteResult {}

    /** A code with a 4xx status means not applied; one with a 5xx status means unknown. */
    @Tag(2)
    record Failed(ErrorCode code, String reason) implements WriteResult {}
}
