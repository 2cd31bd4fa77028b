package io.cutline.acceptance.clients;

import io.cutline.acceptance.OnePerClass;
import io.cutline.acceptance.Visibility;
import io.cutline.harness.local.LocalCluster;
import io.cutline.tools.client.Login;
import io.cutline.tools.client.RestClient.Response;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Two nodes unless it is told otherwise, secured as an operator would. {@code sales} and {@code payroll} each hold a document. */
public final class SecuredCluster implements AutoCloseable {
    static final String SECRET = "eyes-only";

    final Path folder = Files.createTempDirectory("cutline-security");
    final Login admin = login("admin");
    final Map<String, String> environment =
            Map.of("CUTLINE_SECURITY", folder.resolve("localhost").toString(), "CUTLINE_PASSWORD", admin.password());
    final LocalCluster nodes;
    private final HttpClient http;

    /** Gives the tests of a class one between them. */
    static final class Shared extends OnePerClass<SecuredCluster> {
        Shared() {
            super(SecuredCluster.class, SecuredCluster::new);
        }
    }

    SecuredCluster() throws IOException {
        this(LocalCluster.ofNodes(2));
    }

    SecuredCluster(LocalCluster.Builder builder) throws IOException {
        cutline(environment, "security", "--dir=" + folder, "localhost").require();
        http = HttpClient.newBuilder().sslContext(admin.tls()).build();
        nodes = builder.heap("512m").environment(environment).start();
        for (String index : List.of("sales", "payroll")) {
            send(admin, "PUT /" + index, "{'mappings': {'properties': {'" + index + "_note': {'type': 'keyword'}}}}")
                    .require();
            send(admin, "PUT /" + index + "/_doc/1", "{'" + index + "_note': '" + SECRET + "'}")
                    .require();
        }
        awaitVisible();
    }

    void awaitVisible() {
        Visibility.awaitBy(() -> send(admin, "POST /_refresh", ""));
    }

    static Program cutline(Map<String, String> environment, String... arguments) throws IOException {
        Stream<String> launcher = Stream.of(Program.HOME.resolve("bin/cutline").toString());
        return Program.run(
                environment, Stream.concat(launcher, Arrays.stream(arguments)).toArray(String[]::new));
    }

    /** The admin's password passes through the environment, where only ASCII is safe in every locale. */
    Login login(String user) {
        return new Login(
                folder.resolve("ca.pem"), user, (user.equals("admin") ? "pass:word of " : "pass:wörd of ") + user);
    }

    /** Makes the user through the node that clients here do not use, so that it has to spread. */
    Login user(String name, String rights) {
        Login login = login(name);
        send(
                        nodes.node(1).http(),
                        admin,
                        "PUT /_security/user/" + name,
                        "{'password': '%s', 'rights': {%s}}".formatted(login.password(), rights))
                .require();
        return login;
    }

    Connection connect(Login login) throws SQLException {
        return connect(nodes.node(0).sql(), parameters(login));
    }

    static String parameters(Login login) {
        return login.jdbcParameters() + "&password=" + URLEncoder.encode(login.password(), StandardCharsets.UTF_8);
    }

    static Connection connect(String address, String parameters) throws SQLException {
        return DriverManager.getConnection("jdbc:postgresql://" + address + "/cutline?" + parameters);
    }

    Response send(Login login, String request, String body) {
        return send(nodes.node(0).http(), login, request, body);
    }

    Response send(String address, Login login, String request, String body) {
        return send(http, address, login, request, body);
    }

    /** The request is a method and a path, and the body is JSON with single quotes. A null login sends none. */
    public static Response send(HttpClient http, String address, Login login, String request, String body) {
        String[] parts = request.split(" ", 2);
        HttpRequest.Builder made = HttpRequest.newBuilder(URI.create("https://" + address + parts[1]))
                .method(parts[0], HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')));
        if (login != null) {
            made.header("Authorization", login.authorization());
        }
        HttpResponse<String> response = http.sendAsync(made.build(), HttpResponse.BodyHandlers.ofString())
                .join();
        return new Response(response.statusCode(), response.body());
    }

    @Override
    public void close() throws IOException {
        nodes.close();
        org.apache.lucene.util.IOUtils.rm(folder);
    }
}
