# Run by ToolsTest, which loads the data and sets PGHOST and PGPORT. It drives pgcli below its terminal.
import os
from typing import Any

from pgcli.completion_refresher import CompletionRefresher
from pgcli.pgcompleter import PGCompleter
from pgcli.pgexecute import PGExecute
from pgspecial.main import PGSpecial
from prompt_toolkit.document import Document

session = PGExecute(os.environ["PGDATABASE"], os.environ["PGUSER"], "", os.environ["PGHOST"], os.environ["PGPORT"])
special = PGSpecial()
completer = PGCompleter(smart_completion=True, pgspecial=special)
for refresh in CompletionRefresher.refreshers.values():
    refresh(completer, session)


def offered(text: str) -> Any:
    return {completion.text for completion in completer.get_completions(Document(text), None)}


def rows(text: str) -> Any:
    [(_, found, _, status, _, succeeded, _)] = session.run(text, special)
    assert succeeded, status
    return [tuple(row) for row in found]


assert {"parts", "makers"} <= offered("SELECT * FROM ")
assert {"maker", "country"} <= offered("SELECT * FROM makers m WHERE m.")
assert "parts" in [row[1] for row in rows("\\dt")]
assert [row[:2] for row in rows("\\d makers")] == [("maker", "text"), ("country", "text")]
assert rows("SELECT count(*) FROM parts JOIN makers USING (maker) WHERE country = 'DE'") == [(2500,)]
print("ok")
