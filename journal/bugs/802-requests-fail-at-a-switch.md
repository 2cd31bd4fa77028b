# A named cut and a new field failed at a reshape's switch (802, 803)

Found by a model's independent record of clients, with `named_cut_fails_at_a_switch.py` and `write_with_a_new_field_fails_at_a_switch.py`.

**How it showed.** Beside switches, about one `PUT /_cuts/NAME` in five got 409, or 500. A change of an alias did the same. About one write in 250 that brought a dynamic field got 503.

**The causes.** A cut's description looked its indices up again by name, and gave the refusal that is meant for a cut's id. A write tried its new field again only if its own node had heard of the switch, and the leader's refusal can come first.

**The fix.** A cut of the present is given up and begun again when a name has moved. A write whose index is being reshaped asks the leader for the state before it decides.

`PUT /_mapping`, a change of `gc_deletes` and a feed's first page failed in the same way. Each now begins again on the index that has the name, if a switch has come between.

**Tests.** The scripts, and `ReshapeTest.changesOfTheMappingAndFirstPagesOfTheFeedOutlastSwitches`. All are races.
