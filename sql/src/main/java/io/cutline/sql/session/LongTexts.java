package io.cutline.sql.session;

import io.cutline.core.memory.Memory;
import io.cutline.exec.Engine;
import io.cutline.sql.parse.Lexer;
import io.cutline.sql.parse.Token;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The query memory that a session's long statements take, from when they are read until they have run or are forgotten. */
final class LongTexts implements AutoCloseable {
    private final Engine engine;
    private final Map<String, Memory> named = new HashMap<>();

    /** Null unless the last text was long, and has not been given a name. */
    private Memory last;

    LongTexts(Engine engine) {
        this.engine = engine;
    }

    /** The text before it is done with, unless it has been given a name. */
    List<List<Token>> read(String text) {
        releaseLast();
        return Lexer.statements(text, bytes -> {
            last = last == null ? engine.newAccount() : last;
            last.add(bytes);
        });
    }

    void releaseLast() {
        if (last != null) {
            last.close();
            last = null;
        }
    }

    void nameLast(String name) {
        release(name::equals);
        if (last != null) {
            named.put(name, last);
            last = null;
        }
    }

    void release(Predicate<String> names) {
        named.keySet().stream()
                .filter(names)
                .toList()
                .forEach(name -> named.remove(name).close());
    }

    @Override
    public void close() {
        releaseLast();
        release(_ -> true);
    }
}
