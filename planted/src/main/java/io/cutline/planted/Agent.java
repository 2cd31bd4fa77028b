package io.cutline.planted;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.instrument.ClassDefinition;
import java.lang.instrument.Instrumentation;
import java.lang.instrument.UnmodifiableClassException;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/** {@code -javaagent:cutline-planted.jar=NAME}. A bug that cannot be planted keeps the JVM from starting. */
public final class Agent {
    private Agent() {}

    public static void premain(String name, Instrumentation jvm)
            throws IOException, ClassNotFoundException, UnmodifiableClassException {
        jvm.redefineClasses(plant(PlantedBug.named(name).standIns).toArray(ClassDefinition[]::new));
        System.err.println("planted the bug " + name);
    }

    /** The classes that these stand-ins change, as they are afterwards. */
    static List<ClassDefinition> plant(List<Class<?>> standIns) throws IOException {
        Map<Class<?>, byte[]> changed = new LinkedHashMap<>();
        for (Method standIn : standIns.stream()
                .flatMap(type -> Stream.of(type.getDeclaredMethods()))
                .toList()) {
            if (standIn.isAnnotationPresent(StandIn.class)) {
                for (Class<?> caller : standIn.getAnnotation(StandIn.class).in()) {
                    redirectInNest(caller, standIn, changed);
                }
            }
        }
        List<ClassDefinition> definitions = new ArrayList<>();
        changed.forEach((caller, bytes) -> definitions.add(new ClassDefinition(caller, bytes)));
        return definitions;
    }

    private static void redirectInNest(Class<?> caller, Method standIn, Map<Class<?>, byte[]> changed)
            throws IOException {
        if (!Modifier.isPublic(standIn.getModifiers())
                && !standIn.getDeclaringClass().getPackageName().equals(caller.getPackageName())) {
            throw new IllegalStateException(standIn + " must be public, or move to the package of " + caller);
        }
        boolean found = false;
        for (Class<?> member : caller.getNestMembers()) {
            Optional<byte[]> bytes = redirect(changed.getOrDefault(member, bytesOf(member)), standIn);
            bytes.ifPresent(redirected -> changed.put(member, redirected));
            found |= bytes.isPresent();
        }
        if (!found) {
            throw new IllegalStateException(caller + " no longer makes the call that " + standIn + " replaces");
        }
    }

    /** Empty if the class makes no such call. */
    private static Optional<byte[]> redirect(byte[] bytes, Method standIn) {
        ClassDesc owner = standIn.getDeclaringClass().describeConstable().orElseThrow();
        MethodTypeDesc type = MethodType.methodType(standIn.getReturnType(), standIn.getParameterTypes())
                .describeConstable()
                .orElseThrow();
        String method = standIn.getAnnotation(StandIn.class).method();
        AtomicBoolean found = new AtomicBoolean();
        ClassFile format = ClassFile.of();
        byte[] changed = format.transformClass(
                format.parse(bytes),
                ClassTransform.transformingMethodBodies(model -> isPartOf(model, method), (code, element) -> {
                    if (element instanceof InvokeInstruction call
                            && call.name().equalsString(standIn.getName())
                            && call.typeSymbol()
                                    .insertParameterTypes(0, call.owner().asSymbol())
                                    .equals(type)) {
                        found.set(true);
                        code.invokestatic(owner, standIn.getName(), type);
                    } else {
                        code.with(element);
                    }
                }));
        return found.get() ? Optional.of(changed) : Optional.empty();
    }

    private static boolean isPartOf(MethodModel model, String method) {
        String name = model.methodName().stringValue();
        return method.isEmpty() || name.equals(method) || name.startsWith("lambda$" + method + "$");
    }

    private static byte[] bytesOf(Class<?> type) throws IOException {
        try (InputStream in = type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
            return in.readAllBytes();
        }
    }
}
