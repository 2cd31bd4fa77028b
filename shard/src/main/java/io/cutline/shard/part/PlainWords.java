package io.cutline.shard.part;

import io.cutline.core.expr.value.Words;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.standard.StandardAnalyzer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.util.BytesRef;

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
    private byte[] text;
    private int at;
    private int end;

    /** False if the text is not such. */
    boolean start(BytesRef utf8) {
        text = utf8.bytes;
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

    @Override
    public boolean incrementToken() {
        while (at < end && LOWER_CASE[text[at]] == 0) {
            at++;
        }
        clearAttributes();
        char[] letters = word.resizeBuffer(StandardAnalyzer.DEFAULT_MAX_TOKEN_LENGTH);
        int length = 0;
        while (at < end && LOWER_CASE[text[at]] != 0) {
            letters[length++] = LOWER_CASE[text[at++]];
        }
        word.setLength(length);
        return length > 0;
    }
}
