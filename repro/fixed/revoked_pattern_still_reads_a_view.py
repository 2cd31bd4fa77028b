"""After a REVOKE on a pattern succeeds, its user reads no view, alias or nested table that the pattern covers. After a
GRANT on it succeeds, the user does (S19; bug 366)."""

from lib import brief, say
from lib.secured import PASSWORD, Secured
from lib.verdict import end, must

FIELDS = {"n": {"type": "long"}, "lines": {"type": "nested", "properties": {"x": {"type": "long"}}}}

with Secured() as cluster:

    def reads(user: str, table: str) -> bool:
        cluster.user = user
        reply = cluster.sql(0, f'SELECT * FROM "{table}"')
        cluster.user = "admin"
        say(user, table, brief(reply))
        return bool(reply[0] == 200)

    must("index", cluster.call(0, "PUT", "/salaries", {"mappings": {"properties": FIELDS}, "aliases": {"al_pay": {}}}))
    must("view", cluster.sql(0, "CREATE VIEW hr_pay AS SELECT n FROM salaries"))
    for user in "ana", "bo":
        must(user, cluster.sql(0, f"CREATE USER {user} PASSWORD '{PASSWORD}'"))
    must("grant", cluster.sql(0, "GRANT SELECT ON ALL TABLES IN SCHEMA public TO ana"))
    wrong = []
    for pattern, table in ("hr_*", "hr_pay"), ("al_*", "al_pay"), ("salaries.*", "salaries.lines"):
        if cluster.sql(0, f'REVOKE SELECT ON "{pattern}" FROM ana')[0] == 200 and reads("ana", table):
            wrong.append(f"REVOKE on {pattern} left {table} readable")
        if cluster.sql(0, f'GRANT SELECT ON "{pattern}" TO bo')[0] == 200 and not reads("bo", table):
            wrong.append(f"GRANT on {pattern} did not give {table}")
end(f"BUG: {'; '.join(wrong)}" if wrong else "ok", bool(wrong))
