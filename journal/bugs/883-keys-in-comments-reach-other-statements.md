# A cut key in a comment reached other statements, and a remark failed its query (883)

**Found by** a model's independent test of the fixes of 719 to 745 (`883_keys_in_comments_reach_other_statements.py`).

**How it showed.** A keyed statement that was commented out with `--` gave its key to the next. A remark with `cutline.cut_key=superset` got 42601. Both came with the fix of [721](721-cut-keys-ignored-or-backwards.md). And an `EXECUTE` took the key of another `PREPARE` in its text.

**The cause.** All of a line comment was searched, and a text's first key won over that of an `EXECUTE`'s own statement.

**The fix.** A line comment counts only if it begins with the key, and only a comment that begins so can be refused. The key of a `PREPARE` reaches no other statement, and wins over the text's first.

**Test.** `CommentedKeysTest`. The third part has only the script. **Cost.** None.
