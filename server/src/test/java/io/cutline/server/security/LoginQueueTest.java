package io.cutline.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class LoginQueueTest {
    private static final int GUESSES = 20;

    @Test
    void aLoginPassesTheGuessesOfAnotherHostOrAtAnotherName() throws InterruptedException {
        assertThat(guessesBeforeALogin("there", n -> "user" + n)).isOne();
        assertThat(guessesBeforeALogin("there", _ -> "ann")).isOne();
        assertThat(guessesBeforeALogin("here", _ -> "admin")).isOne();
    }

    /** Only the slow check tells it from them. */
    @Test
    void expectedToFailALoginPassesGuessesAtItsOwnNameFromItsOwnHost() throws InterruptedException {
        assertThat(guessesBeforeALogin("here", _ -> "ann")).isEqualTo(GUESSES);
    }

    private static int guessesBeforeALogin(String host, IntFunction<String> names) throws InterruptedException {
        var queue = new LoginQueue();
        var hashes = new Semaphore(0);
        List<Boolean> checked = new CopyOnWriteArrayList<>();
        List<Thread> threads = new ArrayList<>();
        for (int n = 0; n <= GUESSES; n++) {
            boolean isLogin = n == GUESSES;
            String name = isLogin ? "ann" : names.apply(n);
            threads.add(Thread.ofPlatform()
                    .start(() -> queue.inTurn(isLogin ? "here" : host, name, () -> {
                        hashes.acquireUninterruptibly();
                        return checked.add(isLogin);
                    })));
            while (!String.valueOf(LockSupport.getBlocker(threads.getLast())).contains("Semaphore")) {
                Thread.onSpinWait();
            }
        }
        hashes.release(threads.size());
        for (Thread thread : threads) {
            thread.join();
        }
        return checked.indexOf(true);
    }
}
