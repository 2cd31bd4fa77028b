package io.cutline.server.schema;

import io.cutline.core.wire.Codec;
import io.cutline.core.wire.WireOut;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What a handwritten codec writes: the calls to {@link WireOut} in its bytecode, and in that of each method which it passes that to. */
final class Handwriting {
    private static final ClassDesc OUT = ClassDesc.of(WireOut.class.getName());
    private static final ClassDesc CODEC = ClassDesc.of(Codec.class.getName());

    private final List<String> written = new ArrayList<>();
    private final Set<List<Object>> entered = new HashSet<>();

    private Handwriting() {}

    static String of(Class<?> codec) {
        Handwriting handwriting = new Handwriting();
        handwriting.follow(
                ClassDesc.of(codec.getName()),
                "write",
                MethodTypeDesc.of(ConstantDescs.CD_void, OUT, ConstantDescs.CD_Object));
        return String.join(" ", handwriting.written);
    }

    private void follow(ClassDesc owner, String method, MethodTypeDesc type) {
        List<Object> call = List.of(owner, method, type);
        if (owner.equals(OUT) && method.startsWith("write")) {
            written.add(method.substring("write".length()));
        } else if (owner.equals(CODEC) && method.equals("write")) {
            written.add("Value");
        } else if (type.parameterList().contains(OUT) && entered.add(call)) {
            codeOf(owner, method, type).forEach(this::follow);
            entered.remove(call);
        }
    }

    private void follow(CodeElement step) {
        if (step instanceof InvokeInstruction call) {
            follow(call.owner().asSymbol(), call.name().stringValue(), call.typeSymbol());
        } else if (step instanceof InvokeDynamicInstruction lambda) {
            for (Object argument : lambda.bootstrapArgs()) {
                if (argument instanceof DirectMethodHandleDesc body
                        && body.lookupDescriptor().startsWith("(")) {
                    follow(body.owner(), body.methodName(), MethodTypeDesc.ofDescriptor(body.lookupDescriptor()));
                }
            }
        }
    }

    private static List<CodeElement> codeOf(ClassDesc owner, String name, MethodTypeDesc type) {
        String file = owner.descriptorString().replaceFirst("^L(.*);$", "/$1.class");
        try (InputStream bytes = Handwriting.class.getResourceAsStream(file)) {
            return ClassFile.of().parse(bytes.readAllBytes()).methods().stream()
                    .filter(method -> method.methodName().equalsString(name)
                            && method.methodTypeSymbol().equals(type))
                    .flatMap(method -> method.code().stream())
                    .flatMap(code -> code.elementList().stream())
                    .toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
