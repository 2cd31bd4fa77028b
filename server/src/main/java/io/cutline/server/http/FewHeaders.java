package io.cutline.server.http;

import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.TooLongHttpHeaderException;

/** Limits the number of a request's headers. Netty limits only their text, and 8 KB of short ones take 300 KB once parsed. */
record FewHeaders(DefaultHttpHeadersFactory rules, HeadMeter meter) implements HttpHeadersFactory {
    private static final int MOST = 200;

    @Override
    public HttpHeaders newHeaders() {
        return new DefaultHttpHeaders(rules.getNameValidator(), rules.getValueValidator()) {
            @Override
            public HttpHeaders add(CharSequence name, Object value) {
                if (size() >= MOST) {
                    throw new TooLongHttpHeaderException("it has more than " + MOST + " headers");
                }
                meter.add(name, value.toString());
                return super.add(name, value);
            }
        };
    }

    @Override
    public HttpHeaders newEmptyHeaders() {
        return rules.newEmptyHeaders();
    }
}
