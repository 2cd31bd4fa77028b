package io.cutline.net.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutline.core.rpc.Rpc;
import io.cutline.core.wire.Codec;
import java.util.HexFormat;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Every version must be able to refuse every other, so these bytes never change, not even with the version. */
class HandshakeBytesTest {
    @Test
    void aHelloAndARefusalAreAsVersion3WroteThem() {
        assertBytes(new Frame.Hello(3, "a", Optional.of("b"), Rpc.Lane.QUERY), "0006016101016202");
        assertBytes(new Frame.Hello(3, "a", Optional.empty(), Rpc.Lane.CONTROL), "000601610000");
        assertBytes(new Frame.Refused("no"), "01026e6f");
    }

    private static void assertBytes(Frame frame, String hex) {
        Codec<Frame> codec = Codec.of(Frame.class);
        assertThat(HexFormat.of().formatHex(codec.encode(frame))).isEqualTo(hex);
        assertThat(codec.decode(HexFormat.of().parseHex(hex))).isEqualTo(frame);
    }
}
