# During an upgrade, a template was stored that older nodes refuse

Found by a model's independent test of upgrades, at fd08bf64.

**How it showed.** `repro/fixed/upgrade_stores_template_that_old_nodes_refuse.py` of 09c368c4: each first write to a new index got 400 on the nodes of 10d010e9.

**Cause.** A template is stored as JSON, which no wire level guards. fd08bf64 began to take three kinds that the build before it refuses.

**Fix.** They are refused below level 7, with the command that ends the upgrade.

**Test.** `SinkMappingsTest`. It went with the fix, once [no cluster had such nodes](../one-path-for-peers.md).

**Cost.** A sink that installs such a template must wait for `finish-upgrade`.
