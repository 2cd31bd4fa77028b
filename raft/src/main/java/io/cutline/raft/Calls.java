package io.cutline.raft;

import io.cutline.core.rpc.Rpc;
import io.cutline.core.wire.Added;
import io.cutline.core.wire.Since;
import io.cutline.core.wire.Tag;
import io.cutline.raft.recovery.Machine;
import io.cutline.raft.recovery.RecoveryGate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.zip.CRC32C;

/** The calls that carry Ratis's messages, which travel in its own encoding. */
final class Calls {
    /** @param incumbent the only nonce under which the receiver may vote */
    public record Encoded(
            UUID group, byte[] message, @Added(tag = 0) Optional<Long> incumbent) {}

    /** @param previousWriter while a learner's place is being sought, the {@link CommittedEntries#writerOf} the entry before these */
    public record Append(
            UUID group,
            long term,
            RecoveryGate.Pass pass,
            byte[] message,
            @Added(tag = 0, skippable = true) Optional<UUID> previousWriter) {}

    public sealed interface AppendReply {
        /** @param wantsSnapshot see {@link Machine#wantsSnapshot} */
        @Tag(0)
        record Answered(
                byte[] message,
                long appliedIndex,

                @Since(value = 10, early = true) @Added(tag = 0, skippable = true)
                boolean wantsSnapshot)
                implements AppendReply {}

        @Tag(1)
        record Refused(RecoveryGate.Refusal refusal) implements AppendReply {}

        /** To a ping: alive, and still working on something earlier. */
        @Tag(2)
        record Busy() implements AppendReply {}
    }

    /** One stretch of one file of a snapshot. */
    public record Piece(String file, long offset, byte[] bytes, long checksum) {}

    /** A group's files are many and mostly small, so one call carries as many pieces as fit. */
    public record Pieces(UUID group, long term, UUID transfer, List<Piece> pieces) {}

    /** @param configuration the log entry that names the voters, since the log that held it is replaced */
    public record Install(
            UUID group,
            long term,
            UUID transfer,
            Machine.Position position,
            Map<String, Long> sizes,
            byte[] configuration) {}

    static final Rpc<Encoded, byte[]> VOTE = Rpc.of("raft.vote", Rpc.Lane.CONTROL, Encoded.class, byte[].class);
    static final Rpc<Encoded, byte[]> STAND = Rpc.of("raft.stand", Rpc.Lane.CONTROL, Encoded.class, byte[].class);
    static final Rpc<Append, AppendReply> APPEND =
            Rpc.of("raft.append", Rpc.Lane.WRITE, Append.class, AppendReply.class);
    /** An empty append, sent while the leader waits for the reply to something larger. */
    static final Rpc<Append, AppendReply> PING = Rpc.of("raft.ping", Rpc.Lane.CONTROL, Append.class, AppendReply.class);

    static final Rpc<Pieces, Rpc.Empty> PIECES = Rpc.of("raft.pieces", Rpc.Lane.BULK, Pieces.class, Rpc.Empty.class);
    static final Rpc<Install, Rpc.Empty> INSTALL =
            Rpc.of("raft.install", Rpc.Lane.BULK, Install.class, Rpc.Empty.class);

    private Calls() {}

    static long checksum(byte[] bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return crc.getValue();
    }
}
