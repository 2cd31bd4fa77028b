package io.cutline.server.http;

import com.google.common.io.CountingInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/** Gzip that must end where its input does. The JDK's takes a member whose header is damaged or cut short for the end. */
final class WholeGzip extends GZIPInputStream {
    private static final int TRAILER_BYTES = 8;

    private final CountingInputStream input;
    private long filledThrough;

    WholeGzip(InputStream input, int bufferBytes) throws IOException {
        this(new CountingInputStream(input), bufferBytes);
    }

    private WholeGzip(CountingInputStream input, int bufferBytes) throws IOException {
        super(input, bufferBytes);
        this.input = input;
    }

    @Override
    protected void fill() throws IOException {
        super.fill();
        filledThrough = input.getCount();
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
        int read = super.read(into, offset, length);
        long lastMemberEnd = filledThrough - inf.getRemaining() + TRAILER_BYTES;
        if (read < 0 && (input.read() >= 0 || input.getCount() != lastMemberEnd)) {
            throw new ZipException("what follows a gzip member is not another");
        }
        return read;
    }
}
