# Bug 55: writes never avoided a slow relay

Found by the outside check of f5f98ea.

**How it showed.** `slow_relay_is_never_avoided_by_writes.py`: with one relay 0.6 s slow, half of a light load from a sound node to a sound group got 429.

**Cause.** A relay was avoided only while its last ping had gone unanswered.

**Fix.** It is now avoided while it lags behind the sender's other peers, and for 5 s after any failure. A relay that is short of bandwidth answers promptly and
delivers late, which the simulation showed too: writes failed after 20 s. So it times its way to the leaders that it delivers to, as a leader does to its followers, and
tells of a backlog in its answers to pings. The sender then gives up the calls that wait there, and takes another way.

Those calls are [sent again](../resending-writes.md) as after any lost answer, under the same id, so none is applied twice. A bulk's next writes to a group still wait for the last.

**Test.** `BadRelayWriteTest`: its slow and narrow relays failed before. `ResendSimulationTest` still passes. The script says `ok`. Its first run did not get as far as the fault, as one bulk of 167 was refused before it.

**Cost.** A relay pings those leaders twice as often. Where no relay is fit a call goes straight to its leader, so nodes have more peers in a fault,
and always between sites that are over 80 ms apart.

**Attacked.** Someone who had not written the fix ran `ResendSimulationTest`'s story for 100 seeds with relays that were also slow by up to 3 s, or held writes back as long and delivered them after they were given up. None was applied twice or got a wrong number,
and where no replica restarted all got through. Order within a bulk was not tried. Then one sender flooded a leader whose link was narrow, steadily and in bursts of 3 s of its capacity. No write failed, but up to 45% more copies arrived than were written, since abandoned calls still use the link.

## A narrow relay was tried again and again

**How it showed.** In simulation (K64). It was used again once its backlog had drained, or 5 s after it timed out, and each time held up some writes for seconds.

**Cause.** The sender remembered nothing, and a narrow link looks well as soon as it is avoided.

**Fix.** `BadWays` remembers each relay that held up calls, by destination, so that one leader's narrow link closes no way to the others. It is avoided for 5 s, and at each relapse for six times as long, up to 18 minutes.

**Test.** `BadRelayWriteTest.aRelayThatStaysShort…` failed before. `oneThatWasShortOfItOnce…` checks that a passing fault is forgiven.

**Cost.** A relay that has recovered may be passed over for those minutes. A lasting fault is still tried four times in its first four minutes, and then about three times an hour: nothing but traffic can show that a link is wide again.
No message changed.
