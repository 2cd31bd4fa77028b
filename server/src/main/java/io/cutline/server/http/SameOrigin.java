package io.cutline.server.http;

import io.cutline.core.ErrorCode;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import java.util.Set;

/**
 * Refuses what a browser sends for a page from elsewhere, going by headers that a page cannot set and other clients do
 * not send. A secured node needs this too, since a browser adds a password that it remembers to any page's request.
 */
final class SameOrigin {
    private static final Set<String> OWN_SITE = Set.of("same-origin", "none");

    private SameOrigin() {}

    static void require(HttpRequest request) {
        HttpHeaders headers = request.headers();
        String origin = headers.get(HttpHeaderNames.ORIGIN);
        boolean ownOrigin = origin == null
                || origin.replaceFirst("^https?://", "").equalsIgnoreCase(headers.get(HttpHeaderNames.HOST));
        // An image or a script is fetched with no Origin.
        boolean ownSite = OWN_SITE.contains(headers.get("Sec-Fetch-Site", "none")) || followsLinkToConsole(request);
        if (!ownOrigin || !ownSite) {
            throw ErrorCode.FORBIDDEN.error("requests from web pages of another origin are refused");
        }
    }

    private static boolean followsLinkToConsole(HttpRequest request) {
        return request.method().equals(HttpMethod.GET)
                && request.uri().equals("/")
                && "document".equals(request.headers().get("Sec-Fetch-Dest"));
    }
}
