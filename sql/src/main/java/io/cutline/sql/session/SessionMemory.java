package io.cutline.sql.session;

import io.cutline.core.ErrorCode;
import io.cutline.core.data.ObjectVector;
import io.cutline.core.memory.Memory;
import io.cutline.core.settings.NodeSetting;
import io.cutline.exec.Engine;
import io.cutline.sql.Prepared;
import io.cutline.sql.parse.Lexer;
import io.cutline.sql.parse.StatementText;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * The query memory that a session holds outside the engine, and the session's limit. A long text is charged from when it
 * is read until it has run. A statement is charged by its own size for as long as it has a name or a cursor. Short named ones, the parameters of cursors and the settings are
 * charged together.
 */
final class SessionMemory implements AutoCloseable {
    /** A statement whose text takes more than this is long. */
    private static final long MOST_SHORT_BYTES = 16 << 10;

    /** What a connection may keep uncharged, so that one can still be opened and set up on a node that has no memory left. */
    private static final long FREE_BYTES = 4 << 10;

    /** The charge for one statement. */
    private final class Kept {
        /** Null unless it is long. */
        private final Memory account;

        private final long smallBytes;
        private int holders = 1;

        Kept(Memory account, long smallBytes) {
            this.account = account;
            this.smallBytes = smallBytes;
            shortBytes += smallBytes;
            longBytes += account == null ? 0 : account.used();
        }

        void release() {
            if (--holders == 0) {
                shortBytes -= smallBytes;
                if (account != null) {
                    longBytes -= account.used();
                    account.close();
                }
                cover(0);
            }
        }
    }

    private final Engine engine;
    private final KeptByUsers.Share share;
    private final long limitBytes;
    private final LongSupplier cursorBytes;
    private final Map<String, Kept> named = new HashMap<>();
    private final Memory rest;
    private long longBytes;
    private long shortBytes;
    private long parameterBytes;
    private long settingBytes;

    /** Null unless a long text is being read or run. */
    private Memory inHand;

    /** @param cursorBytes what the session's open queries hold in the engine */
    SessionMemory(Engine engine, long limitBytes, LongSupplier cursorBytes, KeptByUsers.Share share) {
        this.share = share;
        this.engine = engine;
        this.limitBytes = limitBytes;
        this.cursorBytes = cursorBytes;
        rest = engine.newAccount();
    }

    /** The text before it is done with. */
    List<StatementText> read(String text) {
        releaseText();
        return Lexer.read(text, bytes -> {
            inHand = inHand == null ? engine.newAccount() : inHand;
            inHand.add(bytes);
        });
    }

    /** Before the session takes on anything more. What is running may go beyond the limit, up to that of a query. */
    void requireRoom() {
        if (longBytes + restBytes() + cursorBytes.getAsLong() > limitBytes) {
            throw ErrorCode.OUT_OF_MEMORY.error(
                    "this session's cursors, settings and prepared statements hold more than ",
                    NodeSetting.SESSION_MEMORY.key(),
                    " allows (",
                    limitBytes,
                    " bytes); close some");
        }
    }

    /** Notes what the parameters of all its cursors now take. */
    void setParameters(long bytes) {
        change(bytes - parameterBytes);
        parameterBytes = bytes;
    }

    /** Never refused. */
    void shrinkSettingsTo(long bytes) {
        setSettings(Math.min(bytes, settingBytes));
    }

    /** Notes what its settings are about to take. */
    void setSettings(long bytes) {
        change(bytes - settingBytes);
        settingBytes = bytes;
    }

    private void change(long moreBytes) {
        if (moreBytes > 0) {
            requireRoom();
            share.require(longBytes + restBytes() + moreBytes);
        }
        cover(moreBytes);
    }

    /** For when nothing more of the text that was last read will run, except under a name. */
    void releaseText() {
        if (inHand != null) {
            inHand.close();
            inHand = null;
        }
    }

    /** If it throws, the name keeps what it had. */
    void keep(String name, Prepared statement) {
        long textBytes = statement.textBytes();
        long longText = textBytes > MOST_SHORT_BYTES ? textBytes : 0;
        long smallBytes =
                (name.isEmpty() ? 0 : textBytes - longText) + ObjectVector.widthOf(name) + statement.extraBytes();
        if (!name.isEmpty()) {
            requireRoom();
            share.requireLasting(longBytes + restBytes() + smallBytes + longText);
        }
        Memory account = longText == 0 ? null : engine.newAccount();
        try {
            Optional.ofNullable(account).ifPresent(own -> own.add(longText));
            cover(smallBytes);
        } catch (RuntimeException e) {
            Optional.ofNullable(account).ifPresent(Memory::close);
            throw e;
        }
        Kept before = named.put(name, new Kept(account, smallBytes));
        Optional.ofNullable(before).ifPresent(Kept::release);
        share.set(longBytes + rest.used());
    }

    /** Keeps the statement that now has this name charged, until the result is run. */
    Runnable hold(String name) {
        Kept statement = named.get(name);
        statement.holders++;
        return statement::release;
    }

    void release(Predicate<String> names) {
        named.keySet().stream()
                .filter(names)
                .toList()
                .forEach(name -> named.remove(name).release());
    }

    /** From any thread. What all but the long statements take. */
    long keptBytes() {
        return rest.used();
    }

    /** From any thread, for a session that is about to be closed. */
    void giveUpKept() {
        rest.close();
    }

    private long restBytes() {
        return shortBytes + parameterBytes + settingBytes;
    }

    private void cover(long moreBytes) {
        rest.set(Math.max(0, restBytes() + moreBytes - FREE_BYTES));
        share.set(longBytes + rest.used());
    }

    @Override
    public void close() {
        releaseText();
        release(_ -> true);
        assert longBytes == 0 && shortBytes == 0;
        rest.close();
        share.set(0);
    }
}
