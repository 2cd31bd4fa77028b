# About a hundred `PREPARE`s through a driver ended a node (742)

**Found by** a model's independent test of the clients.

**How it showed.** Over the extended protocol, statements of 40 KB were charged a sixth of what they took, or nothing if another Parse came before their Execute. A node of 500 MB ended (`prepare_through_a_driver_ends_node.py`, also with `apart`).

**The cause.** A name took over the account of whichever text had been read last. The Parse had already given that to the protocol's own statement.

**The fix.** The lexer gives each statement a `StatementText`, with its tokens, its length and its cut key, and whatever is prepared keeps that. A name is charged by its own statement. `SessionMemory.lastLength` and `nameLast` are gone. One account remains for the text that is being read or run, and nothing takes it over. `DECLARE` goes by the same figure.

**Test.** `SessionChargesTest.aPrepareIsChargedByItsOwnTextWhateverWasReadLast`. `OneRequestTest` names its statements in the new way, with the same sizes and checks.

**Cost.** A `PREPARE` that comes by Parse, or among other statements, is charged twice until its own message is done with.
