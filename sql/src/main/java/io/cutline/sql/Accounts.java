package io.cutline.sql;

import io.cutline.core.CutlineException;
import io.cutline.core.ErrorCode;
import io.cutline.core.access.Caller;
import io.cutline.metadata.AccessChange;
import java.util.List;
import java.util.Set;

/** Where the statements of SQL about users and roles go. Each call is made only for a caller who has the right to it. */
public interface Accounts {
    /** For a cluster without security. */
    Accounts NONE = new Accounts() {
        @Override
        public String hash(String password) {
            throw refusal();
        }

        @Override
        public Set<String> allTables() {
            throw refusal();
        }

        @Override
        public void change(Caller caller, List<AccessChange> changes) {
            throw refusal();
        }

        private static CutlineException refusal() {
            return ErrorCode.UNSUPPORTED.error("a cluster without --security has no users and no roles");
        }
    };

    /** What is kept of a password. */
    String hash(String password);

    /** The names that a grant on all tables gives rights on: those that exist now. */
    Set<String> allTables();

    /** Makes all the changes or none, and waits until they hold. */
    void change(Caller caller, List<AccessChange> changes);
}
