# Seven reproductions could not start (522)

Six scripts still imported their helpers from where those lay before the move into `repro/lib`. Another needed `$EARLIER`, which CI unsets, and expected `adopt` to vouch for replicas that it has doubted since [370](370-adopt-vouches-for-stale-replicas.md).
CI runs a tenth of the fixed cases, by the day, so it would have failed on three days in ten, whatever the commit.

**The fix.** The imports are mended, and `bin/lint` now resolves those of every script, linted or not. The case of `adopt` now requires the refusal, and then every document with `--accept-data-loss`.
