package io.cutline.sql.session;

import io.cutline.core.ErrorCode;
import io.cutline.core.memory.Memory;
import io.cutline.core.memory.Reservation;
import io.cutline.core.settings.NodeSetting;
import io.cutline.exec.Engine;
import io.cutline.sql.parse.Lexer;
import io.cutline.sql.parse.Token;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * The query memory that a session holds outside the engine, and the session's limit. A long statement is charged from when it
 * is read until it has run or is forgotten. Short named ones and the parameters of cursors are charged together.
 */
final class SessionMemory implements AutoCloseable {
    /** An estimate for a short statement, with its tokens and its plan. */
    private static final int BYTES_PER_CHARACTER = 32;

    /** @param account null unless it is long */
    private record Named(Memory account, long bytes) {}

    private final Engine engine;
    private final long limitBytes;
    private final LongSupplier cursorBytes;
    private final Map<String, Named> named = new HashMap<>();
    private final Memory rest;
    private final Reservation restCovered;
    private long longBytes;
    private long shortBytes;
    private long parameterBytes;

    /** Null unless the last text was long, and has not been given a name. */
    private Memory last;

    private int lastLength;

    /** @param cursorBytes what the session's open queries hold in the engine */
    SessionMemory(Engine engine, long limitBytes, LongSupplier cursorBytes) {
        this.engine = engine;
        this.limitBytes = limitBytes;
        this.cursorBytes = cursorBytes;
        rest = engine.newAccount();
        restCovered = new Reservation(rest);
    }

    /** The text before it is done with, unless it has been given a name. */
    List<List<Token>> read(String text) {
        releaseLast();
        lastLength = text.length();
        return Lexer.statements(text, bytes -> {
            last = last == null ? engine.newAccount() : last;
            last.add(bytes);
        });
    }

    /** Before the session takes on anything more. What is running may go beyond the limit, up to that of a query. */
    void requireRoom() {
        if (longBytes + shortBytes + parameterBytes + cursorBytes.getAsLong() > limitBytes) {
            throw ErrorCode.OUT_OF_MEMORY.error(
                    "this session's cursors and prepared statements hold more than ",
                    NodeSetting.SESSION_MEMORY.key(),
                    " allows (",
                    limitBytes,
                    " bytes); close some");
        }
    }

    /** Notes what the parameters of all its cursors now take. */
    void setParameters(long bytes) {
        if (bytes > parameterBytes) {
            requireRoom();
        }
        cover(shortBytes + bytes);
        parameterBytes = bytes;
    }

    void releaseLast() {
        if (last != null) {
            last.close();
            last = null;
        }
    }

    /** If it throws, the name keeps what it had. */
    void nameLast(String name) {
        if (!name.isEmpty()) {
            requireRoom();
        }
        long shortText = name.isEmpty() ? 0 : (long) BYTES_PER_CHARACTER * lastLength;
        Named kept = new Named(last, last == null ? shortText : last.used());
        cover(shortBytes + parameterBytes + (last == null ? kept.bytes : 0));
        count(kept, 1);
        last = null;
        forget(named.put(name, kept));
    }

    void release(Predicate<String> names) {
        named.keySet().stream().filter(names).toList().forEach(name -> forget(named.remove(name)));
    }

    private void forget(Named statement) {
        if (statement != null) {
            count(statement, -1);
            if (statement.account != null) {
                statement.account.close();
            }
            restCovered.shrinkTo(shortBytes + parameterBytes);
        }
    }

    private void count(Named statement, int sign) {
        if (statement.account == null) {
            shortBytes += sign * statement.bytes;
        } else {
            longBytes += sign * statement.bytes;
        }
    }

    private void cover(long bytes) {
        restCovered.cover(bytes);
        restCovered.shrinkTo(bytes);
    }

    @Override
    public void close() {
        releaseLast();
        release(_ -> true);
        assert longBytes == 0 && shortBytes == 0;
        rest.close();
    }
}
