package io.cutline.core.wire;

import java.util.Arrays;

/** A value of a sealed type is the {@link Tag} of its case, then that case's encoding. */
final class SealedCodec implements Codec<Object> {
    private record Case(int tag, Class<?> type, Codec<Object> codec) {}

    private final Class<?> type;
    private final Case[] cases;
    private final Case[] byTag;

    SealedCodec(Class<?> type) {
        this.type = type;
        cases = Tags.cases(type).entrySet().stream()
                .map(each -> new Case(each.getKey(), each.getValue(), DerivedCodecs.of(each.getValue())))
                .toArray(Case[]::new);
        byTag = new Case[cases[cases.length - 1].tag() + 1];
        Arrays.stream(cases).forEach(each -> byTag[each.tag()] = each);
    }

    @Override
    public void write(WireOut out, Object value) {
        int i = 0;
        while (!cases[i].type().isInstance(value)) {
            i++;
        }
        out.writeCount(cases[i].tag());
        cases[i].codec().write(out, value);
    }

    @Override
    public Object read(WireIn in) {
        return Tags.lookUp(in.readCount(), byTag, type).codec().read(in);
    }
}
