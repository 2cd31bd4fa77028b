package io.cutline.server.schema;

import io.cutline.core.rpc.Rpc;
import io.cutline.core.wire.Codec;
import java.io.File;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The types that the product asks codecs for, found in its bytecode so that nobody has to list them: each class literal
 * that is passed to {@link Codec#of}, or to a method that passes it on.
 */
final class CodecUses {
    private static final String PRODUCT_PACKAGES = "io/cutline";

    final Set<Class<?>> types = new LinkedHashSet<>();

    /** The request and the reply of each call, by the call's name. */
    final Map<String, List<Class<?>>> calls = new TreeMap<>();

    private final Set<String> encoders = new HashSet<>(Set.of(internalName(Codec.class) + ".of"));

    CodecUses() throws IOException, ReflectiveOperationException {
        List<ClassModel> classes = productClasses();
        int known;
        do {
            known = encoders.size();
            for (ClassModel type : classes) {
                for (MethodModel method : type.methods()) {
                    search(type, method);
                }
            }
        } while (encoders.size() > known);
    }

    private void search(ClassModel owner, MethodModel method) throws ReflectiveOperationException {
        List<ClassDesc> literals = new ArrayList<>();
        String lastText = "";
        for (CodeElement step : method.code().map(code -> code.elementList()).orElse(List.of())) {
            if (step instanceof ConstantInstruction constant) {
                switch (constant.constantValue()) {
                    case ClassDesc literal -> literals.add(literal);
                    case String text -> lastText = text;
                    default -> {}
                }
            } else if (step instanceof InvokeInstruction call
                    && encoders.contains(call.owner().asInternalName() + "." + call.name())) {
                if (classParameters(method.methodTypeSymbol()) > 0) {
                    encoders.add(owner.thisClass().asInternalName() + "." + method.methodName());
                }
                int first = Math.max(0, literals.size() - classParameters(call.typeSymbol()));
                List<Class<?>> passed = load(literals.subList(first, literals.size()));
                types.addAll(passed);
                if (call.owner().name().equalsString(internalName(Rpc.class))
                        && passed.size() == 2
                        && !lastText.isEmpty()) {
                    calls.put(lastText, passed);
                }
                literals.subList(first, literals.size()).clear();
                lastText = "";
            }
        }
    }

    private static List<Class<?>> load(List<ClassDesc> literals) throws ReflectiveOperationException {
        List<Class<?>> loaded = new ArrayList<>();
        for (ClassDesc literal : literals) {
            // A lookup would refuse the classes that are not public.
            String descriptor = literal.descriptorString();
            loaded.add(
                    literal.isClassOrInterface()
                            ? Class.forName(
                                    descriptor
                                            .substring(1, descriptor.length() - 1)
                                            .replace('/', '.'),
                                    false,
                                    CodecUses.class.getClassLoader())
                            : literal.resolveConstantDesc(MethodHandles.lookup()));
        }
        return loaded;
    }

    private static int classParameters(MethodTypeDesc method) {
        return Collections.frequency(method.parameterList(), ConstantDescs.CD_Class);
    }

    private static String internalName(Class<?> type) {
        return type.getName().replace('.', '/');
    }

    private static List<ClassModel> productClasses() throws IOException {
        List<ClassModel> classes = new ArrayList<>();
        for (String entry : System.getProperty("java.class.path").split(File.pathSeparator)) {
            if (entry.endsWith("test-classes") || entry.endsWith("-tests.jar")) {
                continue;
            }
            if (entry.endsWith(".jar")) {
                try (FileSystem jar = FileSystems.newFileSystem(Path.of(entry))) {
                    parseAll(jar.getPath(PRODUCT_PACKAGES), classes);
                }
            } else {
                parseAll(Path.of(entry, PRODUCT_PACKAGES), classes);
            }
        }
        return classes;
    }

    private static void parseAll(Path folder, List<ClassModel> classes) throws IOException {
        if (Files.isDirectory(folder)) {
            try (Stream<Path> files = Files.walk(folder)) {
                for (Path file :
                        files.filter(each -> each.toString().endsWith(".class")).toList()) {
                    classes.add(ClassFile.of().parse(file));
                }
            }
        }
    }
}
