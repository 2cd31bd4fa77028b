package io.cutline.shard.part;

import io.cutline.core.expr.value.Words;
import io.cutline.shard.codec.EntrySink;
import java.io.IOException;
import java.io.Reader;
import java.util.function.Predicate;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.document.Field;
import org.apache.lucene.document.FieldType;
import org.apache.lucene.index.IndexOptions;
import org.apache.lucene.util.BytesRef;

/**
 * A text's words, for Lucene to index. A segment cannot end in the middle of a document, so once there is {@link Crowding} the
 * rest are left out, and the text is listed under {@link #UNFINISHED}.
 */
final class WordsField extends Field implements EntrySink.Text {
    /** No word is a space. A search must read the texts that have this term. */
    static final String UNFINISHED = " ";

    private static final FieldType WORDS = new FieldType();

    static {
        WORDS.setIndexOptions(IndexOptions.DOCS);
        WORDS.setOmitNorms(true);
        WORDS.freeze();
    }

    private static final Reader UNUSED = Reader.nullReader();

    private final BytesRef text;
    private final Splitter splitter;

    private WordsField(String name, BytesRef text, Splitter splitter) {
        super(name, UNUSED, WORDS);
        this.text = text;
        this.splitter = splitter;
    }

    @Override
    public TokenStream tokenStream(Analyzer analyzer, TokenStream reuse) {
        return splitter.plain.start(text)
                ? splitter.plainUntilCrowded
                : new UntilCrowded(analyzer.tokenStream(name(), Words.readerOf(text)), splitter);
    }

    @Override
    public void split(Predicate<BytesRef> words) throws IOException {
        if (splitter.plain.start(text)) {
            BytesRef word = splitter.plain.next();
            while (word != null && offer(word, words)) {
                word = splitter.plain.next();
            }
            return;
        }
        try (TokenStream tokens = Words.ANALYZER.tokenStream(name(), Words.readerOf(text))) {
            TermToBytesRefAttribute word = tokens.getAttribute(TermToBytesRefAttribute.class);
            tokens.reset();
            boolean more = true;
            while (more) {
                more = tokens.incrementToken() && offer(word.getBytesRef(), words);
            }
            tokens.end();
        }
    }

    /** Says whether another may follow. A word that has come before adds nothing to the crowding. */
    private boolean offer(BytesRef word, Predicate<BytesRef> words) {
        if (words.test(word)) {
            splitter.crowding.add(splitter.position, word);
        }
        if (splitter.crowding.isCrowded()) {
            var _ = words.test(new BytesRef(UNFINISHED));
            return false;
        }
        return true;
    }

    /** Makes the fields of one position in a mapping. */
    static final class Splitter {
        private final int position;
        private final PlainWords plain = new PlainWords();
        private final TokenStream plainUntilCrowded = new UntilCrowded(plain, this);
        private Crowding crowding;

        Splitter(int position) {
            this.position = position;
        }

        WordsField fieldOf(String name, BytesRef text, Crowding ofSegment) {
            crowding = ofSegment;
            return new WordsField(name, text, this);
        }
    }

    private static final class UntilCrowded extends TokenFilter {
        private final CharTermAttribute word = addAttribute(CharTermAttribute.class);
        private final TermToBytesRefAttribute utf8 = getAttribute(TermToBytesRefAttribute.class);
        private final Splitter field;
        private boolean givenUp;

        UntilCrowded(TokenStream words, Splitter field) {
            super(words);
            this.field = field;
        }

        @Override
        public void reset() throws IOException {
            super.reset();
            givenUp = false;
        }

        @Override
        public boolean incrementToken() throws IOException {
            if (givenUp || !input.incrementToken()) {
                return false;
            }
            field.crowding.add(field.position, utf8.getBytesRef());
            givenUp = field.crowding.isCrowded();
            if (givenUp) {
                word.setEmpty().append(UNFINISHED);
            }
            return true;
        }
    }
}
