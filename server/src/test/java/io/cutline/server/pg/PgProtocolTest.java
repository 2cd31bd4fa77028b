package io.cutline.server.pg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cutline.core.settings.NodeSetting;
import io.cutline.server.FakeSessions;
import io.cutline.server.net.Budget;
import io.cutline.server.net.Ports;
import io.cutline.server.security.AuditLog;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PgProtocolTest {
    private final FakeSessions sessions = new FakeSessions();
    private final Budget budget = new Budget(1 << 20);
    private final Budget ofShort = new Budget(100_000);
    private final Ports ports = new Ports();
    private int port;
    private WireClient client;

    @BeforeEach
    void listen() throws IOException {
        var protocol =
                new PgProtocol(sessions, ofShort, budget, new SimpleMeterRegistry(), Optional.empty(), AuditLog.OFF);
        port = ports.listen(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                protocol,
                Thread.ofVirtual().factory());
        client = WireClient.connect(port);
    }

    @AfterEach
    void nothingIsLeft() throws IOException {
        client.close();
        await().until(() -> sessions.openSessions.get() == 0 && ofShort.usedBytes() + budget.usedBytes() == 0);
        assertThat(sessions.heldStatements).hasValue(0);
        ports.close();
    }

    @Test
    void aSimpleQueryRunsItsStatementsUntilOneFails() throws IOException {
        assertThat(client.query("rows 2; nonsense; rows 1"))
                .isEqualTo("T D(0) D(1) C(SELECT 2) E(ERROR,42601,2,try rows) Z(I)");
        assertThat(client.query("rows 1 fail")).isEqualTo("T D(0) E(ERROR,22012) Z(I)");
        assertThat(client.query(" ")).isEqualTo("I Z(I)");
        assertThat(sessions.openResults).hasValue(0);
    }

    @Test
    void aStatementThatIsParsedAgainIsHeldToItsLastDescription() throws IOException {
        client.send('P', "", "rows 1", (short) 0).send('D', 'S', "").sync();
        assertThat(client.parseAndBind("", "rows 1").send('E', "", 0).sync()).contains("D(0)");

        sessions.columnName = "other";

        assertThat(client.parseAndBind("", "rows 2").send('E', "", 0).sync()).contains("D(1)");
        assertThat(client.parseAndBind("", "rows 1").send('E', "", 0).sync())
                .contains("0A000")
                .doesNotContain("D(0)");
        assertThat(client.parseAndBind("", "rows 1")
                        .send('D', 'P', "")
                        .send('E', "", 0)
                        .sync())
                .contains("T D(0)");
        assertThat(client.parseAndBind("", "rows 1").send('E', "", 0).sync()).contains("D(0)");
    }

    private void describeUnnamed(String text) throws IOException {
        client.send('P', "", text, (short) 0).send('D', 'S', "").sync();
    }

    private String runUndescribed(String text) throws IOException {
        return client.parseAndBind("", text).send('E', "", 0).sync();
    }

    @Test
    void aTransactionThatWasToldTwoDescriptionsOfATextGetsNoRowsByEither() throws IOException {
        client.query("BEGIN");
        describeUnnamed("rows 1");
        sessions.columnName = "other";
        describeUnnamed("rows 1");
        assertThat(runUndescribed("rows 1")).contains("0A000").doesNotContain("D(0)");

        client.query("COMMIT; BEGIN");
        assertThat(runUndescribed("rows 1")).contains("D(0)");
        sessions.columnName = "third";
        describeUnnamed("rows 1");
        assertThat(runUndescribed("rows 1")).contains("0A000").doesNotContain("D(0)");
    }

    @Test
    void aTransactionForgetsNoDescription() throws IOException {
        client.query("BEGIN");
        for (int rows = 1; rows < 300; rows++) {
            describeUnnamed("rows " + rows);
        }
        assertThat(runUndescribed("rows 2")).contains("D(0)");

        sessions.columnName = "other";

        assertThat(runUndescribed("rows 1")).contains("0A000").doesNotContain("D(0)");
    }

    /** These are the messages of a fresh query, and PostgreSQL 15 answers them with rows of the new columns too. */
    @Test
    void aNewDescriptionReplacesOneFromAnEarlierTransaction() throws IOException {
        describeUnnamed("rows 1");
        sessions.columnName = "other";
        describeUnnamed("rows 1");

        assertThat(runUndescribed("rows 1")).contains("D(0)");
    }

    @Test
    void onlyAChangeOfColumnsFailsABind() throws IOException {
        client.send('P', "s", "rows changed", (short) 0)
                .send('P', "t", "rows unavailable", (short) 0)
                .sync();
        for (String name : List.of("s", "t")) {
            client.send('B', "", name, (short) 0, (short) 0, (short) 0).send('E', "", 0);
            assertThat(client.sync()).startsWith(name.equals("s") ? "E(ERROR,0A000" : "2 E(ERROR");
        }
    }

    @Test
    void readyReportsTheTransaction() throws IOException {
        assertThat(client.query("BEGIN")).isEqualTo("C(BEGIN) Z(T)");
        assertThat(client.send('E', "missing", 0).sync()).isEqualTo("E(ERROR,34000) Z(E)");
        assertThat(client.query("COMMIT")).isEqualTo("C(COMMIT) Z(I)");
    }

    @Test
    void anErrorSkipsToTheNextSync() throws IOException {
        client.parseAndBind("", "nonsense").send('E', "", 0).send('Q', "rows 1").send('S');
        client.parseAndBind("", "rows 1").send('D', 'P', "").send('E', "", 0).send('S');
        assertThat(client.readUntilReady()).isEqualTo("E(ERROR,42601,2,try rows) Z(I)");
        assertThat(client.readUntilReady()).isEqualTo("1 2 T D(0) C(SELECT 1) Z(I)");
    }

    @Test
    void portalsAreFetchedSideBySideUntilTheTransactionEnds() throws IOException {
        client.query("BEGIN");
        client.parseAndBind("a", "rows 3")
                .parseAndBind("b", "rows 9")
                .send('E', "a", 2)
                .send('E', "b", 1);
        assertThat(client.sync()).isEqualTo("1 2 1 2 D(0) D(1) s D(0) s Z(T)");
        client.send('E', "a", 2).send('E', "a", 2).send('E', "b", 1);
        assertThat(client.sync()).isEqualTo("D(2) C(SELECT 1) C(SELECT 0) D(1) s Z(T)");
        client.query("COMMIT; BEGIN");
        assertThat(sessions.openResults).hasValue(0);
        assertThat(client.send('E', "b", 1).sync()).isEqualTo("E(ERROR,34000) Z(E)");
    }

    @Test
    void aSessionHasALimitOnItsCursors() throws IOException {
        client.query("BEGIN");
        client.send('P', "s", "rows 1", (short) 0).sync();
        for (int i = 0; i < NodeSetting.SESSION_CURSORS.count(); i++) {
            client.send('B', "c" + i, "s", (short) 0, (short) 0, (short) 0);
        }
        assertThat(client.sync()).endsWith("2 Z(T)");
        assertThat(client.send('B', "more", "s", (short) 0, (short) 0, (short) 0)
                        .sync())
                .isEqualTo("E(ERROR,54000) Z(E)");
    }

    @Test
    void aPortalIsChargedForItsNameAndHoldsItsStatement() throws IOException {
        client.query("BEGIN");
        client.parseAndBind("n".repeat(50_000), "rows 1").sync();
        assertThat(sessions.parameterBytes).isGreaterThan(50_000);
        assertThat(sessions.heldStatements).hasValue(1);
    }

    @Test
    void aLongUnnamedStatementIsKeptAsTextAndPreparedAgainIfItIsUsed() throws IOException {
        client.parseAndBind("", "rows 1" + " ".repeat(2_000)).send('E', "", 0);
        assertThat(client.sync()).isEqualTo("1 2 D(0) C(SELECT 1) Z(I)");
        client.send('B', "", "", (short) 0, (short) 0, (short) 0).send('E', "", 0);
        assertThat(client.sync()).isEqualTo("2 D(0) C(SELECT 1) Z(I)");
        assertThat(sessions.preparations).hasValue(2);
    }

    private String bindJsonb(String value) throws IOException {
        byte[] bytes = value.getBytes(StandardCharsets.UTF_8);
        return client.send('P', "", "echo", (short) 1, 3802)
                .send('B', "", "", (short) 0, (short) 1, bytes.length, bytes, (short) 0)
                .sync();
    }

    @Test
    void parametersAreReadUnderTheTimeoutAndCharged() throws IOException {
        String many = "[" + "1,".repeat(50_000) + "1]";
        assertThat(bindJsonb(many)).isEqualTo("1 2 Z(I)");

        sessions.isOutOfTime = true;
        assertThat(bindJsonb(many)).isEqualTo("1 E(ERROR,57014) Z(I)");

        sessions.isOutOfTime = false;
        sessions.mostParameterBytes = 1 << 20;
        assertThat(bindJsonb(many)).isEqualTo("1 E(ERROR,53200) Z(I)");
        assertThat(sessions.parameterBytes).isZero();
    }

    @Test
    void theValuesOfACursorAreChargedUntilItIsClosed() throws IOException {
        client.query("BEGIN");
        client.send('P', "s", "echo", (short) 1, 23).sync();
        client.send('B', "c", "s", (short) 1, (short) 1, (short) 1, 4, 7, (short) 0)
                .sync();
        assertThat(sessions.parameterBytes).isPositive();
        client.query("COMMIT");
        assertThat(sessions.parameterBytes).isZero();
    }

    @Test
    void outsideATransactionSyncClosesPortalsAndFlushDoesNot() throws IOException {
        client.parseAndBind("", "rows 9").send('E', "", 1).send('H');
        for (String expected : List.of("1", "2", "D(0)", "s")) {
            assertThat(client.readMessage()).isEqualTo(expected);
        }
        assertThat(client.send('E', "", 1).sync()).isEqualTo("D(1) s Z(I)");
        assertThat(sessions.openResults).hasValue(0);
    }

    @Test
    void declaredParameterTypesAreToldBackAndTheRestInferred() throws IOException {
        client.send('P', "s", "echo", (short) 4, 1043, 700, 0, 705).send('D', 'S', "s");
        assertThat(client.sync()).isEqualTo("1 t[1043, 700, 25, 25] T Z(I)");
        assertThat(client.send('P', "", "echo", (short) 1, 2950).sync()).isEqualTo("E(ERROR,0A000) Z(I)");
    }

    @Test
    void aBadBindFailsItsQueryOnly() throws IOException {
        client.send('P', "s", "echo", (short) 1, 23).sync();
        short none = 0;
        short one = 1;
        assertThat(client.send('B', "", "s", none, none, none).sync()).isEqualTo("E(ERROR,08P01) Z(I)");
        assertThat(client.send('B', "", "s", one, one, one, 2, one, none).sync())
                .isEqualTo("E(ERROR,22P03) Z(I)");
        assertThat(client.send('B', "", "s", none, one, 1, 'x', none).sync()).isEqualTo("E(ERROR,22P02) Z(I)");
        assertThat(client.send('B', "", "s", none, one, 1, (char) 0xFF, none).sync())
                .isEqualTo("E(ERROR,22021) Z(I)");
        assertThat(client.send('B', "", "s", none, one, 99, 'x').sync()).isEqualTo("E(ERROR,08P01) Z(I)");
        assertThat(client.send('B', "", "s", one, one, one, 4, -7, none)
                        .send('E', "", 0)
                        .sync())
                .isEqualTo("2 D(-7) C(SELECT 1) Z(I)");
    }

    @Test
    void aShortMessageThatIsHalfSentIsChargedAndGivesWayToAnother() throws IOException {
        client.raw(ByteBuffer.allocate(50_000).put((byte) 'Q').putInt(60_000).array());
        await().until(() -> ofShort.usedBytes() > 50_000);
        await().atMost(Duration.ofSeconds(60))
                .ignoreException(SocketException.class)
                .until(() -> {
                    try (WireClient other = WireClient.connect(port)) {
                        return other.query("rows 0" + " ".repeat(60_000)).equals("T C(SELECT 0) Z(I)");
                    }
                });
        assertThat(client.readUntilReady()).isEqualTo("E(FATAL,53000) EOF");
    }

    @Test
    void theShortestMessagesNeedNoRoomAndShortOnesNoneOfThatForLongOnes() throws IOException {
        try (Budget.Share allLong = budget.newShare();
                Budget.Share allShort = ofShort.newShare()) {
            allLong.growAtMost(1 << 30);
            allShort.growAtMost(1 << 30);
            assertThat(client.query("rows 0")).isEqualTo("T C(SELECT 0) Z(I)");
            allShort.close();
            assertThat(client.query("rows 0" + " ".repeat(60_000))).isEqualTo("T C(SELECT 0) Z(I)");
        }
    }

    @Test
    void manyRowsAreNotKeptUntilAClientSyncs() throws IOException {
        client.parseAndBind("", "rows 1000").send('E', "", 0);
        for (int message = 0; message < 1002; message++) {
            client.readMessage();
        }
        assertThat(client.readMessage()).isEqualTo("C(SELECT 1000)");
    }

    @Test
    void aZeroByteDoesNotCutAStatementShort() throws IOException {
        assertThat(client.query("rows 1\0 and more")).isEqualTo("E(ERROR,08P01) Z(I)");
        assertThat(client.parseAndBind("", "rows 1\0\0\0 and more").sync()).isEqualTo("E(ERROR,08P01) Z(I)");
    }

    @Test
    void encryptionIsRefusedAndANewerMinorVersionNegotiatedDown() throws IOException {
        try (WireClient other = new WireClient(port)) {
            assertThat(other.greet(80877104).readByte()).isEqualTo('N');
            assertThat(other.greet(80877103).readByte()).isEqualTo('N');
            assertThat(other.greet(3 << 16 | 2, "user", "x", "").readUntilReady())
                    .isEqualTo("v R K Z(I)");
        }
    }

    @Test
    void cancellingNeedsTheSecretAndEndsOneStatement() throws IOException {
        client.send('Q', "block");
        await().until(() -> sessions.blocked.get() == 1);
        cancel(client.key().secret() + 1);
        assertThat(sessions.blocked).hasValue(1);
        cancel(client.key().secret());
        assertThat(client.readUntilReady()).isEqualTo("T E(ERROR,57014) Z(I)");
        cancel(client.key().secret());
        assertThat(client.query("rows 1")).isEqualTo("T D(0) C(SELECT 1) Z(I)");
    }

    @Test
    void aCancelIsIgnoredWhileAFlushedPortalWaitsForItsClient() throws IOException {
        client.parseAndBind("", "rows 3").send('E', "", 1).send('H');
        for (int i = 0; i < 4; i++) {
            client.readMessage();
        }
        cancel(client.key().secret());
        assertThat(client.send('E', "", 0).sync()).isEqualTo("D(1) D(2) C(SELECT 2) Z(I)");
    }

    @Test
    void aClientThatLeavesCancelsItsQuery() throws IOException {
        client.send('Q', "block");
        await().until(() -> sessions.blocked.get() == 1);
        client.close();
        await().until(() -> sessions.openResults.get() == 0);
    }

    @Test
    void rowsAreMadeOnlyAsFastAsTheyAreRead() throws IOException {
        client.send('Q', "rows " + Long.MAX_VALUE);
        long rowsInSocketBuffers = 2_000_000;
        for (int read = 0; read < 100_000; read++) {
            client.readMessage();
        }
        AtomicLong last = new AtomicLong();
        await().atMost(Duration.ofSeconds(60))
                .until(() -> last.getAndSet(sessions.rowsMade.get()) == sessions.rowsMade.get());
        assertThat(sessions.rowsMade).hasValueBetween(99_000, 100_000 + rowsInSocketBuffers);
    }

    @Test
    void aResultStaysOpenAndSoChargedUntilItsWideRowHasLeft() throws IOException {
        client.send('Q', "echo wide");
        client.readMessage();
        // The delay lets the node finish if it is going to. Passing does not depend on it.
        await().pollDelay(Duration.ofSeconds(1)).until(() -> sessions.openResults.get() == 1);
    }

    @Test
    void whatCannotBeFramedEndsItsOwnConnectionOnly() throws IOException {
        try (WireClient http = new WireClient(port);
                WireClient unknownType = WireClient.connect(port);
                WireClient huge = WireClient.connect(port)) {
            http.raw("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
            assertThat(http.readUntilReady()).isEqualTo("E(FATAL,08P01) EOF");
            assertThat(unknownType.send('?').readUntilReady()).isEqualTo("E(FATAL,08P01) EOF");
            assertThat(huge.query("x".repeat(3 << 20))).isEqualTo("E(FATAL,54000) EOF");
        }
        assertThat(client.query("rows 0")).isEqualTo("T C(SELECT 0) Z(I)");
    }

    @Test
    void randomMessagesNeverCauseAnInternalError() throws IOException {
        long seed = Long.getLong("seed", System.nanoTime());
        Random random = new Random(seed);
        client.send('P', "", "echo", (short) 2, 1700, 1114).sync();
        for (int i = 0; i < 500; i++) {
            byte[] body = new byte[random.nextInt(24)];
            for (int at = 0; at < body.length; at++) {
                body[at] = (byte) (random.nextInt(4) == 0 ? random.nextInt(256) : random.nextInt(2));
            }
            String reply = client.send("PBDECHdcf".charAt(random.nextInt(9)), (Object) body)
                    .sync();
            assertThat(reply).as("seed %d", seed).endsWith("Z(I)").doesNotContain("XX000");
        }
    }

    private void cancel(int secret) throws IOException {
        try (WireClient other = new WireClient(port)) {
            assertThat(other.greet(80877102, client.key().process(), secret).readByte())
                    .isEqualTo(-1);
        }
    }
}
