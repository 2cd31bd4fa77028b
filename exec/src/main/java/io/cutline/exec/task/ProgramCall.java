package io.cutline.exec.task;

import io.cutline.core.expr.Expr;
import io.cutline.core.memory.MemoryAccount;
import io.cutline.core.wire.Codec;
import io.cutline.core.wire.Since;
import io.cutline.core.wire.WireIn;
import io.cutline.core.wire.WireLevel;
import io.cutline.core.wire.WireOut;
import io.cutline.exec.operator.ConciseTable;
import io.cutline.exec.operator.JoinTable;
import io.cutline.plan.physical.Step;
import io.cutline.shard.ScanSpec;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A fragment as it travels from wire level 9 on: a {@link Program}'s name, and then only this run's constants, keys and tables. */
@Since(9)
public record ProgramCall(Program program, Fragment fragment) {
    /** Stands where a whole fragment has the count of its fields. */
    private static final int MARK = 0;

    /** What most calls have none of. */
    @Since(9)
    public record Extras(
            List<Step> steps,
            List<ScanSpec.BloomPredicate> bloomPredicates,
            Optional<Double> share,
            Map<Integer, JoinTable> tables,
            Map<Integer, ConciseTable> conciseTables,
            Optional<Expr.Literal> bound,
            int filterBatches) {
        static final Extras NONE =
                new Extras(List.of(), List.of(), Optional.empty(), Map.of(), Map.of(), Optional.empty(), 0);
    }

    private static final Codec<Expr> FILTERS = Codec.of(Expr.class);
    private static final Codec<ByNumbers> NUMBERS = Codec.of(ByNumbers.class);
    private static final Codec<Extras> EXTRAS = Codec.of(Extras.class);

    public static final Codec<ProgramCall> CODEC = new Codec<>() {
        @Override
        public void write(WireOut out, ProgramCall call) {
            Fragment fragment = call.fragment;
            assert fragment.scan().terms().isEmpty();
            out.writeCount(MARK);
            out.writeBytes(call.program.name());
            FILTERS.write(out, fragment.scan().filter());
            out.writeBoolean(fragment.numbers().isPresent());
            if (fragment.numbers().isPresent()) {
                NUMBERS.write(out, fragment.numbers().get());
            }
            Extras extras = new Extras(
                    call.program.outline().steps().isPresent() ? List.of() : fragment.steps(),
                    fragment.scan().bloomPredicates(),
                    fragment.scan().share(),
                    fragment.tables(),
                    fragment.conciseTables(),
                    fragment.bound(),
                    fragment.filterBatches());
            boolean hasExtras = !Extras.NONE.equals(extras);
            out.writeBoolean(hasExtras);
            if (hasExtras) {
                EXTRAS.write(out, extras);
            }
        }

        @Override
        public ProgramCall read(WireIn in) {
            in.readCount();
            Program program = Program.named(in.readBytes());
            Expr filter = FILTERS.read(in);
            Optional<ByNumbers> numbers = in.readBoolean() ? Optional.of(NUMBERS.read(in)) : Optional.empty();
            Extras extras = in.readBoolean() ? EXTRAS.read(in) : Extras.NONE;
            Program.Outline outline = program.outline();
            return new ProgramCall(
                    program,
                    new Fragment(
                            outline.goal(),
                            outline.target(),
                            new ScanSpec(
                                    outline.columns(),
                                    filter,
                                    List.of(),
                                    extras.bloomPredicates,
                                    outline.output(),
                                    extras.share),
                            outline.keys(),
                            extras.tables,
                            outline.steps().orElse(extras.steps),
                            outline.late(),
                            extras.bound,
                            extras.conciseTables,
                            numbers,
                            extras.filterBatches));
        }
    };

    /** As {@link Packed#of}, in the form that the level in force allows. */
    public static Packed pack(Fragment fragment, MemoryAccount memory) {
        return WireLevel.allows(9)
                ? Packed.of(CODEC, new ProgramCall(Program.of(fragment), fragment), memory)
                : Packed.of(Codec.of(Fragment.class), fragment, memory);
    }

    /** Takes either form. */
    static ProgramCall unpack(Packed packed) {
        if (packed.beginsWith(MARK)) {
            return packed.unpack(ProgramCall.class);
        }
        Fragment fragment = packed.unpack(Fragment.class);
        return new ProgramCall(Program.unnamed(), fragment);
    }
}
