# A cut key went back to an older cut (660)

**How it showed.** `cut_key_check.py`, seed 9421, at 7f302f4d: after a node woke from a pause, 13 of 6,539 panels read an older cut than their key had already given, on sound nodes too, and with `freshness = latest`. Each was exact at its cut, and the panels of one window agreed.

**The cause,** by reading. A statement that had taken its cut before the pause proposed it afterwards. The keepers had forgotten the key's closed window, so the old cut opened a new one. [520's test of a proposal's age](520-one-key-two-cuts.md) covers only the time since the keeper's last answer.

**The fix.** A keeper remembers each key's last cut for a minute, and votes for no older one. Any two majorities share a keeper. A statement that must try again proposes its node's newest cut.

**The rest.** That memory went with a restart, so a key could go back if one keeper restarted and another had missed the last window. A keeper now [takes over](../cut-keys.md#keepers-that-change) the last cuts, or else takes none that is older than itself.
A last cut is no longer forgotten after a minute, which a fast clock shortened. Once 100,000 are kept, the oldest becomes the least for all keys.

**Tests.** `CutKeysTest.aNodeThatWakes…` failed before. The same seed then passed, with 11,217 panels and 16 faults.
The rest has `aKeyDoesNotGoBack…` and `noNumberOfFaultsTakesAKeyBack…`.
