package io.cutline.harness.dashboards;

import io.cutline.harness.workload.Sql;
import io.cutline.harness.workload.WideMix;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * A helpdesk service, which keeps 180 days of tickets for 2,000 tenants. The largest tenant has 4% of the rows and of the queries, and
 * the smallest 0.02%. Tickets are opened, worked on and solved, and their messages and tags follow them in time.
 *
 * <p>The agents, organizations and contacts are each numbered by tenant, and loaded in shuffled order. So a place from 0 to 1 in that
 * numbering names a tenant, and a row of that tenant in each of the three.
 */
public final class Helpdesk extends Company {
    private static final double TENANT_SKEW = 2.4;
    private static final int VOCABULARY = 8_000;
    private static final int TAGS = 400;
    private static final List<String> TEAMS = List.of("frontline", "technical", "billing", "escalations");
    private static final List<String> TIERS = List.of("free", "starter", "business", "enterprise");
    private static final List<String> CHANNELS = List.of("email", "chat", "web", "phone", "social", "api");
    private static final List<String> LOCALES = List.of("en", "es", "de", "fr", "pt", "ja", "it", "nl", "pl", "ko");

    private final int tenants = scaled(2_000);
    private final int agents = scaled(20_000);
    private final int organizations = scaled(40_000);
    private final int contacts = scaled(300_000);
    private final Table tickets = table("tickets", scaled(600_000), 48);

    public Helpdesk(double scale, long seed) {
        super(scale, seed, Duration.ofDays(180));
        declarePeople();
        declareTickets();
        declareAgentsPanels();
        declareManagersPanels();
    }

    private void declarePeople() {
        Table agentRows = table("agents", agents, 4)
                .column("agent_id", "integer", row -> shuffled(row.number(), agents))
                .column("tenant_id", "integer", row -> tenantOf(shuffled(row.number(), agents), agents))
                .column("name", "keyword", row -> words(2, VOCABULARY, row.fixed()))
                .column("team", "keyword", row -> skewed(TEAMS, 1.8, row.fixed()))
                .column("available", "boolean", row -> row.fresh().nextInt(3) == 0)
                .indexedInPostgres("(tenant_id, team)");
        Table organizationRows = table("organizations", organizations, 4)
                .column("organization_id", "long", row -> shuffled(row.number(), organizations))
                .column("tenant_id", "integer", row -> tenantOf(shuffled(row.number(), organizations), organizations))
                .column("name", "keyword", row -> words(2, VOCABULARY, row.fixed()))
                .column("tier", "keyword", row -> skewed(TIERS, 2, row.fixed()))
                .column("yearly_revenue", "long", row ->
                        (long) Math.exp(row.fresh().nextGaussian(9, 1.5)))
                .indexedInPostgres("(tenant_id, tier)");
        Table contactRows = table("contacts", contacts, 24)
                .column("_id", "keyword", row -> contactId(shuffled(row.number(), contacts)))
                .column("tenant_id", "integer", row -> tenantOf(shuffled(row.number(), contacts), contacts))
                .column(
                        "organization_id",
                        "long",
                        row -> row.fixed().nextInt(5) == 0
                                ? null
                                : ofTenant(
                                        tenantOf(shuffled(row.number(), contacts), contacts),
                                        organizations,
                                        2,
                                        row.fixed()))
                .column("email", "keyword", row -> email(shuffled(row.number(), contacts)))
                .column("name", "keyword", row -> words(2, VOCABULARY, row.fixed()))
                .column("locale", "keyword", row -> skewed(LOCALES, 4, row.fixed()))
                .column("visits", "integer", row -> skewed(500, 4, row.fresh()))
                .indexedInPostgres("(tenant_id, email)", "(organization_id)");
        updates(4, agentRows, 1);
        updates(1, organizationRows, 1);
        updates(10, contactRows, 1.5);
    }

    private void declareTickets() {
        tickets.column("ticket_id", "long", Table.Row::number)
                .column("tenant_id", "integer", row -> tenantOfTicket(row.number()))
                .column("requester_id", "keyword", row -> contactId(requester(row.number())))
                .column("assignee_id", "integer", row -> status(row).equals("new") ? null : assignee(row.number()))
                .timeOrdered("created_at", Duration.ofHours(20), Duration.ofDays(4), Duration.ofDays(21))
                .column("status", "keyword", this::status)
                .column("priority", "integer", row -> 1 + skewed(4, 2.5, row.fixed()))
                .column("channel", "keyword", row -> skewed(CHANNELS, 2.2, row.fixed()))
                .column("subject", "keyword", row -> words(row.fixed().nextInt(3, 8), VOCABULARY, row.fixed()))
                .column(
                        "due_at",
                        "date",
                        row -> row.time().plusHours(4L << row.fixed().nextInt(5)))
                .column(
                        "solved_at",
                        "date",
                        row -> status(row).equals("solved")
                                ? row.time().plusMinutes(5 + skewed(5_000, 3, row.fixed()))
                                : null)
                .column(
                        "satisfaction",
                        "integer",
                        row -> status(row).equals("solved") && row.fixed().nextInt(3) == 0
                                ? 5 - skewed(5, 3, row.fresh())
                                : null)
                .indexedInPostgres(
                        "(tenant_id, created_at)",
                        "(requester_id, created_at)",
                        "(assignee_id, solved_at)",
                        "(tenant_id, status) WHERE status <> 'solved'");
        Table messages = table("messages", scaled(2_400_000), 96)
                .column("message_id", "long", Table.Row::number)
                .column("ticket_id", "long", this::ticketOfMessage)
                .timeOrdered("sent_at")
                .column("agent_id", "integer", row -> isFromAgent(row) ? assignee(ticketOfMessage(row)) : null)
                .column(
                        "contact_id",
                        "keyword",
                        row -> isFromAgent(row) ? null : contactId(requester(ticketOfMessage(row))))
                .column(
                        "internal",
                        "boolean",
                        row -> isFromAgent(row) && row.fixed().nextInt(6) == 0)
                .column("attachments", "integer", row -> skewed(4, 9, row.fixed()))
                .column("preview", "keyword", row -> words(row.fresh().nextInt(4, 12), VOCABULARY, row.fresh()))
                .indexedInPostgres("(ticket_id, sent_at)", "(sent_at)");
        Table tags = table("ticket_tags", scaled(800_000), 24)
                .column("tagging_id", "long", Table.Row::number)
                .column(
                        "ticket_id",
                        "long",
                        row -> numberAt(tickets, row.time().minusMinutes(skewed(600, 2, row.fixed()))))
                .column("tag", "keyword", row -> word(skewed(TAGS, 3.5, row.fresh())))
                .timeOrdered("tagged_at")
                .indexedInPostgres("(ticket_id, tag)");
        updates(8, tickets, 6);
        updates(2, messages, 8);
        updates(2, tags, 4);
        deletes(1, tags, 4);
    }

    @Override
    WideMix wideMix(Duration history) {
        return new WideMix(
                new WideMix.Facts("tickets", "ticket_id", "created_at", "priority", "channel", "assignee_id", history),
                new WideMix.Dimension(
                        "contacts", "_id", "_id", "requester_id", "locale", "tenant_id", List.of("email")),
                new WideMix.Dimension(
                        "agents", "agent_id", "agent_id", "assignee_id", "available", "team", List.of("name")),
                List.of(
                        random -> Sql.of("s.tenant_id = ?", skewed(tenants, TENANT_SKEW, random)),
                        random -> Sql.of("s.locale IN (?, ?)", skewed(LOCALES, 1, random), skewed(LOCALES, 1, random)),
                        random -> Sql.of("s.visits >= ?", random.nextInt(200, 450)),
                        random -> Sql.of(
                                "(s.locale = ? OR s.visits >= ?)",
                                skewed(LOCALES, 1, random),
                                random.nextInt(400, 490))));
    }

    private void declareAgentsPanels() {
        panel("inbox", 20, """
                SELECT t.ticket_id, t.subject, t.status, t.priority, t.due_at, c.name, o.name, o.tier
                FROM tickets t JOIN contacts c ON c._id = t.requester_id
                LEFT JOIN organizations o ON o.organization_id = c.organization_id
                WHERE t.tenant_id = ? AND t.assignee_id = ? AND t.status IN ('open', 'pending')
                ORDER BY t.priority DESC, t.due_at, t.ticket_id LIMIT 30""", (random, _) -> {
            int tenant = tenant(random);
            return List.of(tenant, ofTenant(tenant, agents, 2, random));
        });
        panel(
                "conversation",
                18,
                """
                SELECT m.sent_at, coalesce(a.name, c.name), m.internal, m.attachments, m.preview, t.subject
                FROM tickets t JOIN messages m ON m.ticket_id = t.ticket_id
                LEFT JOIN agents a ON a.agent_id = m.agent_id LEFT JOIN contacts c ON c._id = m.contact_id
                WHERE t.ticket_id = ? ORDER BY m.sent_at, m.message_id""",
                (random, now) -> List.of((long) numberAt(tickets, now.minusMinutes(skewed(200_000, 4, random)))));
        panel("customer", 12, """
                SELECT t.ticket_id, t.subject, t.status, t.created_at, a.name,
                       (SELECT count(*) FROM messages m WHERE m.ticket_id = t.ticket_id AND NOT m.internal)
                FROM contacts c JOIN tickets t ON t.requester_id = c._id LEFT JOIN agents a ON a.agent_id = t.assignee_id
                WHERE c.tenant_id = ? AND c.email = ? ORDER BY t.created_at DESC, t.ticket_id LIMIT 10""", (random, now) -> {
            int contact = requester(numberAt(tickets, now.minusMinutes(random.nextInt(10_000))));
            return List.of(tenantOf(contact, contacts), email(contact));
        });
        panel("overdue", 11, """
                SELECT t.ticket_id, t.subject, t.due_at, o.name, o.yearly_revenue, a.name
                FROM organizations o JOIN contacts c ON c.organization_id = o.organization_id
                JOIN tickets t ON t.requester_id = c._id LEFT JOIN agents a ON a.agent_id = t.assignee_id
                WHERE t.tenant_id = ? AND t.status IN ('new', 'open') AND t.due_at < ? AND o.tier IN ('business', 'enterprise')
                ORDER BY o.yearly_revenue DESC, t.ticket_id LIMIT 50""", (random, now) -> List.of(tenant(random), now));
        panel("unanswered", 6, """
                SELECT t.ticket_id, t.subject, min(m.sent_at) AS waiting_since, count(*)
                FROM tickets t JOIN messages m ON m.ticket_id = t.ticket_id AND m.contact_id IS NOT NULL
                WHERE t.tenant_id = ? AND t.status = 'open' AND t.priority >= ? AND NOT EXISTS (
                    SELECT 1 FROM messages r
                    WHERE r.ticket_id = m.ticket_id AND r.sent_at > m.sent_at AND r.agent_id IS NOT NULL AND NOT r.internal)
                GROUP BY 1, 2 ORDER BY waiting_since, 1 LIMIT 25""", (random, _) -> List.of(tenant(random), random.nextInt(1, 4)));
        panel(
                "search",
                5,
                """
                SELECT t.ticket_id, t.subject, t.status, c.email
                FROM tickets t JOIN contacts c ON c._id = t.requester_id
                WHERE t.tenant_id = ? AND t.created_at >= ? AND t.subject ILIKE ?
                ORDER BY t.created_at DESC, t.ticket_id LIMIT 20""",
                (random, now) ->
                        List.of(tenant(random), now.minusDays(90), "%" + word(skewed(VOCABULARY, 4, random)) + "%"));
    }

    private void declareManagersPanels() {
        panel(
                "leaderboard",
                8,
                """
                SELECT a.agent_id, a.name, a.available, count(t.ticket_id) AS solved, avg(t.satisfaction),
                       avg(extract(epoch FROM t.solved_at - t.created_at))
                FROM agents a LEFT JOIN tickets t ON t.assignee_id = a.agent_id AND t.solved_at >= ?
                WHERE a.tenant_id = ? AND a.team = ? GROUP BY 1, 2, 3 ORDER BY solved DESC, 1 LIMIT 20""",
                (random, now) -> List.of(daysAgo(7, 30, random, now), tenant(random), skewed(TEAMS, 1.8, random)));
        panel("first_reply", 7, """
                WITH replied AS (
                    SELECT t.ticket_id, t.channel, t.created_at, t.due_at, min(m.sent_at) AS replied_at
                    FROM tickets t JOIN messages m ON m.ticket_id = t.ticket_id
                    WHERE t.tenant_id = ? AND t.created_at >= ? AND m.agent_id IS NOT NULL AND NOT m.internal
                    GROUP BY 1, 2, 3, 4)
                SELECT date_trunc('day', created_at), channel, count(*), count(*) FILTER (WHERE replied_at > due_at),
                       avg(extract(epoch FROM replied_at - created_at))
                FROM replied GROUP BY 1, 2 ORDER BY 1, 2""", (random, now) -> List.of(tenant(random), daysAgo(7, 30, random, now)));
        panel("trending_tags", 6, """
                SELECT g.tag, count(*) FILTER (WHERE t.created_at >= ?) AS this_week, count(*), count(DISTINCT t.requester_id)
                FROM ticket_tags g JOIN tickets t ON t.ticket_id = g.ticket_id
                WHERE t.tenant_id = ? AND t.created_at >= ? GROUP BY 1 ORDER BY this_week DESC, 1 LIMIT 15""", (random, now) -> List.of(now.minusDays(7), tenant(random), now.minusDays(28)));
        panel("account_review", 5, """
                SELECT g.tag, count(DISTINCT t.ticket_id) AS tickets, count(DISTINCT a.team), min(t.satisfaction), max(o.name)
                FROM ticket_tags g JOIN tickets t ON t.ticket_id = g.ticket_id JOIN agents a ON a.agent_id = t.assignee_id
                JOIN contacts c ON c._id = t.requester_id JOIN organizations o ON o.organization_id = c.organization_id
                WHERE o.tenant_id = ? AND o.tier = 'enterprise' AND t.created_at >= ?
                GROUP BY 1 ORDER BY tickets DESC, 1 LIMIT 10""", (random, now) -> List.of(tenant(random), daysAgo(30, 90, random, now)));
        // The service's own staff look across all tenants.
        panel("busiest_tenants", 2, """
                SELECT t.tenant_id, count(*) AS sent, count(DISTINCT t.ticket_id), sum(m.attachments)
                FROM messages m JOIN tickets t ON t.ticket_id = m.ticket_id
                WHERE m.sent_at >= ? AND m.sent_at < ? AND t.channel = ? GROUP BY 1 ORDER BY sent DESC, 1 LIMIT 20""", (random, now) -> {
            LocalDateTime end = daysAgo(0, 7, random, now);
            return List.of(end.minusDays(1), end, skewed(CHANNELS, 1, random));
        });
    }

    /** At each stage some more of the tickets are solved, and a few never are. */
    private String status(Table.Row ticket) {
        RandomGenerator random = draws("status", ticket.number());
        double difficulty = random.nextDouble();
        String unsolved = random.nextInt(3) == 0 ? "pending" : "open";
        return switch (ticket.stage()) {
            case 0 -> difficulty < 0.5 ? "open" : "new";
            case 1 -> difficulty < 0.4 ? "solved" : unsolved;
            case 2 -> difficulty < 0.8 ? "solved" : unsolved;
            default -> difficulty < 0.98 ? "solved" : unsolved;
        };
    }

    /** Most messages follow their ticket within hours. One ticket in fifty drags on for days, with a fifth of all messages. */
    private int ticketOfMessage(Table.Row message) {
        RandomGenerator random = draws("thread", message.number());
        boolean drags = random.nextInt(5) == 0;
        long seconds = (long) (random.nextExponential() * (drags ? 300_000 : 20_000));
        int ticket = numberAt(tickets, message.time().minusSeconds(seconds));
        return drags ? ticket - Math.floorMod(ticket, 50) : ticket;
    }

    private boolean isFromAgent(Table.Row message) {
        return draws("author", message.number()).nextBoolean();
    }

    private int tenant(RandomGenerator random) {
        return skewed(tenants, TENANT_SKEW, random);
    }

    private int tenantOfTicket(int ticket) {
        return tenant(draws("tenant", ticket));
    }

    private int requester(int ticket) {
        return ofTenant(tenantOfTicket(ticket), contacts, 2, draws("requester", ticket));
    }

    private int assignee(int ticket) {
        return ofTenant(tenantOfTicket(ticket), agents, 2, draws("assignee", ticket));
    }

    private int tenantOf(int number, int rows) {
        return (int) (tenants * Math.pow((double) number / rows, TENANT_SKEW));
    }

    /** One of a tenant's rows, in a table of so many. */
    private int ofTenant(int tenant, int rows, double skew, RandomGenerator random) {
        int first = firstOf(tenant, rows);
        return first + skewed(firstOf(tenant + 1, rows) - first, skew, random);
    }

    private int firstOf(int tenant, int rows) {
        return (int) Math.ceil(rows * Math.pow((double) tenant / tenants, 1 / TENANT_SKEW));
    }

    private String contactId(int contact) {
        RandomGenerator random = draws("contact", contact);
        return new UUID(random.nextLong(), random.nextLong()).toString();
    }

    private static String email(int contact) {
        return word(contact) + "@" + word(contact % 977) + ".example";
    }
}
