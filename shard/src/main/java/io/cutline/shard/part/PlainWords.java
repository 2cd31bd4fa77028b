package io.cutline.shard.part;

import io.cutline.core.expr.value.Words;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;

/** Gives the words that {@link Words#ANALYZER} would, for a text in ASCII whose words are plainly its runs of letters and digits. */
final class PlainWords extends TokenStream {
    /** 0 for what is no letter or digit. */
    private static final char[] LOWER_CASE = new char[128];

    /** Between two letters or digits, these may belong to a word. */
    private static final String JOINERS = ".,;:'";

    static {
        for (char character = 0; character < LOWER_CASE.length; character++) {
            LOWER_CASE[character] = Character.isLetterOrDigit(character) ? Character.toLowerCase(character) : 0;
        }
    }

    private final CharTermAttribute word = addAttribute(CharTermAttribute.class);
    private final BytesRef inText = new BytesRef();
    private final BytesRef lowered = new BytesRef(StandardAnalyzer.DEFAULT_MAX_TOKEN_LENGTH);
    private byte[] text;
    private int at;
    private int end;

    /** False if the text is not such. */
    boolean start(BytesRef utf8) {
        text = utf8.bytes;
        inText.bytes = text;
        at = utf8.offset;
        end = utf8.offset + utf8.length;
        int wordStart = at;
        for (int i = at; i < end; i++) {
            if (isLetter(text[i])) {
                continue;
            }
            boolean joins = text[i] != ' '
                    && i > wordStart
                    && i + 1 < end
                    && isLetter(text[i + 1])
                    && JOINERS.indexOf(text[i]) >= 0;
            if (joins || text[i] < 0 || text[i] == '_' || i - wordStart >= StandardAnalyzer.DEFAULT_MAX_TOKEN_LENGTH) {
                return false;
            }
            wordStart = i + 1;
        }
        return end - wordStart < StandardAnalyzer.DEFAULT_MAX_TOKEN_LENGTH;
    }

    private static boolean isLetter(byte character) {
        return character >= 0 && LOWER_CASE[character] != 0;
    }

    /** Null after the last. Each call may overwrite what the one before gave. */
    BytesRef next() {
        int from = at;
        while (from < end && LOWER_CASE[text[from]] == 0) {
            from++;
        }
        int to = from;
        int changed = 0;
        for (; to < end && LOWER_CASE[text[to]] != 0; to++) {
            changed |= LOWER_CASE[text[to]] ^ text[to];
        }
        at = to;
        BytesRef next = changed == 0 ? inText : lowered;
        inText.offset = from;
        next.length = to - from;
        for (int i = 0; changed != 0 && i < next.length; i++) {
            lowered.bytes[i] = (byte) LOWER_CASE[text[from + i]];
        }
        return to > from ? next : null;
    }

    @Override
    public boolean incrementToken() {
        clearAttributes();
        BytesRef next = next();
        if (next != null) {
            word.setLength(UnicodeUtil.UTF8toUTF16(next, word.resizeBuffer(next.length)));
        }
        return next != null;
    }
}
