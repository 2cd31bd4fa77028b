package io.cutline.server.http;

import com.google.common.base.Throwables;
import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Caller;
import io.cutline.core.access.Rights;
import io.cutline.server.net.Budget;
import io.cutline.server.net.Client;
import io.cutline.server.net.ClientGone;
import io.cutline.server.net.Inboxes;
import io.cutline.server.net.Protocol;
import io.cutline.server.security.AuditLog;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers a connection's requests one after another, which keeps pipelined replies in order. */
public final class HttpProtocol implements Protocol {
    /** A socket takes such a reply without a wait, so it is not kept. Health and metrics are thus not refused in a flood. */
    private static final long UNCHARGED_REPLY_BYTES = 1 << 20;

    private static final Logger LOG = LoggerFactory.getLogger(HttpProtocol.class);
    private static final Caller STRANGER = new Caller("", () -> Rights.NONE);

    /** Enough for an ordinary head, so that a node that is full still answers requests that have no body. */
    private static final long FREE_HEAD_BYTES = 4 << 10;

    private final Router router;
    private final Authenticator authenticator;
    private final AuditLog audit;
    private final Budget budget;
    private final MeterRegistry meters;

    public HttpProtocol(
            Router router, Budget budget, MeterRegistry meters, Authenticator authenticator, AuditLog audit) {
        this.audit = audit;
        this.authenticator = authenticator;
        this.router = router;
        this.budget = budget;
        this.meters = meters;
    }

    @Override
    public List<ChannelHandler> codecs() {
        HeadMeter meter = new HeadMeter();
        ChannelHandler http = new HttpServerCodec(new HttpDecoderConfig()
                .setMaxChunkSize(64 << 10)
                .setHeadersFactory(new FewHeaders(DefaultHttpHeadersFactory.headersFactory(), meter))
                .setTrailersFactory(new FewHeaders(DefaultHttpHeadersFactory.trailersFactory(), meter)));
        return Stream.concat(authenticator.encryption().stream(), Stream.of(http, meter))
                .toList();
    }

    @Override
    public boolean asksForLogin() {
        return authenticator instanceof Authenticator.Locked;
    }

    @Override
    public boolean waitsForRequest() {
        return true;
    }

    @Override
    public boolean awaitsAnswer(Object message) {
        return message instanceof LastHttpContent
                || (message instanceof HttpRequest head
                        && (head.decoderResult().isFailure() || HttpUtil.is100ContinueExpected(head)));
    }

    @Override
    public void serve(Client client) {
        Trail trail = new Trail(audit, client);
        boolean goesOn = true;
        while (goesOn) {
            goesOn = serve(client, (HttpRequest) client.receive(Client.FOREVER), trail) && !client.makesWay();
        }
    }

    private boolean serve(Client client, HttpRequest head, Trail trail) {
        Budget.Share memory = budget.newShare();
        try (Body body = new Body(client, head, memory)) {
            boolean open = exchange(client, head, body, memory, trail) && body.isSkippable();
            // It is charged no longer, and the rest of a body that was refused may be slow to come.
            head.setUri("").headers().clear();
            return open;
        } finally {
            ReferenceCountUtil.release(head);
        }
    }

    /** Answers one request, and says whether the connection can take another. */
    private boolean exchange(Client client, HttpRequest head, Body body, Budget.Share memory, Trail trail) {
        Timer.Sample sample = Timer.start(meters);
        Response response = new Response(client, head, memory);
        String routeName = "none";
        boolean pretty = false;
        Spool content = Spool.inMemory();
        try (memory) {
            Target target = target(head);
            pretty = !target.query().getOrDefault("pretty", "false").equals("false");
            Optional<Router.Route> open = router.findForStrangers(head.method().name(), target.segments());
            Caller caller = STRANGER;
            if (open.isEmpty()) {
                caller = trail.admit(authenticator, head, target);
                client.loggedIn();
            }
            Router.Route route = open.orElseGet(() -> router.find(head.method().name(), target.segments()));
            routeName = route.method() + " " + route.pattern();

            Map<String, String> params = route.bind(target);
            route.guard().check(caller, params);
            if (route.sheddable()) {
                client.requireTimely();
            }
            if (route.endpoint() instanceof Router.Spooling spooling) {
                content = new Spool(memory.partBytes(), spooling.folder());
            }
            // A stranger gets none of the memory for requests.
            if (open.isEmpty()) {
                readCharged(head, body, memory, content);
                // The body came as slowly as its sender liked, and the user may have changed meanwhile.
                caller = trail.admit(authenticator, head, target);
                route.guard().check(caller, params);
            }
            Request request = new Request(params, content, memory, client, caller, wantsPage(head));
            if (route.method().equals("DELETE")) {
                request.requireNoBody();
            }
            // A client that has given up may have sent later requests elsewhere, which this one must not undo.
            client.requireStillAsking();
            Reply reply = route.audited()
                    ? Trail.change(route.endpoint(), request)
                    : route.endpoint().answer(request);
            // Only a read may be refused once it has run. What the others answer is small, or was charged beforehand.
            if (route.method().equals("GET") && reply.builtBytes() > UNCHARGED_REPLY_BYTES) {
                memory.growAtMost(reply.builtBytes());
            }
            response.send(reply, pretty, HttpUtil.isKeepAlive(head) && body.isSkippable());
        } catch (ClientGone gone) {
            throw gone;
        } catch (RuntimeException | StackOverflowError e) {
            // Jackson wraps what its stream throws.
            if (Throwables.getRootCause(e) instanceof ClientGone gone) {
                throw gone;
            }
            CutlineException failure = CutlineException.of(e);
            if (failure.code() == ErrorCode.INTERNAL) {
                LOG.error("{} failed", routeName, e);
            }
            if (response.hasBegun()) {
                response.breakOff(failure);
                return false;
            }
            response.send(Reply.error(failure), pretty, HttpUtil.isKeepAlive(head) && body.isSkippable());
        } finally {
            content.close();
        }
        sample.stop(meters.timer(
                "cutline.http.requests", "route", routeName, "status", Integer.toString(response.status())));
        return response.keepsAlive();
    }

    private static void readCharged(HttpRequest head, Body body, Budget.Share memory, Spool content) {
        long headBytes = Inboxes.weight(head);
        if (headBytes > FREE_HEAD_BYTES) {
            memory.grow(headBytes);
        }
        body.readInto(content);
    }

    /** Not {@code text/html}, which Java's own HttpURLConnection asks for unless it is told otherwise. */
    private static boolean wantsPage(HttpRequest head) {
        return head.headers().get(HttpHeaderNames.ACCEPT, "").contains("application/xhtml+xml");
    }

    private static Target target(HttpRequest head) {
        if (head.decoderResult().isFailure()) {
            throw ErrorCode.BAD_REQUEST.error(
                    "this is not a valid HTTP request: ",
                    head.decoderResult().cause().getMessage());
        }
        return Target.parse(head.uri());
    }
}
