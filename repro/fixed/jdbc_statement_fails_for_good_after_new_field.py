"""After a field is added, a pgjdbc connection that has run SELECT * five times fails it for as long as the connection lives.

PostgreSQL sends the same error with the routine RevalidateCachedQuery. By that field pgjdbc knows to prepare the statement
again, so the application sees nothing. With the argument `control` the statement is run only twice before the change.
"""
import glob, os, subprocess, sys
from lib import *

CLIENT = """
import java.sql.*;

void main(String[] args) throws Exception {
    try (Connection connection = DriverManager.getConnection("jdbc:postgresql://" + args[0] + "/cutline?user=cutline")) {
        for (String query = IO.readln(); query != null; query = IO.readln()) {
            try (PreparedStatement statement = connection.prepareStatement(query)) {
                IO.println(statement.executeQuery().getMetaData().getColumnCount() + " columns");
            } catch (SQLException e) {
                IO.println(e.getSQLState() + " " + e.getMessage().lines().findFirst().orElseThrow());
            }
        }
    }
}
"""
drivers = sorted(glob.glob(os.path.expanduser("~/.m2/repository/org/postgresql/postgresql/*/postgresql-*[0-9].jar")))
if not drivers:
    print("could not stage: Maven has not fetched pgjdbc"); sys.exit(2)

with Cluster(1) as c:
    c.create("orders", 2, {"id": "long"}, replicas=0)
    c.load("orders", 10, lambda i: {"id": i})
    source = f"{c.dir}/Client.java"
    with open(source, "w") as f: f.write(CLIENT)
    java = subprocess.check_output(["bash", "-c", '. "$0" && find_jdk && printf %s "$JAVA_HOME/bin/java"', f"{PRODUCT}/bin/jdk.sh"], text=True)
    client = subprocess.Popen([java, "-cp", drivers[-1], source, c.nodes[0]["sql"]], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def ask():
        print("SELECT * FROM orders", file=client.stdin, flush=True)
        return client.stdout.readline().strip()

    before = [ask() for _ in range(2 if "control" in sys.argv else 6)]
    status, _ = c.call(0, "PUT", "/orders/_mapping", {"properties": {"note": {"type": "keyword"}}})
    after = [ask() for _ in range(10)]
    client.communicate()

say("before:", set(before), "after:", set(after))
if set(before) != {"1 columns"} or status != 200:
    print("could not stage"); sys.exit(2)
failed = [answer for answer in after if answer != "2 columns"]
print(f"BUG: {len(failed)} of {len(after)} runs after the new field gave {failed[0]}" if failed else "ok")
sys.exit(1 if failed else 0)
