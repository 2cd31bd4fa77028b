# Open portals of an `EXECUTE` ended a node (880)

**Found by** a model's independent test of the fixes of 719 to 745 (`880_arguments_of_execute_end_node.py`, also with `deallocate`).

**How it showed.** 48 portals of `EXECUTE p(repeat('x', 10000000))` ended a node of 500 MB.

**The cause.** A portal was charged for the values of its Bind, and held the statement that was bound. The result of an `EXECUTE` keeps other values and another statement.

**The fix.** The arguments are charged while the query runs. Its result says what it keeps, and the portal charges that until it is closed.

**Test.** `SessionChargesTest.anExecuteIsChargedForItsArguments…`.

**Cost.** While a portal of an `EXECUTE` runs, its arguments and its statement are charged twice.
