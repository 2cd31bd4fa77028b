# Under a role's cut key, a transaction still gets 40001 for a moved alias or a new index (the rest of 801) (882, open)

Found by a model's independent test. This is its report.

**Promise.** Q9 (no error in a healthy cluster), and 801's "the key yields wherever its cut will not do". Q5 allows 40001 for an index that a transaction's cut lacks,
but here the index and the move were acknowledged before `BEGIN`, and the client asked for no key. Whether Q5 excuses it is a matter of reading.

**What happens.** A member of a role with `cut_key` queries once. An alias is moved and an index is made. Then
`BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT … FROM orders; SELECT … FROM suppliers` fails at the second query with
`40001 an alias has changed … since the key's cut`, or `the key's cut does not cover index returns`. Retries fail too, for 7 s and more, since each keeps the window open.

**Cause** (read). `Transaction.leaseByKey` tests `willDo` against the first statement's indices and `leastVersion` only. The transaction then holds that cut.
For a transaction that will hold its cut, a role's key could yield if any index or alias is newer than the key's cut.

**Runs.** `role_key_fails_a_transaction.py`: 2 of 2 (17 and 20 of 20 transactions failed).

**Control.** Without the role's key, 20 of 20 answer.

**5ab525a0** has it (20 of 20).
