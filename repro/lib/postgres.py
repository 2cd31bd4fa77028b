"""A throwaway PostgreSQL on a socket of its own, to hold answers against. Needs root, and the account `postgres`."""

import shutil
import subprocess
import tempfile

NULL, FIELD, ROW, ANSWER = "\x01", "\x02", "\x03", "\x04"
Rows = list[list[str | None]]


class Postgres:
    def __init__(self, programs: str, locale: tuple[str, ...] = ("--locale=C",)) -> None:
        self.programs, self.locale = programs, locale

    def __enter__(self) -> "Postgres":
        self.dir = tempfile.mkdtemp(prefix="postgres-")
        shutil.chown(self.dir, "postgres")
        self.run("initdb", "-N", "-E", "UTF8", *self.locale)
        settings = f"-k {self.dir} -h '' -c fsync=off -c jit=off -c timezone=UTC -c max_parallel_workers=0"
        self.run("pg_ctl", "-w", "-l", f"{self.dir}/log", "-o", settings + " -c work_mem=64MB", "start")
        return self

    def __exit__(self, *_: object) -> None:
        self.run("pg_ctl", "-m", "immediate", "stop")
        shutil.rmtree(self.dir)

    def run(self, program: str, *flags: str) -> None:
        command = [f"{self.programs}/{program}", "-D", f"{self.dir}/data", *flags]
        subprocess.run(command, user="postgres", cwd=self.dir, check=True, stdout=subprocess.DEVNULL)

    def psql(self, script: str) -> str:
        command = [f"{self.programs}/psql", "-XqAt", "-h", self.dir, "-U", "postgres", "-P", f"null={NULL}"]
        command += ["-F", FIELD, "-R", ROW]
        return subprocess.run(command, input=script.encode(), capture_output=True, check=True).stdout.decode()

    def answers(self, queries: list[str]) -> list[Rows | None]:
        """None for a query that fails."""
        script = "".join(f"{query};\n\\echo '{ANSWER}':ERROR'{ANSWER}'\n" for query in queries)
        parts = self.psql(script).split(ANSWER)
        texts = [text.removeprefix("\n") if at else text for at, text in enumerate(parts[:-1:2])]
        return [None if failed == "true" else rows_of(text) for text, failed in zip(texts, parts[1::2], strict=True)]


def rows_of(text: str) -> Rows:
    lines = text.removesuffix("\n").split(ROW) if text else []
    return [[None if value == NULL else value for value in line.split(FIELD)] for line in lines]
