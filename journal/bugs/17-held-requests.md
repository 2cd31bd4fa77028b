# A deleted user, or an old password, kept its rights in a request that it had begun

Found by the outside check of f5f98ea.

**How it showed.** `repro/fixed/revoked_user_finishes_held_request.py`: a client sent a request's headers and held back its body. After its user
was deleted or given a new password, it finished the request, and so took the account back, made an admin, wrote, or deleted an index. An old
SQL connection also saw the user's new queries.

**Cause.** The login and the route's right were checked only before the body. One's own password and one's own queries went by name alone.

**Fix.** Both are checked again when the body has come. A `Caller` knows whether its login still holds, and sees its user's queries only
then. That still left a race: a change to a user could be allowed just before the reset of its sender's password, and reach the metadata's
log just after. So such a change now names its `Author`, whom the log judges when it applies it.

**Tests.** `SecurityTest.aRequestIsJudgedAgainWhenItsBodyHasCome`, `SecurityTest.aConnectionWithAnOldPasswordSeesNoneOfItsUsersQueries` and
`MetadataMachineTest.aChangeToAUserIsJudgedByWhatItsAuthorIsWhenItIsApplied`. Each fails with its check taken out. The script passes.

**Cost.** A second look-up of the remembered password for each request. `PutUser` and `DeleteUser` have an added field, which an older
node refuses.

**Left.** Any other request that has arrived whole is not stopped, though it may wait some seconds for a leader. Nor is an open cursor.

**Attacked.** Someone who had not written the fix kept SQL connections open across their user's deletion. A portal that was bound before it, a prepared statement, a repeated query,
`COPY`, `EXPLAIN` and the catalog gave nothing afterwards, also once a user of the same name and password had been made again.
