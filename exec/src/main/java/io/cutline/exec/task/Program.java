package io.cutline.exec.task;

import io.cutline.core.data.Column;
import io.cutline.core.knob.Knob;
import io.cutline.core.wire.Codec;
import io.cutline.core.wire.Since;
import io.cutline.core.wire.WireLevel;
import io.cutline.plan.physical.KeyFilter;
import io.cutline.plan.physical.Step;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The part of a {@link Fragment} that is the same for every run of a statement. A coordinator encodes it once, and a worker decodes it once.
 *
 * <p>Its name is its own encoding, which is a few hundred bytes. So no node can lack a program or have another by the same name, and one
 * for an earlier mapping is simply never named again. It holds no constant of any query. Thread-safe.
 */
public final class Program {
    /** A longer one is not kept. So all that a process keeps take a few megabytes at most. */
    private static final Knob MOST_BYTES = new Knob("program.most_bytes", 1024, 64);

    private static final Recent<Program> MADE = new Recent<>(512);
    private static final Recent<Program> READ = new Recent<>(512);

    /** @param steps absent if they have constants, and so come with each call */
    @Since(9)
    public record Outline(
            Fragment.Goal goal,
            Fragment.Target target,
            List<Column> columns,
            List<Integer> output,
            List<KeyFilter> keys,
            Optional<KeyFilter> late,
            Optional<List<Step>> steps) {}

    private final Outline outline;
    private final byte[] bytes;
    private final int level = WireLevel.ofProcess().inForce();
    private volatile MisfitCheck misfitCheck;

    private Program(Outline outline, byte[] bytes) {
        this.outline = outline;
        this.bytes = bytes;
    }

    static Program of(Fragment fragment) {
        boolean hasConstants = false;
        for (Step step : fragment.steps()) {
            hasConstants |= step.hasConstants();
        }
        Outline outline = new Outline(
                fragment.goal(),
                fragment.target(),
                fragment.scan().columns(),
                fragment.scan().output(),
                fragment.keys(),
                fragment.late(),
                hasConstants ? Optional.empty() : Optional.of(fragment.steps()));
        int hash = fragment.outlineHash();
        int level = WireLevel.ofProcess().inForce();
        Program known = MADE.find(hash, program -> program.level == level && program.outline.equals(outline));
        return known != null
                ? known
                : new Program(outline, Codec.of(Outline.class).encode(outline)).keptIn(MADE, hash);
    }

    static Program named(byte[] bytes) {
        int hash = Arrays.hashCode(bytes);
        Program known = READ.find(hash, program -> Arrays.equals(program.bytes, bytes));
        return known != null ? known : new Program(Codec.of(Outline.class).decode(bytes), bytes).keptIn(READ, hash);
    }

    /** For a fragment that came whole, and is only run. */
    static Program unnamed() {
        return new Program(null, new byte[0]);
    }

    private Program keptIn(Recent<Program> recent, int hash) {
        if (bytes.length <= MOST_BYTES.value()) {
            recent.add(hash, this);
        }
        return this;
    }

    Outline outline() {
        return outline;
    }

    byte[] name() {
        return bytes;
    }

    /** For one of its calls. */
    MisfitCheck misfitCheck(Fragment fragment) {
        MisfitCheck known = misfitCheck;
        if (known == null || !known.suitsCall(fragment)) {
            known = new MisfitCheck(fragment);
            misfitCheck = known;
        }
        return known;
    }
}
