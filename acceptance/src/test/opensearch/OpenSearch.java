import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.Map;
import org.opensearch.Version;
import org.opensearch.common.logging.LogConfigurator;
import org.opensearch.common.settings.Settings;
import org.opensearch.env.Environment;
import org.opensearch.index.mapper.MapperExtrasModulePlugin;
import org.opensearch.node.InternalSettingsPreparer;
import org.opensearch.node.Node;
import org.opensearch.plugins.PluginInfo;
import org.opensearch.transport.Netty4ModulePlugin;

/** Runs one node on loopback, in the folder given, until standard input ends. It writes its address to logs/http.ports there. */
public final class OpenSearch {
    public static void main(String[] arguments) throws Exception {
        List<PluginInfo> plugins = Stream.of(Netty4ModulePlugin.class.getName(), MapperExtrasModulePlugin.class.getName())
                .map(name -> new PluginInfo(name, name, "1", Version.CURRENT, "21", name, null, List.of(), false))
                .toList();
        new Node(environmentIn(Path.of(arguments[0])), plugins, true) {}.start();
        System.in.readAllBytes();
        Runtime.getRuntime().halt(0);
    }

    private static Environment environmentIn(Path home) throws IOException {
        Files.createDirectories(home.resolve("logs"));
        Settings settings = Settings.builder()
                .put("path.home", home)
                .put("discovery.type", "single-node")
                .put("network.host", "127.0.0.1")
                .put("http.port", 0)
                .put("transport.port", 0)
                .put("node.portsfile", true)
                .put("cluster.routing.allocation.disk.threshold_enabled", false)
                .build();
        LogConfigurator.configureWithoutConfig(settings);
        Path config = Files.createDirectories(home.resolve("config"));
        return InternalSettingsPreparer.prepareEnvironment(settings, Map.of(), config, () -> "source");
    }
}
